//! Compares the state machine with the transitions that earlier releases computed. samples/README.md describes them.
//!
//! A voter replays old entries and, during a rolling upgrade, applies them beside the previous release. So a command of
//! a released cluster version must keep its exact effect.

use super::EncodedCommand;
use bytes::Bytes;
use splitpath_state::{ClusterState, Command, encoding::decode_with_version};
use std::collections::HashMap;
use std::process;

/// The checksum of a state's snapshot, that snapshot if no earlier transition has led to it, a command, and the
/// checksum after the command if that was accepted.
type Transition = (u32, Option<Bytes>, Bytes, Option<u32>);

/// Returns the number of transitions in `log`.
fn check_transitions(mut log: &[u8], name: &str) -> usize {
    let mut states = HashMap::new();
    let mut transition_count = 0;
    while !log.is_empty() {
        let transition: Transition;
        (transition, log) = postcard::take_from_bytes(log).unwrap();
        let (checksum, snapshot, command, expected) = transition;
        states.extend(snapshot.map(|snapshot| (checksum, ClusterState::decode_snapshot(&snapshot).unwrap())));
        let mut state = states[&checksum].clone();
        let result = EncodedCommand(command.clone()).apply_to(&mut state).unwrap();
        assert_eq!(
            result.is_ok().then(|| crc32fast::hash(&state.encode_snapshot())),
            expected,
            "{name}, transition {transition_count}: {:?} gives {result:?}",
            decode_with_version::<Command>(&command)
        );
        states.extend(expected.map(|checksum| (checksum, state)));
        transition_count += 1;
    }
    transition_count
}

fn check_release(release: &str) {
    let directory = tempfile::TempDir::new().unwrap();
    let archive = format!(
        "{}/../../samples/{release}/control-logs.tar.gz",
        env!("CARGO_MANIFEST_DIR")
    );
    let mut unpack = process::Command::new("tar");
    assert!(
        unpack
            .args(["-xzf", &archive, "-C"])
            .arg(directory.path())
            .status()
            .unwrap()
            .success()
    );
    let paths = directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
    let transition_count: usize = paths
        .map(|path| check_transitions(&std::fs::read(&path).unwrap(), &path.to_string_lossy()))
        .sum();
    assert!(
        transition_count > 1000,
        "only {transition_count} transitions were compared"
    );
}

#[test]
fn commands_of_cluster_version_2_keep_their_effects() {
    check_release("437620a");
}

#[test]
fn commands_of_cluster_version_3_keep_their_effects() {
    check_release("d1f992e");
}

#[test]
fn commands_of_cluster_version_4_keep_their_effects() {
    check_release("fb20cf84");
}

#[test]
fn commands_of_cluster_version_5_keep_their_effects() {
    check_release("0.5.0");
}
