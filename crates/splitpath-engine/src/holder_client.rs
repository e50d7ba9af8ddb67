//! Sends requests about a stream's batches to whichever nodes hold them.

use crate::copy_lists::{CopyList, assign_batches};
use crate::holder_history::HolderCondition;
use crate::node_client::call_node;
use crate::protocol::{GetReadDelay, HolderPage, ListCopies, ReadSliceIndex, SliceExtent, SliceIndex};
use crate::services::Services;
use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use splitpath_record::{NodeId, SequenceSet, StreamId};
use splitpath_runtime::{Rpc, RpcError};
use splitpath_state::membership::MembershipState;
use splitpath_state::processing::BlockSelection;
use splitpath_state::streams::COPY_COUNT;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::Instant;

/// A holder may be waiting for cache space or for a core. A dead one is noticed sooner, by the failure detector.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(30);
/// A call that times out goes to the same holder this often, if that one is only overloaded. It is already hashing the
/// chunk, and another holder would repeat that work.
const MAX_REPEAT_COUNT: usize = 8;
/// While a call is unanswered, the holder is asked whether its disk is the cause. All calls of a node share the probes.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Each owner adds this to the interval, which bounds the probes that a holder receives.
const PROBE_INTERVAL_PER_OWNER: Duration = Duration::from_millis(10);
const COPY_LIST_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A call is hedged once a read of the holder has waited this long for the disk.
const STALLED_READ_DELAY_MS: u64 = 1500;
/// A holder with a stalled disk is asked last for this long.
const STALL_PENALTY: Duration = Duration::from_secs(30);
/// A holder is called through the leader for this multiple of the time that the failed direct call took.
const RELAY_DURATION_FACTOR: u32 = 10;
const MIN_RELAY_DURATION: Duration = Duration::from_secs(5);
/// If calls to this many holders have failed, the cause is overload, and the leader's list would name no better one.
const OVERLOAD_PENALTY_COUNT: usize = 8;
const MAX_REPORTED_CAUSE_COUNT: usize = 3;

/// Puts the holder in the zone of `owner` first. The owners in other zones are divided between both `holders`.
pub(crate) fn sort_by_distance(membership: &MembershipState, owner: NodeId, mut holders: [NodeId; 2]) -> [NodeId; 2] {
    holders.sort_by_key(|&holder| {
        (
            membership.get_zone(holder) != membership.get_zone(owner),
            holder ^ owner,
        )
    });
    holders
}

impl Services {
    /// See [`call_node`].
    pub async fn call_node<R: Rpc>(
        &self,
        node: NodeId,
        request: &R,
        timeout: Duration,
    ) -> Result<(R::Response, Bytes), RpcError> {
        call_node(&self.environment, &self.control, node, request, timeout).await
    }

    /// Like `call_node`, for a request that every owner sends to every holder.
    async fn call_holder<R: Rpc>(
        &self,
        node: NodeId,
        request: &R,
        timeout: Duration,
    ) -> Result<(R::Response, Bytes), RpcError> {
        let send_request = async {
            match self.relay.call_target(node, request).await {
                Some(result) => result,
                None => self.call_directly_or_through_leader(node, request, timeout).await,
            }
        };
        // One timeout covers both routes. Otherwise an overloaded cluster would connect every node to every other.
        let create_error = |_| RpcError::Unreachable(format!("node {node:016x} did not respond within {timeout:?}"));
        tokio::time::timeout(timeout, send_request)
            .await
            .map_err(create_error)?
    }

    /// Every node that is up reaches the leader, but need not reach the others.
    async fn call_directly_or_through_leader<R: Rpc>(
        &self,
        node: NodeId,
        request: &R,
        timeout: Duration,
    ) -> Result<(R::Response, Bytes), RpcError> {
        let unreachable = &self.holder_history.unreachable_holders;
        let leader = *self.control.subscribe_leader().borrow();
        if unreachable.is_penalized(node)
            && let Some(leader) = leader.filter(|&leader| leader != node && leader != self.control.node_id())
            && let Some(result) = self.relay.call_through_relay(leader, node, request).await
        {
            return result;
        }
        let started_at = Instant::now();
        let result = self.call_node(node, request, timeout).await;
        // A timeout can mean overload, which a relay would only spread to the leader.
        if result.as_ref().is_err_and(RpcError::is_unreachable)
            && started_at.elapsed() < timeout
            && self.control.get_state().membership.is_up(node)
        {
            let duration = (started_at.elapsed() * RELAY_DURATION_FACTOR).max(MIN_RELAY_DURATION);
            unreachable.penalize_node(node, duration);
        }
        result
    }

    /// Returns pages that cover `sequences` exactly once, in any order. Waits for as long as a batch is unavailable.
    pub async fn fetch_pages<T, R: Rpc<Response = HolderPage<T>>>(
        &self,
        stream: StreamId,
        sequences: SequenceSet,
        preferred_holder: NodeId,
        create_request: impl Fn(SequenceSet) -> R,
    ) -> Vec<(T, Bytes)> {
        // The coordinator has the list itself. It asks all holders at once, instead of searching after each gap.
        let copies = if self.control.is_leader() {
            self.fetch_copies(stream).await.unwrap_or_default()
        } else {
            CopyList::new()
        };
        let create_request = &|sequences, _| create_request(sequences);
        let fetch_part = |(holder, mut sequences): (NodeId, SequenceSet)| async move {
            let mut pages = Vec::new();
            while let Some((page, body)) = self.fetch_page(stream, sequences.clone(), holder, create_request).await {
                sequences = sequences.difference(&(0..page.end_sequence).into());
                pages.push((page.content, body));
            }
            pages
        };
        let parts = assign_batches(
            copies.iter().map(|(node, held)| (*node, held)),
            sequences,
            preferred_holder,
        );
        join_all(parts.into_iter().map(fetch_part))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    /// Returns what `selection` holds by slice, or from `bucketed_from_ms` on by bucket. An expired stream holds
    /// nothing.
    pub async fn fetch_slice_index(
        &self,
        selection: BlockSelection,
        holder: NodeId,
        bucketed_from_ms: u64,
    ) -> SliceIndex {
        let mut index = SliceIndex::new();
        let add_extent = |slice_ms, extent| index.entry(slice_ms).or_default().merge(extent);
        let is_complete = self
            .visit_slice_index(selection, holder, bucketed_from_ms, add_extent)
            .await;
        if is_complete { index } else { SliceIndex::new() }
    }

    /// Like `fetch_slice_index`, but passes on the entries as they arrive. A slice can have several. Returns `false` if
    /// the stream has expired.
    pub async fn visit_slice_index(
        &self,
        selection: BlockSelection,
        holder: NodeId,
        bucketed_from_ms: u64,
        mut visit_extent: impl FnMut(u64, SliceExtent),
    ) -> bool {
        let stream = selection.stream;
        let fetch_index = async {
            let mut selections = vec![selection];
            while let Some(BlockSelection { sequences, time_ms, .. }) = selections.pop() {
                let create_request = |sequences| ReadSliceIndex {
                    selection: BlockSelection {
                        stream,
                        sequences,
                        time_ms: time_ms.clone(),
                    },
                    bucketed_from_ms,
                    accepts_remainder: true,
                };
                for (page, _) in self.fetch_pages(stream, sequences, holder, create_request).await {
                    selections.extend(page.remainder);
                    for (slice_start_ms, extent) in page.index {
                        visit_extent(slice_start_ms, extent);
                    }
                }
            }
        };
        let mut states = self.control.subscribe();
        tokio::select! {
            biased;
            _ = states.wait_for(|state| !state.streams.streams.contains_key(&stream)) => false,
            () = fetch_index => true,
        }
    }

    /// Returns the first page of those `sequences` that are not skipped, unless all are.
    pub async fn fetch_page<R: Rpc>(
        &self,
        stream: StreamId,
        mut sequences: SequenceSet,
        preferred_holder: NodeId,
        create_request: impl Fn(SequenceSet, NodeId) -> R,
    ) -> Option<(R::Response, Bytes)> {
        let get_skipped = |state: &splitpath_state::ClusterState| state.processing.get_skipped_sequences(stream);
        let mut states = self.control.subscribe();
        loop {
            sequences = sequences.difference(&get_skipped(&self.control.get_state()));
            let first_sequence = sequences.iter().next()?;
            let create_request = |node| create_request(sequences.clone(), node);
            let attempt = || self.call_any_holder(stream, first_sequence, preferred_holder, create_request);
            tokio::select! {
                biased;
                response = self.retry_until_success(format!("reading stream {stream}"), attempt) => return Some(response),
                true = async { states.wait_for(|state| get_skipped(state).contains(first_sequence)).await.is_ok() } => {}
            }
        }
    }

    /// Returns once `node` reports a stalled disk. A timeout could not tell that from a wait for cache space or for a
    /// core, and hedging those would hash every chunk of a backlog twice.
    async fn wait_for_stalled_disk(&self, node: NodeId) {
        loop {
            tokio::time::sleep(self.get_probe_interval()).await;
            if self.probe_holder(node).await == HolderCondition::StalledDisk {
                return;
            }
        }
    }

    fn get_probe_interval(&self) -> Duration {
        let owner_count = self.control.get_state().membership.assignment.len();
        (PROBE_INTERVAL_PER_OWNER * owner_count as u32).max(MIN_PROBE_INTERVAL)
    }

    async fn probe_holder(&self, node: NodeId) -> HolderCondition {
        let send_probe = async {
            match self.call_holder(node, &GetReadDelay, PROBE_TIMEOUT).await {
                Ok((..STALLED_READ_DELAY_MS, _)) => HolderCondition::Working,
                Ok(_) => HolderCondition::StalledDisk,
                Err(_) => HolderCondition::Unreachable,
            }
        };
        let max_age = self.get_probe_interval() / 2;
        self.holder_history
            .conditions
            .get_or_fetch(node, max_age, send_probe)
            .await
    }

    async fn call_any_holder<R: Rpc>(
        &self,
        stream: StreamId,
        first_sequence: u64,
        preferred_holder: NodeId,
        create_request: impl Fn(NodeId) -> R,
    ) -> Result<(R::Response, Bytes)> {
        let mut tried_nodes = BTreeSet::new();
        let mut repeat_count = 0;
        let mut causes = Vec::new();
        let mut permanent_errors = Vec::new();
        // A hedged call keeps running, since its holder may have the only copy.
        let mut calls = FuturesUnordered::new();
        let mut unhedged_node = None;
        loop {
            if unhedged_node.is_none()
                && let Some(node) = self
                    .choose_candidate(stream, first_sequence, preferred_holder, &tried_nodes)
                    .await
            {
                let request = create_request(node);
                let started_at = Instant::now();
                calls.push(async move { (node, started_at, self.call_holder(node, &request, HOLDER_TIMEOUT).await) });
                tried_nodes.insert(node);
                unhedged_node = Some(node);
            }
            let stalled_node = async move {
                self.wait_for_stalled_disk(unhedged_node?).await;
                unhedged_node
            };
            let finished_call = tokio::select! {
                biased;
                finished_call = calls.next() => finished_call,
                Some(node) = stalled_node => {
                    tracing::info!("hedging a read of stream {stream}: the disk of node {node:016x} is stalled");
                    self.holder_history.penalties.penalize_node(node, STALL_PENALTY);
                    unhedged_node = None;
                    continue;
                }
            };
            let Some((node, started_at, result)) = finished_call else {
                break;
            };
            unhedged_node.take_if(|unhedged| *unhedged == node);
            let error = match result {
                Ok(response) => {
                    self.holder_history.last_holders.lock().insert(stream.tap, node);
                    return Ok(response);
                }
                Err(error) => error,
            };
            if started_at.elapsed() >= HOLDER_TIMEOUT
                && repeat_count < MAX_REPEAT_COUNT
                && self.probe_holder(node).await == HolderCondition::Working
            {
                repeat_count += 1;
                tried_nodes.remove(&node);
                continue;
            }
            if error.is_unreachable() {
                self.holder_history.penalties.record_failed_call(node, started_at);
            }
            causes.push(error.to_string());
            permanent_errors.extend(Some(error).filter(RpcError::is_permanent));
        }
        causes.dedup();
        causes.truncate(MAX_REPORTED_CAUSE_COUNT);
        let state = self.control.get_state();
        let tap_name = &state.streams.taps[&stream.tap].name;
        if let Some(error) = permanent_errors.into_iter().nth(COPY_COUNT - 1) {
            return Err(error).context(format!(
                "no copy of batch {first_sequence} of tap {tap_name:?} can be served"
            ));
        }
        bail!(
            "no node that is up serves batch {first_sequence} of tap {tap_name:?} ({})",
            causes.join("; ")
        )
    }

    /// Returns the next node to ask for batch `sequence`. All owners use the same order, so a second holder also
    /// hashes only once.
    async fn choose_candidate(
        &self,
        stream: StreamId,
        sequence: u64,
        preferred: NodeId,
        tried_nodes: &BTreeSet<NodeId>,
    ) -> Option<NodeId> {
        let history = &self.holder_history;
        let choose_best = || {
            let state = self.control.get_state();
            let holders = history.copy_lists.list_holders(stream, sequence);
            let mut candidates = vec![preferred];
            candidates.extend(history.last_holders.lock().get(&stream.tap));
            if let Some(stream) = state.streams.streams.get(&stream) {
                candidates.extend(&stream.eligible);
            }
            candidates.extend(&holders);
            if state.object_store.get_evicted(stream).contains(sequence) {
                candidates.extend(state.membership.select_nodes(splitpath_state::Member::serves_data));
            }
            candidates.retain(|node| state.membership.is_up(*node) && !tried_nodes.contains(node));
            candidates.into_iter().min_by_key(|node| {
                let is_likely_holder = *node == preferred || holders.contains(node);
                // Owners that chose different holders would continue with different chunks.
                let listed_rank = (is_likely_holder && *node != preferred).then_some(*node);
                (history.penalties.is_penalized(*node), !is_likely_holder, listed_rank)
            })
        };
        let is_overloaded = history.penalties.count_penalized() >= OVERLOAD_PENALTY_COUNT;
        if let Some(node) = choose_best().filter(|&node| is_overloaded || !history.penalties.is_penalized(node)) {
            return Some(node);
        }
        let owner_count = self.control.get_state().membership.assignment.len();
        (history
            .copy_lists
            .refresh_list(stream, owner_count, self.fetch_copies(stream)))
        .await;
        choose_best()
    }

    async fn fetch_copies(&self, stream: StreamId) -> Option<CopyList> {
        let leader = *self.control.subscribe_leader().borrow();
        let (copies, _) = self
            .call_node(leader?, &ListCopies(stream), COPY_LIST_TIMEOUT)
            .await
            .ok()?;
        Some(copies)
    }
}
