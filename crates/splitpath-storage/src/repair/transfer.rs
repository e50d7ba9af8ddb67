//! Assigns missing copies to nodes, which then fetch them at a limited rate.

use super::deficits::{Deficit, StoredData};
use crate::Storage;
use crate::budget::WritePriority;
use crate::storage::pace_transfer;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_record::NodeId;
use splitpath_runtime::{Request, define_rpc};
use splitpath_state::streams::COPY_COUNT;
use splitpath_state::{ClusterState, MembershipState};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tokio::time::Instant;

/// A node starts no further copy after this time, so that the next round can put urgent data first.
const ROUND_DURATION: Duration = Duration::from_secs(5);
const MAX_ITEM_COUNT: usize = 256;

/// Makes `node` copy as much of `items` from `source` as one round allows.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RepairCopies {
    pub node: NodeId,
    pub source: NodeId,
    /// With an older control state, the node would delete the copied blobs as unused.
    state_version: u64,
    items: Vec<StoredData>,
}

define_rpc!(RepairCopies => (), method = 231, lane = Control, access = Node);

/// Decides on which nodes another copy helps. It scans the members once, so that no decision has to.
struct DestinationRule<'a> {
    membership: &'a MembershipState,
    has_two_zones: bool,
    /// The zones that have space for a copy.
    available_zones: BTreeSet<&'a str>,
}

impl<'a> DestinationRule<'a> {
    fn new(membership: &'a MembershipState, destinations: &[NodeId]) -> Self {
        Self {
            membership,
            has_two_zones: membership.has_two_zones(),
            available_zones: destinations
                .iter()
                .filter_map(|&node| membership.get_zone(node))
                .collect(),
        }
    }

    /// Returns the predicate of the destinations for data on `holders`.
    fn create_filter(&self, holders: &[NodeId]) -> impl Fn(&NodeId) -> bool {
        let members = holders.iter().filter_map(|node| self.membership.members.get(node));
        let zones = Vec::from_iter(
            members
                .filter(|member| member.is_active())
                .map(|member| &*member.profile.zone),
        );
        let excluded_zone = zones.first().copied().filter(|zone| {
            self.has_two_zones && (zones.len() >= COPY_COUNT || self.available_zones.iter().any(|other| other != zone))
        });
        move |node| {
            !holders.contains(node) && excluded_zone.is_none_or(|zone| self.membership.get_zone(*node) != Some(zone))
        }
    }
}

/// Plans one round, in which a node sends to at most one node and receives from at most one.
/// `deficits` and `destinations` are in order of preference.
pub(super) fn plan_transfers<'a>(
    deficits: impl Iterator<Item = &'a Deficit>,
    destinations: &[NodeId],
    state: &ClusterState,
) -> Vec<RepairCopies> {
    let rule = DestinationRule::new(&state.membership, destinations);
    let mut idle_destinations = VecDeque::from_iter(destinations.iter().copied());
    let mut transfers_by_source = BTreeMap::<NodeId, RepairCopies>::new();
    for Deficit { data, holders, .. } in deficits {
        let is_destination = rule.create_filter(holders);
        let has_suitable_transfer = |source: &&NodeId| {
            transfers_by_source
                .get(source)
                .is_some_and(|transfer| is_destination(&transfer.node))
        };
        if let Some(source) = holders.iter().find(has_suitable_transfer) {
            transfers_by_source
                .entry(*source)
                .and_modify(|RepairCopies { items, .. }| {
                    items.extend((items.len() < MAX_ITEM_COUNT).then(|| data.clone()));
                });
        } else if let Some(&source) = holders.iter().find(|source| !transfers_by_source.contains_key(source))
            && let Some(index) = idle_destinations.iter().position(&is_destination)
            && let Some(node) = idle_destinations.remove(index)
        {
            let transfer = RepairCopies {
                node,
                source,
                state_version: state.version,
                items: vec![data.clone()],
            };
            transfers_by_source.insert(source, transfer);
        }
    }
    transfers_by_source.into_values().collect()
}

impl Storage {
    /// A failed item does not stop the others. Its error is returned at the end.
    pub(super) async fn serve_repair(self, request: Request<RepairCopies>) -> Result<()> {
        let RepairCopies {
            node,
            source,
            state_version,
            items,
        } = request.header;
        self.check_identity(node)?;
        self.wait_for_state(|state| state.version >= state_version).await?;
        let deadline = Instant::now() + ROUND_DURATION;
        let mut result = Ok(());
        for item in items.iter().take_while(|_| self.may_continue_repair(deadline)) {
            result = result.and(self.copy_item(source, item, deadline).await);
        }
        result
    }

    fn may_continue_repair(&self, deadline: Instant) -> bool {
        Instant::now() < deadline
            && !self
                .repair_pause
                .lock()
                .is_active(&self.control.get_state(), Instant::now())
    }

    async fn copy_item(&self, source: NodeId, item: &StoredData, deadline: Instant) -> Result<()> {
        match item {
            StoredData::Batches { stream, sequences } => {
                while self.may_continue_repair(deadline)
                    && let Some(size_bytes) = self
                        .copy_next_batches(source, *stream, sequences, WritePriority::Ordinary)
                        .await?
                {
                    self.count_repaired_bytes(size_bytes).await;
                }
            }
            StoredData::Blob(blob) => {
                let content = self.read_copy(source, blob.digest).await?;
                self.write_local_blob(blob.digest, content, WritePriority::Ordinary)
                    .await?;
                self.count_repaired_bytes(blob.length).await;
            }
        }
        Ok(())
    }

    async fn count_repaired_bytes(&self, size_bytes: u64) {
        self.counters.lock().repaired_bytes += size_bytes;
        pace_transfer(size_bytes, self.config.repair_bytes_per_second).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::StreamId;

    fn select_destinations(state: &ClusterState, holders: &[NodeId], candidates: &[NodeId]) -> Vec<NodeId> {
        let rule = DestinationRule::new(&state.membership, candidates);
        candidates.iter().copied().filter(rule.create_filter(holders)).collect()
    }

    #[test]
    fn second_copy_goes_to_another_zone_unless_that_has_no_space() {
        let state = ClusterState {
            membership: MembershipState::from_zone_letters("aaabb"),
            ..ClusterState::default()
        };
        assert_eq!(select_destinations(&state, &[0], &[1, 2, 3, 4]), [3, 4]);
        assert_eq!(select_destinations(&state, &[0, 1], &[2, 4]), [4]);
        assert_eq!(select_destinations(&state, &[0], &[0, 2]), [2]);
        assert!(select_destinations(&state, &[0, 1], &[2]).is_empty());
    }

    #[test]
    fn each_node_sends_once_and_receives_once_and_only_what_it_lacks() {
        let create_deficit = |(tap, holders): (u16, &[NodeId])| Deficit {
            data: StoredData::Batches {
                stream: StreamId { tap, epoch: 0 },
                sequences: (0..1).into(),
            },
            holders: holders.into(),
            is_urgent: true,
        };
        let deficits = [(0, &[][..]), (1, &[1]), (2, &[1]), (3, &[1, 2]), (4, &[3]), (5, &[4])].map(create_deficit);
        let transfers = plan_transfers(deficits.iter(), &[1, 2, 3], &ClusterState::default());
        let routes: Vec<_> = transfers
            .iter()
            .map(|transfer| (transfer.source, transfer.node, transfer.items.len()))
            .collect();
        assert_eq!(routes, [(1, 2, 2), (2, 3, 1), (3, 1, 1)]);
    }
}
