//! openraft's storage suites, and the reopening that they do not cover.

use super::state_machine::StateMachine;
use super::store::RaftStore;
use super::*;
use openraft::storage::RaftStateMachine;
use openraft::testing::log::{ApplicationStoreBuilder, ApplicationSuite, StoreBuilder, Suite};
use openraft::testing::log_id;
use openraft::{EntryPayload, RaftLogReader, StorageError};
use splitpath_state::{Initialization, MembershipCommand, MembershipState, NodeDescriptor};
use splitpath_transport::testing::start_endpoint;
use std::path::Path;
use tempfile::TempDir;

async fn open_store(path: &Path) -> RaftStore {
    let store = RaftStore::open(start_endpoint().await.0, path.into()).await.unwrap();
    tokio::spawn(store.clone().run_writer());
    store
}

fn create_nodes() -> Vec<NodeDescriptor> {
    vec![NodeDescriptor {
        id: 1,
        name: "first".into(),
        address: "first:1".into(),
        profile: Default::default(),
    }]
}

struct TestStoreBuilder;

impl StoreBuilder<Types, RaftStore, StateMachine, TempDir> for TestStoreBuilder {
    async fn build(&self) -> Result<(TempDir, RaftStore, StateMachine), StorageError<Types>> {
        let directory = TempDir::new().unwrap();
        let store = open_store(&directory.path().join("raft")).await;
        Ok((directory, store.clone(), StateMachine::new(store)))
    }
}

impl ApplicationStoreBuilder<Types, RaftStore, StateMachine, TempDir> for TestStoreBuilder {
    type State = MembershipState;

    /// The second command changes the state before it is rejected.
    fn entries(&self) -> Vec<RaftEntry> {
        let commands = [
            Command::Initialize(Initialization {
                nodes: create_nodes(),
                ..Default::default()
            }),
            Command::Membership(MembershipCommand::MarkDown(vec![1])),
            Command::Membership(MembershipCommand::MarkDown(vec![2])),
        ];
        let payloads = commands
            .iter()
            .map(|command| EntryPayload::Normal(EncodedCommand::from_command(command, 3).unwrap()));
        payloads
            .zip(0..)
            .map(|(payload, index)| RaftEntry {
                log_id: log_id::<Types>(1, 1, index),
                payload,
            })
            .collect()
    }

    fn expected_responses(&self) -> Vec<ApplyOutcome> {
        let rejection = Rejection::Invalid("no node would be left to own the partitions".into());
        [(1, Ok(())), (1, Err(rejection)), (2, Ok(()))]
            .map(|(version, result)| ApplyOutcome { version, result })
            .into()
    }

    fn expected_state(&self) -> MembershipState {
        MembershipState::from_nodes(create_nodes()).unwrap()
    }

    async fn read_state(&self, state_machine: &mut StateMachine) -> std::io::Result<MembershipState> {
        Ok(state_machine.subscribe().borrow().state.membership.clone())
    }
}

#[tokio::test]
async fn store_passes_openraft_suites() {
    SeededRuntime::scope(1, Suite::test_all(TestStoreBuilder))
        .await
        .unwrap();
    SeededRuntime::scope(1, ApplicationSuite::test_all(&TestStoreBuilder))
        .await
        .unwrap();
}

#[tokio::test]
async fn torn_or_corrupt_file_reopens_as_an_earlier_state() {
    async fn describe_store(store: &mut RaftStore) -> (Option<Vote>, Vec<LogId>) {
        let entries = store.try_get_log_entries(..).await.unwrap();
        (
            store.read_vote().await.unwrap(),
            entries.iter().map(|entry| entry.log_id).collect(),
        )
    }
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("raft");
    let mut store = open_store(&path).await;
    let entries = TestStoreBuilder.entries().into_iter().map(record::StoreRecord::Entry);
    let records = [
        record::StoreRecord::Vote(Vote::new(2, 1)),
        record::StoreRecord::Truncate(2),
    ];
    let mut states = vec![(0, describe_store(&mut store).await)];
    for record in entries.chain(records) {
        store.write_record(record).await.unwrap();
        states.push((
            path.metadata().unwrap().len() as usize,
            describe_store(&mut store).await,
        ));
    }
    let file = std::fs::read(&path).unwrap();
    for offset in (record::MAGIC.len()..=file.len()).rev().step_by(7) {
        let (_, expected) = states.iter().rfind(|(length, _)| *length <= offset).unwrap();
        let corrupt = file
            .iter()
            .enumerate()
            .map(|(index, byte)| byte ^ u8::from(index == offset))
            .collect();
        for content in [file[..offset].to_vec(), corrupt] {
            std::fs::write(&path, content).unwrap();
            assert_eq!(
                describe_store(&mut open_store(&path).await).await,
                *expected,
                "damage at offset {offset}"
            );
        }
    }
}

#[tokio::test]
async fn intact_data_of_another_version_is_refused_and_zeros_are_a_torn_tail() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("raft");
    let environment = start_endpoint().await.0;
    let unknown_record = [&1u32.to_le_bytes()[..], &crc32fast::hash(&[99]).to_le_bytes(), &[99]].concat();
    for (tail, is_accepted) in [(vec![0; 512], true), (unknown_record, false)] {
        std::fs::write(&path, [&record::MAGIC[..], &tail].concat()).unwrap();
        assert_eq!(
            RaftStore::open(environment.clone(), path.clone()).await.is_ok(),
            is_accepted
        );
    }

    let command = EncodedCommand::from_command(&Command::Membership(MembershipCommand::MarkDown(vec![1])), 3).unwrap();
    for content in [
        command.0.slice(..command.0.len() - 1),
        [&command.0[..], &[0]].concat().into(),
    ] {
        let payload = EntryPayload::Normal(EncodedCommand(content));
        let entry = RaftEntry {
            log_id: log_id::<Types>(1, 1, 0),
            payload,
        };
        let mut state_machine = StateMachine::new(open_store(&directory.path().join("empty")).await);
        assert!(
            state_machine
                .apply(futures::stream::iter([Ok((entry, None))]))
                .await
                .is_err()
        );
    }
}
