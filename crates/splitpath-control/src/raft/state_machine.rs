//! Applies committed entries on a voter, and keeps the recent commands for the nodes that follow it.

use super::record::StoreRecord;
use super::store::RaftStore;
use super::{ApplyOutcome, EncodedCommand, LogId, MAX_COMMAND_BYTES, Snapshot, SnapshotMeta, Types};
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EntryPayload, RaftSnapshotBuilder};
use splitpath_state::encoding::decode_exactly;
use splitpath_state::legacy::{LEGACY_CLUSTER_VERSION, LegacyLog};
use splitpath_state::{ClusterState, Rejection};
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use tokio::sync::watch;

const MAX_RECENT_COMMAND_COUNT: usize = 2048;
/// A long batch of entries must not delay the heartbeats on the same thread.
const ENTRIES_PER_YIELD: u64 = 32;

/// The committed state, and the latest commands that led to it.
#[derive(Default)]
pub struct AppliedState {
    pub state: Arc<ClusterState>,
    /// The committed data of cluster version 1. `state` is uninitialized until a leader has converted it.
    pub legacy_log: LegacyLog,
    /// Each with the history checksum before it.
    recent_commands: VecDeque<(u32, EncodedCommand)>,
    recent_bytes: usize,
}

impl AppliedState {
    /// Returns the accepted commands after `version`, if all of them are still held.
    pub fn list_commands_after(&self, version: u64) -> Option<Vec<EncodedCommand>> {
        Some(
            self.recent_commands
                .range(self.find_index(version)?..)
                .map(|(_, command)| command.clone())
                .collect(),
        )
    }

    /// Whether a copy with `version` and `history_checksum` is known to have commands that this state lacks.
    pub fn has_diverged_from(&self, version: u64, history_checksum: u32) -> bool {
        let get_checksum = |index| {
            self.recent_commands
                .get(index)
                .map_or(self.state.history_checksum, |entry| entry.0)
        };
        version > self.state.version
            || self
                .find_index(version)
                .is_some_and(|index| get_checksum(index) != history_checksum)
    }

    fn find_index(&self, version: u64) -> Option<usize> {
        self.recent_commands
            .len()
            .checked_sub(self.state.version.checked_sub(version)? as usize)
    }

    /// Changes the state in place, so that a batch of commands copies it once. A rejected command may have changed it
    /// in part, so it is then rebuilt from `undo_log`.
    fn apply_command(&mut self, command: EncodedCommand, undo_log: &mut UndoLog) -> io::Result<Result<(), Rejection>> {
        if command.0.starts_with(&[LEGACY_CLUSTER_VERSION]) {
            self.legacy_log.commands.push(command.0.slice(1..));
            return Ok(Ok(()));
        }
        let history_checksum = self.state.history_checksum;
        if let Err(rejection) = command.apply_to(Arc::make_mut(&mut self.state))? {
            self.state = undo_log.rebuild_state()?;
            return Ok(Err(rejection));
        }
        self.legacy_log = LegacyLog::default();
        self.recent_bytes += command.0.len();
        undo_log.accepted_commands.push(command.clone());
        self.recent_commands.push_back((history_checksum, command));
        while self.recent_commands.len() > MAX_RECENT_COMMAND_COUNT || self.recent_bytes > MAX_COMMAND_BYTES {
            self.recent_bytes -= self.recent_commands.pop_front().map_or(0, |(_, oldest)| oldest.0.len());
        }
        Ok(Ok(()))
    }
}

/// An earlier state, and the commands that were accepted since.
struct UndoLog {
    state: Arc<ClusterState>,
    accepted_commands: Vec<EncodedCommand>,
}

impl UndoLog {
    fn rebuild_state(&mut self) -> io::Result<Arc<ClusterState>> {
        for command in self.accepted_commands.drain(..) {
            command
                .apply_to(Arc::make_mut(&mut self.state))?
                .map_err(io::Error::other)?;
        }
        Ok(self.state.clone())
    }
}

pub struct StateMachine {
    store: RaftStore,
    meta: SnapshotMeta,
    applied: watch::Sender<AppliedState>,
}

impl StateMachine {
    /// Starts empty. openraft restores it from the snapshot and the log in `store`.
    pub fn new(store: RaftStore) -> Self {
        Self {
            store,
            meta: SnapshotMeta::default(),
            applied: watch::Sender::default(),
        }
    }

    pub fn subscribe(&self) -> watch::Receiver<AppliedState> {
        self.applied.subscribe()
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin>(
        &mut self,
        mut entries: S,
    ) -> io::Result<()> {
        let mut undo_log = UndoLog {
            state: self.applied.borrow().state.clone(),
            accepted_commands: Vec::new(),
        };
        while let Some((entry, responder)) = entries.try_next().await? {
            self.meta.last_log_id = Some(entry.log_id);
            let mut result = Ok(Ok(()));
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(command) => {
                    self.applied.send_if_modified(|applied| {
                        result = applied.apply_command(command, &mut undo_log);
                        matches!(result, Ok(Ok(())))
                    });
                }
                EntryPayload::Membership(voters) => {
                    self.meta.last_membership = openraft::StoredMembership::new(Some(entry.log_id), voters);
                }
            }
            let result = result?;
            if let Some(responder) = responder {
                responder.send(ApplyOutcome {
                    version: self.applied.borrow().state.version,
                    result,
                });
            }
            if entry.log_id.index.is_multiple_of(ENTRIES_PER_YIELD) {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        let applied = self.applied.borrow();
        SnapshotBuilder {
            store: self.store.clone(),
            meta: self.meta.clone(),
            state: applied.state.clone(),
            legacy_log: applied.legacy_log.clone(),
        }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Bytes) -> io::Result<()> {
        let mut applied = AppliedState::default();
        match &snapshot[..] {
            [LEGACY_CLUSTER_VERSION, content @ ..] => applied.legacy_log = decode_exactly(content)?,
            _ => applied.state = ClusterState::decode_snapshot(&snapshot)?.into(),
        }
        if self.store.get_snapshot().is_none_or(|stored| stored.meta != *meta) {
            self.store
                .write_record(StoreRecord::Snapshot(meta.clone(), snapshot))
                .await?;
        }
        self.meta = meta.clone();
        self.applied.send_replace(applied);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.store.get_snapshot())
    }
}

pub struct SnapshotBuilder {
    store: RaftStore,
    meta: SnapshotMeta,
    state: Arc<ClusterState>,
    legacy_log: LegacyLog,
}

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let snapshot = if self.legacy_log.is_empty() {
            self.state.encode_snapshot()
        } else {
            self.legacy_log.encode_snapshot()
        };
        self.store
            .write_record(StoreRecord::Snapshot(self.meta.clone(), snapshot.clone()))
            .await?;
        Ok(Snapshot {
            meta: self.meta.clone(),
            snapshot,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_state::processing::testing::StateFixture;
    use splitpath_state::{Command, MembershipCommand};

    #[test]
    fn batch_copies_the_state_once_and_undoes_only_a_rejected_command() {
        let state = Arc::new(ClusterState {
            cluster_version: 2,
            ..StateFixture::default().state
        });
        let mut applied = AppliedState {
            state: state.clone(),
            ..AppliedState::default()
        };
        let mut undo_log = UndoLog {
            state,
            accepted_commands: Vec::new(),
        };
        let mut drain_nodes = |nodes| {
            let command = Command::Membership(MembershipCommand::SetDraining {
                nodes,
                is_draining: true,
            });
            let result = applied.apply_command(EncodedCommand::from_command(&command, 2).unwrap(), &mut undo_log);
            result.unwrap().map(|()| Arc::as_ptr(&applied.state))
        };
        assert_eq!(drain_nodes(vec![1]).unwrap(), drain_nodes(vec![]).unwrap());
        // This marks node 2 before it finds that too few nodes would be left.
        drain_nodes(vec![2]).unwrap_err();
        assert!(
            applied
                .state
                .membership
                .select_nodes(|member| member.is_draining)
                .eq([1])
        );
    }
}
