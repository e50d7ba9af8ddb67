//! Remembers the nodes that are up, but have not sent their inventory in time. They probably still have their copies.

use super::deficits::StoredData;
use super::inventories::{NodeInventories, NodeInventory};
use splitpath_record::NodeId;
use splitpath_state::{ClusterState, Member, MembershipState};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// After a node has sent no inventory for this long, its copies count as missing.
const SLOW_NODE_TIMEOUT: Duration = Duration::from_secs(30);

/// For each node, when it first missed an inventory, and the last one that it sent to this leader.
#[derive(Default)]
pub(super) struct SlowNodes(BTreeMap<NodeId, (Instant, Option<NodeInventory>)>);

impl SlowNodes {
    /// Records a round that yielded `current`, after one that yielded `previous`.
    pub fn record_round(
        &mut self,
        membership: &MembershipState,
        mut previous: NodeInventories,
        current: &NodeInventories,
    ) {
        let missing_nodes = membership
            .select_nodes(Member::serves_data)
            .filter(|node| !current.contains_key(node));
        let create_entry = |node| {
            let known = self.0.remove(&node);
            (node, known.unwrap_or_else(|| (Instant::now(), previous.remove(&node))))
        };
        self.0 = missing_nodes.map(create_entry).collect();
    }

    /// Whether a node that has been slow for less than [`SLOW_NODE_TIMEOUT`] may have a copy of `data`.
    pub fn may_hold_data(&self, state: &ClusterState, data: &StoredData) -> bool {
        let now = Instant::now();
        let mut recent_nodes = self.0.iter().filter(|(_, (since, _))| now < *since + SLOW_NODE_TIMEOUT);
        recent_nodes.any(|(node, (_, inventory))| match (inventory, data) {
            (None, _) => true,
            (Some(inventory), StoredData::Batches { stream, .. }) => {
                let is_eligible = state
                    .streams
                    .streams
                    .get(stream)
                    .is_some_and(|stream| stream.eligible.contains(node));
                is_eligible || inventory.log.streams.contains_key(stream)
            }
            (Some(inventory), StoredData::Blob(blob)) => {
                blob.holders.contains(node) || inventory.additional_blobs.contains(&blob.digest)
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::StreamId;
    use splitpath_state::MemberStatus;

    #[tokio::test(start_paused = true)]
    async fn slow_node_delays_only_the_repair_of_its_own_data_until_the_timeout() {
        let mut state = ClusterState {
            membership: MembershipState::from_zone_letters("aaa"),
            ..ClusterState::default()
        };
        state.membership.members.get_mut(&2).unwrap().status = MemberStatus::Down;
        let create_stream = |node: NodeId| StreamId {
            tap: node as u16,
            epoch: 0,
        };
        let create_inventory = |node| {
            let mut inventory = NodeInventory::default();
            inventory.log.streams.insert(create_stream(node), Default::default());
            (node, inventory)
        };
        let list_delays = |slow_nodes: &SlowNodes| {
            [0, 1, 2].map(|node| {
                let data = StoredData::Batches {
                    stream: create_stream(node),
                    sequences: (0..1).into(),
                };
                slow_nodes.may_hold_data(&state, &data)
            })
        };
        let current = NodeInventories::from([create_inventory(0)]);
        let mut slow_nodes = SlowNodes::default();
        slow_nodes.record_round(&state.membership, (0..3).map(create_inventory).collect(), &current);
        assert_eq!(list_delays(&slow_nodes), [false, true, false]);

        tokio::time::advance(SLOW_NODE_TIMEOUT).await;
        slow_nodes.record_round(&state.membership, current.clone(), &current);
        assert_eq!(list_delays(&slow_nodes), [false; 3]);
    }
}
