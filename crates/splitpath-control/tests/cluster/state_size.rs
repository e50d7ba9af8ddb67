//! A state that is larger than a message.

use crate::support::ControlCluster;
use splitpath_record::StreamId;
use splitpath_runtime::{Limits, Peer, set_thread_limits};
use splitpath_state::Command;
use splitpath_state::credentials::CredentialsCommand;
use splitpath_state::streams::{SavedPrefix, StreamKind, StreamsCommand};

const POSITION_BYTES: usize = 40 << 10;

#[tokio::test(start_paused = true)]
async fn state_beyond_the_message_limits_reaches_nodes_clients_and_backups() {
    set_thread_limits(Limits {
        max_header_bytes: 64 << 10,
        ..Limits::DEFAULT.scale_down(Limits::MAX_DIVISOR)
    });
    let mut cluster = ControlCluster::start(3).await;
    let client = cluster.create_admin_client();
    for tap in 0..2 {
        let stream = StreamId { tap, epoch: 0 };
        let saved_prefix = SavedPrefix {
            batch_count: 1,
            source_position: vec![1; POSITION_BYTES].into(),
            ..SavedPrefix::default()
        };
        for command in [
            StreamsCommand::Open {
                stream,
                kind: StreamKind::Live,
                writer_id: 0,
                eligible: [1, 2].into(),
                zones: Default::default(),
            },
            StreamsCommand::Seal { stream, saved_prefix },
        ] {
            client.propose(Command::Streams(command)).await.unwrap();
        }
    }
    // The voters take a snapshot and purge their logs, so a voter with an empty disk needs that snapshot.
    cluster.commit_commands(0, 1400).await;
    cluster.kill_nodes([2]).await;
    cluster.erase_disk(2);
    cluster.start_nodes([2]).await;
    cluster.wait_until_healthy().await;

    for (client, expected) in [(client.clone(), [0, 0]), (client.for_tap("west"), [0, POSITION_BYTES])] {
        let state = client.fetch_state().await.unwrap();
        assert_eq!(
            [0, 1].map(|tap| state.streams.taps[&tap].last_seal.source_position.len()),
            expected
        );
    }
    let files = client.fetch_control_files().await.unwrap();
    assert!(files.iter().any(|(_, content)| content.len() > 2 * POSITION_BYTES));
    let token = CredentialsCommand::AddToken {
        id: Default::default(),
        holder: Peer::Reader("planner".into()),
    };
    let error = client.propose(Command::Credentials(token)).await.unwrap_err();
    assert!(error.to_string().contains("exceeds its budget"), "{error}");
}
