//! Keeps each link's proof of completeness up to date with its saved batches, withdrawals and declarations.
//!
//! One task does all the work. Others ask it for a checkpoint, and read its summary.

pub(crate) mod documents;
mod link;
mod moves;
mod reader;
mod tracker;

use super::Coordinator;
use super::derived_marks::DerivedMarks;
use crate::exporters::{GetLinkProof, LinkEvidence};
use crate::services::Retry;
use anyhow::{Context, Result, ensure};
use link::LinkResult;
use splitpath_record::MappingDigest;
use splitpath_record::{StreamId, TapId};
use splitpath_runtime::{Authorize, Request};
use splitpath_state::{ClusterState, Command};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::Instant;
use tracker::{ProofInputs, ProofTracker};

/// The least time between two rounds that nothing waits for.
const ROUND_INTERVAL: Duration = Duration::from_millis(250);

/// Asks for a checkpoint with all planned batches, and with at least `batch_counts`.
#[derive(Default)]
struct CheckpointRequest {
    number: u64,
    batch_counts: BTreeMap<StreamId, u64>,
}

/// The result of the latest round.
#[derive(Default)]
pub(super) struct ProofSummary {
    /// That of the last request that is answered.
    request_number: u64,
    /// What it reflects. `None` while a checkpoint is due.
    inputs: Option<ProofInputs>,
    /// Those of the latest checkpoint.
    marks: Arc<DerivedMarks>,
    pub links: BTreeMap<TapId, Arc<LinkResult>>,
    /// False until the leader's first round has ended.
    is_loaded: bool,
}

impl ProofSummary {
    /// Whether the published hours have the marks of all finished streams, withdrawals and declarations of `state`.
    pub fn is_caught_up(&self, state: &ClusterState) -> bool {
        let mut stale_starts_ms = state
            .proof
            .stale_ms
            .values()
            .map(|stale_ms| stale_ms.get_bounds().start);
        state.cluster_version < 5
            || self
                .inputs
                .as_ref()
                .is_some_and(|inputs| inputs.covers_finished_input(state))
                && self.marks.checkpoint_number == state.proof.checkpoint_number
                && stale_starts_ms.all(|start_ms| start_ms >= state.archive.published_until_ms)
    }
}

#[derive(Default)]
pub(super) struct ProofChannels {
    request: watch::Sender<CheckpointRequest>,
    pub summary: watch::Sender<ProofSummary>,
    /// The saved batches for whose plan an operator's command waits.
    awaited_batch_counts: parking_lot::Mutex<BTreeMap<StreamId, u64>>,
}

impl ProofChannels {
    /// Whether an operator's command waits for more batches of a stream than `get_batch_count` returns for it.
    pub fn awaits_batches_beyond(&self, get_batch_count: impl Fn(StreamId) -> u64) -> bool {
        (self.awaited_batch_counts.lock().iter()).any(|(&stream, &count)| count > get_batch_count(stream))
    }

    /// Whether new batches need a plan even without a step. The proofs read only planned ones, and an idle exporter's
    /// messages, or their absence up to `ready_until_ms`, change its marks.
    pub fn awaits_plan(&self, state: &ClusterState, ready_until_ms: u64) -> bool {
        let mut awaited = self.awaited_batch_counts.lock();
        awaited.retain(|&stream, count| !is_planned(state, stream, *count));
        let has_evidence = || {
            self.summary
                .borrow()
                .links
                .values()
                .any(|link| link.proof.count_runs() > 0)
        };
        // A move makes the proofs read batches ahead of the plan, and their marks are published only after it.
        let is_proof_ahead =
            (state.proof.batch_counts.iter()).any(|(&stream, &count)| !is_planned(state, stream, count));
        !awaited.is_empty() || is_proof_ahead || ready_until_ms > state.processing.live.ready_until_ms && has_evidence()
    }
}

/// Whether a plan has the first `batch_count` batches of `stream`, as far as those exist.
fn is_planned(state: &ClusterState, stream: StreamId, batch_count: u64) -> bool {
    state.streams.streams.get(&stream).is_none_or(|known| {
        let max_count = if known.has_known_end() {
            known.saved_prefix.batch_count
        } else {
            u64::MAX
        };
        state.processing.get_planned_batch_count(stream) >= batch_count.min(max_count)
    })
}

impl Coordinator {
    /// Returns the marks of a checkpoint that has the evidence of all planned batches, and of `batch_counts`.
    pub(super) async fn save_proofs(&self, batch_counts: BTreeMap<StreamId, u64>) -> Arc<DerivedMarks> {
        if self.services.control.get_state().cluster_version < 5 {
            return Arc::default();
        }
        let mut number = 0;
        self.proofs.request.send_modify(|request| {
            request.number += 1;
            request.batch_counts.extend(batch_counts);
            number = request.number;
        });
        let mut summaries = self.proofs.summary.subscribe();
        let summary = summaries.wait_for(|summary| summary.request_number >= number).await;
        summary.expect("`self` has the sender").marks.clone()
    }

    pub(super) async fn track_proofs(&self) {
        self.proofs.summary.send_replace(ProofSummary::default());
        self.proofs.request.send_modify(|request| request.batch_counts.clear());
        let mut states = self.services.control.subscribe();
        let mut retry = Retry::new(&self.services, "proving the links complete".to_owned());
        while states.wait_for(|state| state.cluster_version >= 5).await.is_ok() {
            let result = self.track_until_conflict(&mut retry).await;
            retry.check_result(result).await;
        }
    }

    async fn track_until_conflict(&self, retry: &mut Retry<'_>) -> Result<()> {
        let services = &*self.services;
        let mut states = services.control.subscribe();
        let mut requests = self.proofs.request.subscribe();
        let mut tracker = ProofTracker::load_checkpoint(services, &services.control.get_state()).await?;
        loop {
            let (request_number, batch_counts) = {
                let request = requests.borrow_and_update();
                (request.number, request.batch_counts.clone())
            };
            let state = services.control.get_state();
            let mut is_requested = request_number > self.proofs.summary.borrow().request_number;
            let inputs = ProofInputs::new(&state);
            let is_complete = self.read_evidence(&mut tracker, &state, &batch_counts).await?;
            is_requested |= !is_complete;
            tracker.evaluate_links(services, &state, is_complete).await?;
            let due_at = tracker.find_checkpoint_time(&state, is_requested, Instant::now());
            let due_at = match due_at.filter(|&due_at| due_at <= Instant::now()) {
                Some(_) => {
                    let command = tracker.create_checkpoint(services, &state).await?;
                    services.control.propose(Command::Proof(command)).await?;
                    tracker.finish_checkpoint(Instant::now());
                    None
                }
                None => due_at,
            };
            drop(state);
            retry.check_result(Ok(())).await;
            if !is_complete {
                // The documents of a long backlog must not fill the control state.
                states.wait_for(documents::has_space).await?;
                continue;
            }
            self.proofs.summary.send_replace(ProofSummary {
                request_number,
                inputs: (!tracker.has_stale_marks).then(|| inputs.clone()),
                marks: tracker.get_saved_marks(),
                links: tracker.list_results(),
                is_loaded: true,
            });
            let next_round_at = Instant::now() + ROUND_INTERVAL;
            let wait_for_inputs = async {
                _ = states.wait_for(|state| ProofInputs::new(state) != inputs).await;
                tokio::time::sleep_until(next_round_at).await;
            };
            tokio::select! {
                biased;
                change = requests.changed() => change?,
                () = wait_for_inputs => {}
                () = tokio::time::sleep_until(due_at.unwrap_or(next_round_at)), if due_at.is_some() => {}
            }
        }
    }

    /// Answers from the latest round, since the input in question precedes the link's first stored mapping.
    pub(super) async fn serve_option_mappings(
        self: Arc<Self>,
        request: Request<crate::GetOptionMappings>,
    ) -> Result<BTreeSet<MappingDigest>> {
        request.peer.authorize_tap(&request.header.0)?;
        if let Some(response) = self.forward_to_leader(&request).await? {
            return Ok(response);
        }
        let tap = self
            .services
            .control
            .get_state()
            .streams
            .require_tap(&request.header.0)?;
        let mut summaries = self.proofs.summary.subscribe();
        let summary = summaries.wait_for(|summary| summary.is_loaded).await?;
        Ok((summary.links.get(&tap)).map_or_else(BTreeSet::new, |link| link.proof.get_option_mappings().clone()))
    }

    /// Makes the planner record the saved prefixes `batch_counts` at once, and waits for that plan.
    async fn wait_for_plan(&self, mut batch_counts: BTreeMap<StreamId, u64>) {
        let mut states = self.services.control.subscribe();
        batch_counts.retain(|&stream, count| !is_planned(&states.borrow(), stream, *count));
        if batch_counts.is_empty() {
            return;
        }
        for (&stream, &count) in &batch_counts {
            let mut awaited = self.proofs.awaited_batch_counts.lock();
            let awaited_count = awaited.entry(stream).or_default();
            *awaited_count = count.max(*awaited_count);
        }
        // The planner waits for a change of the inventories.
        self.inventories.send_modify(|_| {});
        let counts = || batch_counts.iter();
        _ = (states.wait_for(|state| counts().all(|(&stream, &count)| is_planned(state, stream, count)))).await;
    }

    pub(super) async fn plan_late_batches(self: Arc<Self>) -> Result<()> {
        ensure!(self.services.control.is_leader(), "this node is not the leader");
        self.refresh_reports().await;
        let batch_counts = self.inventories.borrow().list_late_batch_counts();
        (tokio::time::timeout(GetLinkProof::TIMEOUT, self.wait_for_plan(batch_counts)).await)
            .context("the leader cannot read the saved batches; see `splitpath status`")
    }

    pub(super) async fn serve_link_proof(self: Arc<Self>, request: GetLinkProof) -> Result<LinkEvidence> {
        let control = &self.services.control;
        if !control.is_leader() {
            let leader = *control.subscribe_leader().borrow();
            let leader = leader
                .filter(|_| !request.is_forwarded)
                .context("the cluster has no leader")?;
            let request = GetLinkProof {
                is_forwarded: true,
                ..request
            };
            return Ok(self
                .services
                .call_node(leader, &request, GetLinkProof::TIMEOUT)
                .await?
                .0);
        }
        control.fetch_state().await?;
        self.refresh_reports().await;
        let (_, mut saved) = self.get_saved_input();
        saved.batch_counts.retain(|stream, _| stream.tap == request.tap);
        let save_proofs = async {
            self.wait_for_plan(saved.batch_counts).await;
            self.save_proofs(BTreeMap::new()).await
        };
        (tokio::time::timeout(GetLinkProof::TIMEOUT, save_proofs).await)
            .context("the leader cannot read the link's saved batches; see `splitpath status`")?;
        let result = self
            .proofs
            .summary
            .borrow()
            .links
            .get(&request.tap)
            .cloned()
            .unwrap_or_default();
        Ok(LinkEvidence {
            proof: result.proof.clone(),
            findings: result.findings.clone(),
        })
    }
}
