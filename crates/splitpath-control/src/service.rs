//! What the control tasks and request handlers of one node share.

use crate::ControlConfig;
use crate::heartbeats::HeartbeatTable;
use crate::identity::Identity;
use crate::locator::Locator;
use crate::paging::{PageServer, PagedContent};
use crate::raft::state_machine::AppliedState;
use crate::raft::store::RaftStore;
use crate::raft::{EncodedCommand, MovedAddresses, Raft, SeededRuntime};
use crate::recovery::demotion::CommittedGroup;
use crate::recovery::gate::RecoveryGate;
use crate::recovery::restore::RestoreMode;
use crate::recovery::separation::SeedFilter;
use crate::recovery::shutdown::ShutdownRecords;
use crate::registrations::RegistrationQueue;
use anyhow::Context;
use parking_lot::Mutex;
use splitpath_record::NodeId;
use splitpath_runtime::{AuditSink, Environment, Request, Router, Rpc};
use splitpath_state::{ClusterState, Command, NodeDescriptor, Rejection};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::Instant;

/// Ends the handlers that wait for a quorum or a disk after their callers have timed out.
const HANDLER_TIMEOUT: Duration = Duration::from_secs(20);

pub struct ControlService {
    pub environment: Environment,
    pub config: ControlConfig,
    pub node: NodeDescriptor,
    pub identity: Mutex<Identity>,
    /// Idle unless this node is, or is about to become, a voter.
    pub raft: Raft,
    pub store: RaftStore,
    pub pages: PageServer,
    /// The snapshot that followers were last offered, with the version of its state.
    pub follower_snapshot: Mutex<Option<(u64, PagedContent)>>,
    /// The restore marker that the directory had at the start.
    pub restore_mode: Option<RestoreMode>,
    pub seed_filter: Arc<SeedFilter>,
    pub gate: Arc<RecoveryGate>,
    pub shutdown_records: ShutdownRecords,
    pub moved_addresses: MovedAddresses,
    /// The state of the local Raft state machine.
    pub applied: watch::Receiver<AppliedState>,
    pub heartbeats: HeartbeatTable,
    /// See [`VoterList::stalled`](crate::VoterList::stalled).
    pub stalled_voters: Mutex<std::collections::BTreeSet<NodeId>>,
    /// See [`Control::set_lacks_urgent_data`](crate::Control::set_lacks_urgent_data).
    pub lacks_urgent_data: std::sync::atomic::AtomicBool,
    pub registrations: RegistrationQueue,
    pub audit_sink: AuditSink,
    /// Held from the audit of an operator's request until it is applied.
    pub request_lock: tokio::sync::Mutex<()>,
    pub locator: Locator,
    /// The copy of the state that this node received from the leader.
    pub state: watch::Sender<Arc<ClusterState>>,
    /// The last [`FollowResponse::group`](crate::protocol::FollowResponse::group), also from before a restart.
    pub reported_group: watch::Sender<Option<CommittedGroup>>,
    pub leader: watch::Sender<Option<NodeId>>,
    /// The last other node that answered a poll as the leader, and when.
    pub last_leader_contact: Mutex<Option<(NodeId, Instant)>>,
    /// When a node that belongs to a cluster last polled this node, or announced itself as the leader.
    pub last_member_call: Mutex<Option<Instant>>,
    /// When the node at each address last searched for a leader here. It can be a member that this node's log lacks.
    pub searching_members: Mutex<std::collections::BTreeMap<String, Instant>>,
    /// The leader on whose behalf this node may answer polls, and until when.
    pub standby_lease: Mutex<Option<(NodeId, Instant)>>,
    pub is_ready: watch::Sender<bool>,
    pub failure: watch::Sender<Option<String>>,
}

impl ControlService {
    pub fn get_applied_state(&self) -> Arc<ClusterState> {
        self.applied.borrow().state.clone()
    }

    pub fn encode_command(&self, command: &Command) -> Result<EncodedCommand, Rejection> {
        EncodedCommand::from_command(command, self.get_applied_state().cluster_version)
    }

    /// Returns the leader if this node is a standby that is in contact with it.
    pub fn find_represented_leader(&self) -> Option<NodeId> {
        let (leader, deadline) = (*self.standby_lease.lock())?;
        (Instant::now() < deadline && !self.raft.is_leader()).then_some(leader)
    }

    pub fn list_other_up_voters(&self) -> Vec<NodeId> {
        let state = self.get_applied_state();
        self.raft
            .voter_ids()
            .filter(|&node| node != self.node.id && state.membership.is_up(node))
            .collect()
    }

    pub fn register_handler<R: Rpc, F>(
        self: &Arc<Self>,
        router: &Router,
        handler: impl Fn(Arc<Self>, Request<R>) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = anyhow::Result<R::Response>> + Send + 'static,
    {
        let service = self.clone();
        let seed = self.environment.host.generate_random();
        router.register_handler(move |request| {
            let response = SeededRuntime::scope(seed, handler(service.clone(), request));
            async {
                tokio::time::timeout(HANDLER_TIMEOUT, response)
                    .await
                    .context("the control request timed out")?
            }
        });
    }

    /// Sends `request` to all `addresses` at once, and returns the responses that arrive within `timeout`.
    pub async fn broadcast_request<R: Rpc>(
        &self,
        addresses: &[String],
        request: &R,
        timeout: Duration,
    ) -> Vec<R::Response> {
        let calls = addresses
            .iter()
            .map(|address| self.environment.call(address, request, timeout));
        futures::future::join_all(calls).await.into_iter().flatten().collect()
    }
}

/// Commits `command` through the local Raft instance.
pub async fn commit_command(service: &ControlService, command: Command) -> anyhow::Result<()> {
    Ok(service
        .raft
        .client_write(service.encode_command(&command)?)
        .await?
        .data
        .result?)
}
