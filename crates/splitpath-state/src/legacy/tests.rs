//! Compares the frozen state machine with the states that commit a523f5e computed.

use super::*;
use crate::Command;

#[test]
fn replay_equals_the_recorded_states_and_each_can_be_installed() {
    let directory = tempfile::TempDir::new().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../samples/a523f5e/control-logs.tar.gz");
    std::process::Command::new("tar")
        .args(["-xzf", archive, "-C"])
        .arg(directory.path())
        .status()
        .unwrap();
    let mut state_count = 0;
    for path in directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        let content = std::fs::read(&path).unwrap();
        let mut unread = &content[..];
        let mut log = LegacyLog::default();
        while !unread.is_empty() {
            let snapshot: Bytes;
            ((log.commands, snapshot), unread) = postcard::take_from_bytes(unread).unwrap();
            let expected: ClusterStateV1 = postcard::from_bytes_exact(&snapshot).unwrap();
            assert!(
                log.replay_commands().unwrap() == expected,
                "{path:?} differs at version {}",
                expected.version
            );

            let command = Command::InstallState(log.convert_state().unwrap().encode_snapshot());
            let mut state = ClusterState::default();
            state.apply_command(command.clone()).unwrap();
            assert_eq!(
                (state.version, state.settings.hash_seed),
                (expected.version + 1, expected.hash_seed)
            );
            assert!(state.apply_command(command).is_err());
            log.snapshot = Some(snapshot);
            state_count += 1;
        }
    }
    assert!(state_count > 20, "only {state_count} states were compared");
}
