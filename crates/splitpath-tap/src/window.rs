//! The sender's decisions, without input or output: which node gets which batches, and what is saved.
//!
//! Each node has at most one request in flight, which carries all the batches that the node lacks. So requests are
//! never reordered, and a slow disk gets fewer and larger writes.

use bytes::Bytes;
use splitpath_record::time::SLICE_MS;
use splitpath_record::{Batch, NodeId, StreamId};
use splitpath_runtime::{RetryPolicy, RpcError, get_limits};
use splitpath_storage::protocol::{AppendBatches, SavedPrefix};
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::Instant;

/// A node that has not responded after this long is replaced by the next eligible one.
const HEDGE_DELAY: Duration = Duration::from_millis(150);
/// The bytes of a request beyond this size extend its hedge delay, at [`SLOW_BYTES_PER_SECOND`].
const SMALL_REQUEST_BYTES: usize = 1 << 20;
const SLOW_BYTES_PER_SECOND: f64 = 12e6;
/// How long a slow or failed node stays behind the others. Each switch fragments the nodes' sequence ranges.
const DEMOTION_DURATION: Duration = Duration::from_secs(3);
/// A node is failing once its requests have failed for this long.
const FAILURE_THRESHOLD: Duration = Duration::from_secs(2);
/// The same for a node without any response. It is replaced before the recovery of its partitions loads the others.
const SILENCE_THRESHOLD: Duration = Duration::from_secs(1);
/// The other zones are unreachable once a batch has waited this long for a copy in one of them.
const ZONE_TIMEOUT: Duration = Duration::from_secs(3);
/// The same while a node of theirs refuses the batch. Nodes at their disk budget do so until the log has expired.
const REFUSING_ZONE_TIMEOUT: Duration = Duration::from_secs(30);
/// The longest time without a request. It keeps every node authoritative, and tells it the saved prefix.
/// It exceeds the time between the batches of an idle source, so that the nodes which get them need no heartbeats.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(1250);
/// A heartbeat is sent up to this much early together with a batch, which saves a wake-up.
const HEARTBEAT_SLACK: Duration = Duration::from_millis(400);
/// Lets the source of a backlog continue while the owners' fetches occupy the network (journal/measurements/backlog.md).
const MAX_WINDOW_BYTES: usize = 48 << 20;
/// The window grows from this size with the saved bytes, so that a short run does not pay for the page faults.
const MIN_WINDOW_BYTES: usize = 4 << 20;
const WINDOW_GROWTH_DIVISOR: usize = 8;
const MAX_WINDOW_BATCHES: usize = 64;

/// Hedging the large requests of a backlog would add traffic to links that are slow because they are full.
fn get_hedge_delay(body_length: usize) -> Duration {
    let excess_bytes = body_length.saturating_sub(SMALL_REQUEST_BYTES);
    HEDGE_DELAY + Duration::from_secs_f64(excess_bytes as f64 / SLOW_BYTES_PER_SECOND)
}

/// A batch that is not saved yet.
pub(crate) struct PendingBatch {
    pub batch: Batch,
    pub record_count: u64,
    pub completed_fraction: Option<f64>,
    pub scheduled_at: Instant,
    /// How long its oldest input had waited at `scheduled_at`.
    pub input_age: Duration,
}

/// An eligible node and its address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Destination {
    pub node: NodeId,
    pub address: String,
    /// Set for all destinations if the two copies must be in different zones, and otherwise for none.
    pub zone: Option<String>,
    /// The node is not in the zone of the tap's home node.
    pub is_remote: bool,
    /// The node is the configured home node of the tap.
    pub is_home: bool,
}

impl Destination {
    /// Whether copies on this node and on `other` save a batch.
    fn complements(&self, other: &Self) -> bool {
        self.node != other.node && (self.zone.is_none() || self.zone != other.zone)
    }
}

pub(crate) struct OutgoingRequest {
    pub request_id: u64,
    pub address: String,
    pub header: AppendBatches,
    pub body: Vec<Bytes>,
}

struct InFlightRequest {
    request_id: u64,
    sent_at: Instant,
    hedge_at: Instant,
}

/// Failures in close succession. Successes between them do not end it, because a full node still accepts heartbeats.
pub(crate) struct FailureSeries {
    pub first_at: Instant,
    pub last_at: Instant,
    /// The cause of the last failure.
    pub cause: String,
    /// The node has answered the last failed request.
    is_refusal: bool,
}

/// What the tap knows about one eligible node.
struct Replica {
    destination: Destination,
    incarnation: Option<u64>,
    /// Acknowledged by `incarnation`. A restarted node may have lost what it acknowledged before.
    synced_until: u64,
    /// The length of the saved prefix in the last request.
    announced_count: u64,
    in_flight: Option<InFlightRequest>,
    /// When the next request is due even without batches. After a failure, no request is sent before then.
    next_request_at: Instant,
    demoted_until: Instant,
    has_last_request_failed: bool,
    failures: Option<FailureSeries>,
}

impl Replica {
    fn new(destination: Destination, now: Instant) -> Self {
        Self {
            destination,
            incarnation: None,
            synced_until: 0,
            announced_count: 0,
            in_flight: None,
            next_request_at: now,
            demoted_until: now,
            has_last_request_failed: false,
            failures: None,
        }
    }

    fn is_slow(&self, now: Instant) -> bool {
        self.in_flight.as_ref().is_some_and(|request| now >= request.hedge_at)
    }
}

/// The unsaved batches of a stream, and its eligible nodes in order of preference.
pub(crate) struct SendWindow {
    stream: StreamId,
    saved_prefix: SavedPrefix,
    /// The length of the last prefix that owners wait for: it completed a slice, or ended with late records.
    urgent_count: u64,
    batches: VecDeque<PendingBatch>,
    replicas: Vec<Replica>,
    request_count: u64,
    saved_bytes: u64,
    /// Since when the oldest batch has had a copy.
    first_copy_at: Option<Instant>,
}

impl SendWindow {
    pub fn new(stream: StreamId, saved_prefix: SavedPrefix) -> Self {
        Self {
            stream,
            saved_prefix,
            urgent_count: 0,
            batches: VecDeque::new(),
            replicas: Vec::new(),
            request_count: 0,
            saved_bytes: 0,
            first_copy_at: None,
        }
    }

    pub fn saved_prefix(&self) -> &SavedPrefix {
        &self.saved_prefix
    }

    /// Returns the payload bytes of the saved prefix.
    pub fn saved_bytes(&self) -> u64 {
        self.saved_bytes
    }

    pub fn list_destinations(&self) -> Vec<Destination> {
        self.replicas
            .iter()
            .map(|replica| replica.destination.clone())
            .collect()
    }

    /// Returns the nodes that have synced the oldest batch.
    fn list_holders(&self) -> impl Iterator<Item = &Destination> {
        let holders = self
            .replicas
            .iter()
            .filter(|replica| replica.synced_until > self.saved_prefix.batch_count);
        holders.map(|replica| &replica.destination)
    }

    /// Returns the zone that has had the oldest batch for [`ZONE_TIMEOUT`], while no other zone has stored it.
    pub fn find_only_reachable_zone(&self, now: Instant) -> Option<String> {
        let zone = &self.list_holders().next()?.zone;
        let is_refused =
            (self.list_failures()).any(|(destination, series)| destination.zone != *zone && series.is_refusal);
        let timeout = if is_refused {
            REFUSING_ZONE_TIMEOUT
        } else {
            ZONE_TIMEOUT
        };
        self.first_copy_at.filter(|&copied_at| now >= copied_at + timeout)?;
        zone.clone()
    }

    /// Replaces the eligible nodes. The acknowledgements of a removed node no longer count.
    pub fn set_destinations(&mut self, destinations: &[Destination], now: Instant) {
        let mut previous = std::mem::take(&mut self.replicas);
        for destination in destinations.iter().cloned() {
            let index = previous
                .iter()
                .position(|replica| replica.destination.node == destination.node);
            self.replicas.push(match index {
                // The copies may be enough under other zones, which the response to the next request reveals.
                Some(index) if previous[index].destination.zone != destination.zone => Replica {
                    destination,
                    next_request_at: now,
                    ..previous.swap_remove(index)
                },
                Some(index) => Replica {
                    destination,
                    ..previous.swap_remove(index)
                },
                None => Replica::new(destination, now),
            });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn is_full(&self) -> bool {
        let capacity_bytes = MAX_WINDOW_BYTES.min(MIN_WINDOW_BYTES + self.saved_bytes as usize / WINDOW_GROWTH_DIVISOR);
        self.batches.len() >= MAX_WINDOW_BATCHES
            || self
                .batches
                .iter()
                .map(|pending| pending.batch.payload.len())
                .sum::<usize>()
                >= capacity_bytes
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.saved_prefix.batch_count + self.batches.len() as u64
    }

    pub fn push_batch(&mut self, pending: PendingBatch) {
        self.batches.push_back(pending);
    }

    /// Removes the oldest batch if two complementary nodes have synced it, and returns it with its sequence.
    pub fn pop_saved_batch(&mut self) -> Option<(u64, PendingBatch)> {
        let sequence = self.saved_prefix.batch_count;
        let is_saved = self
            .list_holders()
            .any(|first| self.list_holders().any(|second| first.complements(second)));
        let pending = self.batches.pop_front_if(|_| is_saved)?;
        self.saved_bytes += pending.batch.payload.len() as u64;
        self.first_copy_at = None;
        let header = &pending.batch.header;
        let completes_slice = header.watermark_ms / SLICE_MS > self.saved_prefix.watermark_ms / SLICE_MS;
        if completes_slice || header.blocks.iter().any(|block| block.is_late) {
            self.urgent_count = sequence + 1;
        }
        self.saved_prefix = SavedPrefix::from_last_batch(sequence, header);
        Some((sequence, pending))
    }

    /// Returns the requests that are due, and marks them as in flight.
    pub fn take_requests(&mut self, now: Instant) -> Vec<OutgoingRequest> {
        let mut ranking: Vec<usize> = (0..self.replicas.len()).collect();
        ranking.sort_by_key(|&index| {
            let replica = &self.replicas[index];
            (
                replica.is_slow(now),
                replica.has_last_request_failed,
                replica.demoted_until.max(now),
            )
        });
        let has_copy = self.list_holders().next().is_some();
        self.first_copy_at = has_copy.then(|| self.first_copy_at.unwrap_or(now));
        let get_destination = |index: &usize| &self.replicas[*index].destination;
        let second_rank = ranking
            .iter()
            .position(|index| get_destination(index).complements(get_destination(&ranking[0])));
        let take_request = |(rank, index)| self.take_request(index, rank == 0 || Some(rank) == second_rank, now);
        ranking.into_iter().enumerate().filter_map(take_request).collect()
    }

    fn take_request(&mut self, replica_index: usize, gets_batches: bool, now: Instant) -> Option<OutgoingRequest> {
        let replica = &mut self.replicas[replica_index];
        let saved_count = self.saved_prefix.batch_count;
        let first_sequence = replica.synced_until.max(saved_count);
        let held_count = if gets_batches {
            (first_sequence - saved_count) as usize
        } else {
            self.batches.len()
        };
        let has_update = held_count < self.batches.len() || replica.announced_count < self.urgent_count;
        let shares_wake_up = !self.batches.is_empty() && now + HEARTBEAT_SLACK >= replica.next_request_at;
        let is_due =
            now >= replica.next_request_at || ((has_update || shares_wake_up) && !replica.has_last_request_failed);
        if replica.in_flight.is_some() || !is_due {
            return None;
        }
        let mut headers = Vec::new();
        let mut body = Vec::new();
        let mut body_length = 0;
        for PendingBatch { batch, .. } in self.batches.iter().skip(held_count) {
            body_length += batch.payload.len();
            if body_length > get_limits().target_transfer_bytes && !headers.is_empty() {
                break;
            }
            headers.push(batch.header.clone());
            body.push(batch.payload.clone());
        }
        self.request_count += 1;
        let hedge_at = now + get_hedge_delay(body.iter().map(Bytes::len).sum());
        replica.in_flight = Some(InFlightRequest {
            request_id: self.request_count,
            sent_at: now,
            hedge_at,
        });
        replica.announced_count = saved_count;
        let header = AppendBatches {
            node: replica.destination.node,
            stream: self.stream,
            saved_prefix: self.saved_prefix.clone(),
            known_incarnation: replica.incarnation,
            crosses_zones: replica.destination.is_remote,
            is_from_home_tap: replica.destination.is_home,
            first_sequence,
            headers,
        };
        Some(OutgoingRequest {
            request_id: self.request_count,
            address: replica.destination.address.clone(),
            header,
            body,
        })
    }

    /// Returns the next time after `now` at which `take_requests` can have a result without another event.
    pub fn get_next_deadline(&self, now: Instant) -> Instant {
        let deadlines = self.replicas.iter().map(|replica| match &replica.in_flight {
            Some(request) => request.hedge_at,
            None => replica.next_request_at,
        });
        deadlines
            .filter(|deadline| *deadline > now)
            .min()
            .unwrap_or(now + HEARTBEAT_INTERVAL)
    }

    /// Returns the node if it acknowledged batches that it had not acknowledged before.
    pub fn record_acknowledgement(
        &mut self,
        request_id: u64,
        incarnation: u64,
        synced_until: u64,
        now: Instant,
    ) -> Option<NodeId> {
        let saved_count = self.saved_prefix.batch_count;
        let replica = self.find_replica(request_id)?;
        if replica.is_slow(now) {
            replica.demoted_until = now + DEMOTION_DURATION;
        }
        // A new incarnation becomes authoritative through the next request, so that one is due at once.
        let is_authoritative = replica.incarnation.replace(incarnation) == Some(incarnation);
        replica.next_request_at = if is_authoritative {
            now + HEARTBEAT_INTERVAL
        } else {
            now
        };
        replica.in_flight = None;
        replica.has_last_request_failed = false;
        replica
            .failures
            .take_if(|series| now >= series.last_at + DEMOTION_DURATION);
        let previous_until = std::mem::replace(&mut replica.synced_until, synced_until);
        (synced_until > previous_until.max(saved_count)).then_some(replica.destination.node)
    }

    pub fn record_failure(&mut self, request_id: u64, error: &RpcError, now: Instant) {
        let Some(replica) = self.find_replica(request_id) else {
            return;
        };
        let sent_at = replica.in_flight.take().map_or(now, |request| request.sent_at);
        let failing_since = replica.failures.as_ref().map_or(sent_at, |series| series.first_at);
        replica.failures = Some(FailureSeries {
            first_at: failing_since,
            last_at: now,
            cause: error.to_string(),
            is_refusal: matches!(error, RpcError::Failed(_)),
        });
        replica.has_last_request_failed = true;
        replica.next_request_at = now + RetryPolicy::URGENT.get_delay(now - failing_since);
        replica.demoted_until = now + DEMOTION_DURATION;
    }

    pub fn list_failures(&self) -> impl Iterator<Item = (&Destination, &FailureSeries)> {
        self.replicas
            .iter()
            .filter_map(|replica| Some((&replica.destination, replica.failures.as_ref()?)))
    }

    /// Returns whether a node is slow or has failed recently, as it is before it or its zone counts as failing.
    pub fn has_suspect_node(&self, now: Instant) -> bool {
        self.replicas
            .iter()
            .any(|replica| replica.is_slow(now) || replica.failures.is_some())
    }

    /// Returns the nodes that should leave the eligible set. Until they do, a second slow node has no hedge.
    pub fn list_failing_nodes(&self, now: Instant) -> Vec<NodeId> {
        let is_silent = |replica: &Replica| {
            replica
                .in_flight
                .as_ref()
                .is_some_and(|request| now >= request.sent_at + SILENCE_THRESHOLD)
        };
        // If most nodes are silent, the likely cause is this tap's own load or network.
        let is_tap_healthy =
            2 * self.replicas.iter().filter(|replica| is_silent(replica)).count() <= self.replicas.len();
        let is_failing = |replica: &&Replica| {
            (is_tap_healthy && is_silent(replica))
                || replica
                    .failures
                    .as_ref()
                    .is_some_and(|series| series.last_at >= series.first_at + FAILURE_THRESHOLD)
        };
        self.replicas
            .iter()
            .filter(is_failing)
            .map(|replica| replica.destination.node)
            .collect()
    }

    fn find_replica(&mut self, request_id: u64) -> Option<&mut Replica> {
        let mut replicas = self.replicas.iter_mut();
        replicas.find(|replica| {
            replica
                .in_flight
                .as_ref()
                .is_some_and(|request| request.request_id == request_id)
        })
    }
}

#[cfg(test)]
mod tests;
