//! A node's handle to the control state.

use crate::cluster_marker::claim_storage_directory;
use crate::config::ControlConfig;
use crate::error::ControlError;
use crate::follower::PollResult;
use crate::identity::Identity;
use crate::locator::{Locator, REQUEST_TIMEOUT};
use crate::paging::PageServer;
use crate::protocol::{GroupProposal, ListVoters, Propose, ReadVersion};
use crate::raft::ApplyOutcome;
use crate::raft::network::ClientFactory;
use crate::raft::state_machine::StateMachine;
use crate::raft::store::RaftStore;
use crate::raft::{self, MovedAddresses, Raft, SeededRuntime};
use crate::recovery::demotion::CommittedGroup;
use crate::recovery::{self, gate::RecoveryGate, separation::SeedFilter};
use crate::service::ControlService;
use crate::{bootstrap, follower, leader, standby_leader, upgrade};
use anyhow::{Context, anyhow, ensure};
use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use splitpath_record::NodeId;
use splitpath_runtime::{Environment, Lane, Router};
use splitpath_state::membership::NodeProfile;
use splitpath_state::processing::{ProcessingCommand, TrackChange};
use splitpath_state::{ClusterState, Command, Initialization, NodeDescriptor};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::sync::{mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;

/// The limit of each step of `shut_down`.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(300);
/// No disk that works takes this long for a few reads, even under overload.
const DISK_STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// The control service of a node. Its tasks run until `shut_down`, or until the runtime stops.
#[derive(Clone)]
pub struct Control {
    service: Arc<ControlService>,
    tasks: Arc<[AbortHandle]>,
    has_replaced_lost_voters: Arc<AtomicBool>,
}

impl Control {
    /// Opens the directory and registers the handlers. Does not wait for a quorum.
    pub async fn start(mut environment: Environment, config: ControlConfig, router: &Router) -> anyhow::Result<Self> {
        let stored_identity = Identity::read_file(&environment, &config).await?;
        let identity = stored_identity.unwrap_or_else(|| Identity::generate(&environment));
        let node = NodeDescriptor {
            id: identity.node_id,
            name: config.name.clone(),
            address: config.address.clone(),
            profile: config.profile.clone(),
        };
        check_config(&config, &node)?;
        if let Some(cluster_id) = identity.cluster_id {
            claim_storage_directory(&environment, &config, cluster_id).await?;
        }
        if stored_identity.is_none() {
            identity.write_file(&environment, &config.directory).await?;
        }

        let restore_mode = recovery::restore::read_marker(&environment, &config.directory).await?;
        let seeds = config.seeds.iter().chain([&config.address]).cloned().collect();
        let seed_filter = Arc::new(SeedFilter::new(environment.network, seeds, restore_mode.is_some()));
        environment.network = seed_filter.clone();

        let store = RaftStore::open(
            environment.clone(),
            config.directory.join(identity.format_raft_file_name()),
        )
        .await?;
        let consensus_runtime = router.get_lane_runtime(Lane::Consensus);
        let writer_task = consensus_runtime.spawn(store.clone().run_writer()).abort_handle();
        let state_machine = StateMachine::new(store.clone());
        let applied = state_machine.subscribe();
        let gate = Arc::new(RecoveryGate::new(stored_identity.is_none()));
        let pages = PageServer::start(router);
        let moved_addresses = MovedAddresses::default();
        let clients = ClientFactory {
            moved_addresses: moved_addresses.clone(),
            pages: pages.clone(),
            environment: environment.clone(),
            gate: gate.clone(),
            own_address: node.address.clone(),
        };
        let raft_config = openraft::Config {
            enable_elect: !gate.is_recovering(),
            ..raft::create_config()
        };
        let raft = Raft::new(node.id, Arc::new(raft_config), clients, store.clone(), state_machine);
        let raft = consensus_runtime
            .spawn(SeededRuntime::scope(environment.host.generate_random(), raft))
            .await?
            .context("cannot start Raft")?;

        let service = Arc::new(ControlService {
            request_lock: Default::default(),
            restore_mode,
            seed_filter,
            reported_group: watch::Sender::new(CommittedGroup::read_file(&environment, &config.directory).await),
            locator: Locator::new(environment.clone(), config.seeds.clone()),
            environment,
            config,
            node,
            identity: identity.into(),
            raft,
            store,
            pages,
            follower_snapshot: Default::default(),
            gate,
            shutdown_records: Default::default(),
            moved_addresses,
            applied,
            audit_sink: router.get_audit_sink(),
            stalled_voters: Default::default(),
            lacks_urgent_data: Default::default(),
            registrations: Default::default(),
            heartbeats: Default::default(),
            state: Default::default(),
            leader: Default::default(),
            last_leader_contact: Default::default(),
            last_member_call: Default::default(),
            searching_members: Default::default(),
            standby_lease: Default::default(),
            is_ready: Default::default(),
            failure: Default::default(),
        });
        raft::network::register_handlers(&service, router);
        leader::handlers::register_handlers(&service, router);
        leader::diagnostics::register_handlers(&service, router);
        crate::forwarding::register_handlers(&service, router);
        crate::tap_proxy::register_handlers(&service, router);
        follower::register_handlers(&service, router);
        bootstrap::register_handlers(&service, router);
        recovery::register_handlers(&service, router);
        leader::reachability::register_handlers(&service, router);
        upgrade::register_handlers(router);
        let tasks = run_tasks(service.clone(), router.clone());
        Ok(Self {
            service,
            has_replaced_lost_voters: Arc::new(stored_identity.is_some().into()),
            tasks: [writer_task, tokio::spawn(tasks).abort_handle()].into(),
        })
    }

    pub fn node_id(&self) -> NodeId {
        self.service.node.id
    }

    pub fn profile(&self) -> &NodeProfile {
        &self.service.node.profile
    }

    /// Returns the local copy of the state. It is empty until it has caught up, and never goes back.
    pub fn get_state(&self) -> Arc<ClusterState> {
        self.service.state.borrow().clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<ClusterState>> {
        self.service.state.subscribe()
    }

    /// Watches the leader that this node is in contact with.
    pub fn subscribe_leader(&self) -> watch::Receiver<Option<NodeId>> {
        self.service.leader.subscribe()
    }

    /// A deposed leader can return `true` for a few more seconds.
    pub fn is_leader(&self) -> bool {
        *self.service.leader.borrow() == Some(self.node_id())
    }

    /// On the leader, returns the time since a majority of the voters last acknowledged it.
    pub fn get_quorum_age(&self) -> Option<Duration> {
        let metrics = self.service.raft.metrics();
        let metrics = metrics.borrow_watched();
        if metrics.membership_config.voter_ids().eq([self.node_id()]) {
            return Some(Duration::ZERO);
        }
        metrics.last_quorum_acked.map(|time| time.elapsed())
    }

    /// Runs a future from `create_task` whenever this node becomes leader, and drops it when that ends. Never returns.
    pub async fn run_while_leader<F: Future<Output = ()>>(&self, mut create_task: impl FnMut() -> F) {
        let mut leader = self.subscribe_leader();
        let own_id = Some(self.node_id());
        loop {
            _ = leader.wait_for(|leader| *leader == own_id).await;
            tokio::select! {
                biased;
                _ = leader.wait_for(|leader| *leader != own_id) => {}
                _ = futures::future::join(create_task(), std::future::pending::<()>()) => {}
            }
        }
    }

    /// Waits until this node is a member and its state has every command committed before this process started.
    pub async fn wait_until_ready(&self) {
        _ = self.service.is_ready.subscribe().wait_for(|&is_ready| is_ready).await;
    }

    /// On a new disk, returns false until every voter is a member. Until then, the id of the lost disk may have a vote,
    /// and the restart of another voter can cost the majority.
    pub async fn has_replaced_lost_voters(&self) -> bool {
        if !self.has_replaced_lost_voters.load(Ordering::Relaxed)
            && let Ok(list) = self.service.locator.call_leader(&ListVoters, Duration::ZERO).await
            && (list.voters.iter()).all(|voter| self.get_state().membership.members.contains_key(voter))
        {
            self.has_replaced_lost_voters.store(true, Ordering::Relaxed);
        }
        self.has_replaced_lost_voters.load(Ordering::Relaxed)
    }

    /// Returns the local state once it has every command committed before this call.
    pub async fn fetch_state(&self) -> Result<Arc<ClusterState>, ControlError> {
        self.wait_for_version(self.service.locator.call_leader(&ReadVersion, REQUEST_TIMEOUT).await?)
            .await?;
        Ok(self.get_state())
    }

    /// Commits `command`, retrying for 10 s. Returns, also on a rejection, once the local state reflects it.
    pub async fn propose(&self, command: Command) -> Result<(), ControlError> {
        let outcome = self.send_proposal(command).await?;
        self.wait_for_version(outcome.version).await?;
        Ok(outcome.result?)
    }

    /// Returns when this node cannot continue, for example because the cluster refuses it. The process should exit.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        _ = self.service.failure.subscribe().wait_for(Option::is_some).await;
        anyhow!(self.service.failure.borrow().clone().unwrap_or_default())
    }

    /// Tells the leader whether processing needs data that none of the nodes which it reaches has.
    pub fn set_lacks_urgent_data(&self, lacks_data: bool) {
        self.service.lacks_urgent_data.store(lacks_data, Ordering::Relaxed);
    }

    /// Returns the result of `disk_access`. While that hangs, this node hands any leadership over.
    pub async fn resign_if_stalled<T>(&self, disk_access: impl Future<Output = T>) -> T {
        let mut disk_access = std::pin::pin!(disk_access);
        loop {
            if let Ok(result) = timeout(DISK_STALL_TIMEOUT, &mut disk_access).await {
                return result;
            }
            if self.is_leader() {
                tracing::warn!("a read has taken over {DISK_STALL_TIMEOUT:?}, so this node transfers the leadership");
                _ = leader::voters::transfer_leadership(&self.service, self.service.list_other_up_voters()).await;
            }
        }
    }

    /// Hands over the leadership, if any, and stops all tasks.
    pub async fn shut_down(&self) {
        let raft = &self.service.raft;
        let voters = self.service.list_other_up_voters();
        if let Ok(successor) = leader::voters::transfer_leadership(&self.service, voters).await {
            _ = raft
                .wait(Some(SHUTDOWN_TIMEOUT))
                .current_leader(successor, "leadership transfer")
                .await;
        }
        if let Ok(Ok(())) = timeout(SHUTDOWN_TIMEOUT, raft.shutdown()).await
            && let Ok(Ok(end)) = timeout(SHUTDOWN_TIMEOUT, self.service.store.sync_end()).await
        {
            recovery::shutdown::report_shutdown(&self.service, end).await;
        }
        self.tasks.iter().for_each(AbortHandle::abort);
        self.service.leader.send_replace(None);
    }

    async fn send_proposal(&self, command: Command) -> Result<ApplyOutcome, ControlError> {
        let ControlService { locator, node, .. } = &*self.service;
        // All owners commit at about the same time.
        if let Command::Processing(ProcessingCommand::Track {
            change: TrackChange::Commit { .. },
            ..
        }) = command
            && let Some(outcome) = locator.call_standby(&node.name, &GroupProposal(command.clone())).await
        {
            return Ok(outcome);
        }
        locator.call_leader(&Propose(command), REQUEST_TIMEOUT).await
    }

    async fn wait_for_version(&self, version: u64) -> Result<(), ControlError> {
        timeout(
            REQUEST_TIMEOUT,
            self.subscribe().wait_for(|state| state.version >= version),
        )
        .await
        .map(drop)
        .map_err(|_| ControlError::Unavailable(format!("this node did not receive state version {version}")))
    }
}

/// Fails on settings that the first command would be rejected for, before anything is written.
fn check_config(config: &ControlConfig, node: &NodeDescriptor) -> anyhow::Result<()> {
    ensure!(!config.seeds.is_empty(), "seeds must list at least one node address");
    let config = config.bootstrap.clone().unwrap_or_default();
    config.join.check_limits()?;
    // This trial cluster has no other node that could own the partitions.
    let mut node = node.clone();
    node.profile.is_vote_only = false;
    let initialization = Initialization {
        config,
        nodes: vec![node],
        ..Initialization::default()
    };
    Ok(ClusterState::default().apply_command(Command::Initialize(initialization))?)
}

async fn run_consensus_tasks(
    service: Arc<ControlService>,
    router: Router,
    polls: mpsc::Sender<PollResult>,
) -> anyhow::Result<()> {
    recovery::restore::check_unique_id(&service).await?;
    futures::try_join!(
        bootstrap::create_raft_group(&service),
        recovery::run_recovery(&service),
        bootstrap::remove_creation_marker(&service),
        recovery::force::complete_restore(&service),
        recovery::demotion::store_reported_groups(&service),
        recovery::moved_voters::follow_moved_voters(&service),
        leader::run_leader_tasks(&service),
        standby_leader::start_proposal_forwarding(&service, &router),
        standby_leader::forward_heartbeats(&service),
        follower::follow_leader(&service, &polls),
    )
    .map(drop)
}

/// The local state changes only on the thread of this task, so that its other tasks see no change between two awaits.
async fn run_tasks(service: Arc<ControlService>, router: Router) {
    let (poll_sender, polls) = mpsc::channel(follower::MAX_QUEUED_POLL_COUNT);
    let mut consensus_task = JoinSet::new();
    consensus_task.spawn_on(
        SeededRuntime::scope(
            service.environment.host.generate_random(),
            run_consensus_tasks(service.clone(), router.clone(), poll_sender),
        ),
        &router.get_lane_runtime(Lane::Consensus),
    );
    let result = futures::try_join!(
        async {
            consensus_task
                .join_all()
                .await
                .into_iter()
                .collect::<anyhow::Result<()>>()
        },
        follower::apply_polls(&service, polls),
        upgrade::follow_cluster_version(&service, &router),
    );
    service.leader.send_replace(None);
    service
        .failure
        .send_replace(result.err().map(|error| format!("{error:#}")));
}
