//! Makes a restarted voter safe although its disk may be an old copy. See journal/design/voter-recovery.md.
//!
//! Before it votes or accepts entries, the voter queries enough other voters to intersect every majority. It adopts
//! their highest vote, and supports no candidate whose log is behind their most advanced one.
//!
//! A leader or candidate that did not answer may still hold an acknowledgement or a vote that this node has
//! forgotten, and could complete a majority with it later. So unless all voters answer, the query is repeated as a
//! *fence*: each voter first adopts a higher term, after which that majority can no longer form.

pub mod backup;
pub mod confirmed_time;
pub(crate) mod demotion;
pub mod diagnosis;
pub mod force;
pub mod gate;
mod known_nodes;
pub mod moved_voters;
pub mod restore;
pub(crate) mod separation;
pub mod shutdown;
pub mod voter_states;

use crate::leader::voters::MAX_VOTER_COUNT;
use crate::raft::{LogId, Vote};
use crate::service::ControlService;
use anyhow::{Result, ensure};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::VoteRequest;
use serde::{Deserialize, Serialize};
use splitpath_record::NodeId;
use splitpath_runtime::{Peer, Request, RetryPolicy, Router, define_rpc};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};
use voter_states::{ReadVoterState, RecoveringVoter, VoterState, VoterStates};

/// The candidate of a vote that only raises the term. No node has this id.
const NO_CANDIDATE: NodeId = 0;
/// How far a fence raises the term. An unreachable candidate is ahead of the voters only by the number of
/// consecutive campaigns in which it won the pre-vote and then lost all of its vote requests.
const FENCE_TERM_STEP: u64 = 1000;
/// How long to wait for all voters before a fence, which costs an election.
const FENCE_DELAY: Duration = Duration::from_millis(1500);
const FENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// Makes the listed voters adopt `term` before they report their state.
#[derive(Serialize, Deserialize)]
struct Fence {
    voters: BTreeSet<NodeId>,
    term: u64,
}

define_rpc!(ReadVoterState => VoterState, method = 120, lane = Consensus, access = Read);
define_rpc!(Fence => VoterState, method = 121, lane = Consensus, access = Node);
define_rpc!(force::ForceVoters => (), method = 122, lane = Consensus, access = Admin);
define_rpc!(backup::BackUpControlState => backup::ControlBackup, method = 123, lane = Consensus, access = Admin);
define_rpc!(known_nodes::ListKnownNodes => known_nodes::KnownNodes, method = 128, lane = Consensus, access = Read);

pub fn register_handlers(service: &Arc<ControlService>, router: &Router) {
    service.register_handler(router, async |service, request: Request<ReadVoterState>| {
        let voter = request.header.recovering_voter;
        if matches!(request.peer, Peer::Node(_)) {
            service
                .gate
                .candidate_addresses
                .lock()
                .extend(request.header.source_address);
        }
        let state = read_voter_state(&service).await?;
        let configuration_id = shutdown::read_configuration_id(&service).await?;
        Ok(VoterState {
            shutdown_record: voter.and_then(|voter| service.shutdown_records.claim_record(voter, configuration_id)),
            ..state
        })
    });
    shutdown::register_handlers(service, router);
    service.register_handler(router, async |service, _: Request<known_nodes::ListKnownNodes>| {
        Ok(known_nodes::KnownNodes::read_local(&service).await)
    });
    service.register_handler(router, async |service, request: Request<Fence>| {
        ensure!(
            request.header.voters.contains(&service.node.id),
            "this node is not one of the fenced voters"
        );
        adopt_vote(&service, Vote::new(request.header.term, NO_CANDIDATE)).await?;
        read_voter_state(&service).await
    });
    service.register_handler(router, async |service, request: Request<force::ForceVoters>| {
        force::append_configuration(&service, request.header).await
    });
    service.register_handler(router, async |service, _: Request<backup::BackUpControlState>| {
        backup::encode_control_files(&service).await
    });
}

pub async fn read_voter_state(service: &ControlService) -> Result<VoterState> {
    let node = service.node.clone();
    let cluster_id = service.identity.lock().cluster_id;
    let gate = service.gate.clone();
    let has_leader = service.leader.borrow().is_some();
    let is_restored = service.restore_mode.is_some() && !*service.is_ready.borrow();
    let reported_group = service.reported_group.borrow().clone();
    let state = service.raft.with_raft_state(move |state| VoterState {
        is_restored,
        node,
        cluster_id,
        vote: *state.vote_ref(),
        last_log_id: state.log_ids.last().copied(),
        group: state.membership_state.effective().membership().clone(),
        is_recovering: !gate.allows_candidate(state.log_ids.last().copied()),
        has_leader,
        records_recovery: true,
        shutdown_record: None,
        reported_group,
    });
    Ok(state.await?)
}

/// Durably raises the local vote to at least `vote`, whatever the local log and the current leader's lease.
async fn adopt_vote(service: &ControlService, vote: Vote) -> Result<()> {
    let last_log_id = Some(LogId::new(Vote::new(u64::MAX, NO_CANDIDATE).leader_id, 0));
    loop {
        let current = service.raft.with_raft_state(|state| *state.vote_ref()).await?;
        if current.leader_id >= vote.leader_id {
            return Ok(());
        }
        service
            .raft
            .vote(VoteRequest {
                vote,
                last_log_id,
                leadership_transfer_from: Some(current),
            })
            .await?;
    }
}

/// Opens the gate. A node without a log recovers only once Raft needs it.
pub async fn run_recovery(service: &ControlService) -> Result<()> {
    if !service.gate.is_recovering() {
        return Ok(());
    }
    if !service.raft.is_initialized().await? {
        service.gate.refusal.notified().await;
    }
    let mut recovery = Recovery {
        service,
        incarnation: service.environment.host.generate_random(),
        has_fenced: false,
    };
    let floor = recovery.establish_floor().await?;
    if service.raft.voter_ids().eq([service.node.id]) {
        // A sole voter elects itself without any message that the gate could refuse.
        service
            .raft
            .data_metrics()
            .wait_until(|metrics| metrics.last_log >= floor)
            .await?;
    }
    service.raft.runtime_config().elect(true);
    loop {
        // The floor can be an uncommitted entry that was lost with its only holder, and would block all elections.
        service.gate.refusal.notified().await;
        sleep(RetryPolicy::NORMAL.get_delay(Duration::MAX)).await;
        if service.leader.borrow().is_none() && read_voter_state(service).await?.last_log_id < floor {
            recovery.establish_floor().await?;
        }
    }
}

struct Recovery<'a> {
    service: &'a ControlService,
    incarnation: u64,
    has_fenced: bool,
}

impl Recovery<'_> {
    async fn establish_floor(&mut self) -> Result<Option<LogId>> {
        let service = self.service;
        let start = Instant::now();
        let states = loop {
            if let Some(states) = self.collect_sufficient_states(start).await? {
                break states;
            }
            sleep(RetryPolicy::NORMAL.get_delay(start.elapsed())).await;
        };
        let highest = states.find_highest_vote().leader_id;
        if highest > read_voter_state(service).await?.vote.leader_id {
            // A forgotten campaign or term of this node's own is skipped, not resumed.
            let is_own = highest.node_id == service.node.id;
            let (term, candidate) = if is_own {
                (highest.term + 1, NO_CANDIDATE)
            } else {
                (highest.term, highest.node_id)
            };
            adopt_vote(service, Vote::new(term, candidate)).await?;
        }
        let floor = states.find_floor();
        service.gate.lower_floor(floor);
        Ok(floor)
    }

    /// Returns `None` if too few voters answer.
    async fn collect_sufficient_states(&mut self, start: Instant) -> Result<Option<VoterStates>> {
        let service = self.service;
        let own_id = self.service.node.id;
        let local = read_voter_state(service).await?;
        let mut addresses: BTreeSet<_> = local.group.nodes().map(|(_, node)| node.addr.clone()).collect();
        addresses.insert(local.node.address.clone());
        addresses.extend(service.gate.refused_address.lock().clone());
        addresses.extend(service.locator.list_addresses().into_iter().take(MAX_VOTER_COUNT));
        if start.elapsed() >= FENCE_DELAY {
            addresses.extend(service.config.seeds.iter().cloned());
        }
        let request = ReadVoterState {
            recovering_voter: Some(RecoveringVoter {
                id: own_id,
                incarnation: self.incarnation,
            }),
            source_address: Some(local.node.address.clone()),
        };
        let states = VoterStates::collect_responses(&service.environment, &request, addresses, local.cluster_id).await;
        let excluded_id = if shutdown::is_disk_current(&local, &states) {
            NO_CANDIDATE
        } else {
            own_id
        };

        if states.find_most_advanced().is_none() {
            let is_unused = |seed: &String| {
                states
                    .0
                    .values()
                    .any(|state| state.node.address == *seed && state.cluster_id.is_none())
            };
            return Ok(service.config.seeds.iter().all(is_unused).then_some(states));
        }
        let missing_addresses = states.list_missing_addresses();
        if !states.intersects_every_majority(excluded_id) {
            if start.elapsed() >= FENCE_DELAY {
                tracing::warn!("this node cannot vote until more of the voters at {missing_addresses:?} answer");
            }
            return Ok(None);
        }
        // A leader that is removing itself from the voters still counts acknowledgements.
        let highest = states.find_highest_vote().leader_id;
        let has_leader_answered = highest.node_id == NO_CANDIDATE || states.0.contains_key(&highest.node_id);
        let voters = states.list_voters();
        if missing_addresses.is_empty() && has_leader_answered || self.has_fenced || !voters.contains_key(&own_id) {
            return Ok(Some(states));
        }
        if start.elapsed() < FENCE_DELAY {
            return Ok(None);
        }

        tracing::info!("starting a new term, because the voters at {missing_addresses:?} do not answer");
        let (voters, addresses): (_, Vec<_>) = voters.into_iter().filter(|(id, _)| states.0.contains_key(id)).unzip();
        let fence = Fence {
            voters,
            term: highest.term + FENCE_TERM_STEP,
        };
        let states = service.broadcast_request(&addresses, &fence, FENCE_TIMEOUT).await;
        let states = VoterStates(states.into_iter().map(|state| (state.node.id, state)).collect());
        self.has_fenced = states.intersects_every_majority(excluded_id);
        Ok(self.has_fenced.then_some(states))
    }
}
