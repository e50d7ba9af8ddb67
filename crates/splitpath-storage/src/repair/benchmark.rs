//! The computation of a repair round without a cluster, for the example `measure_leader`.

use super::deficits::{SavedData, find_deficits};
use super::inventories::{NodeInventories, NodeInventory};
use super::transfer::plan_transfers;
use crate::Inventory;
use splitpath_record::NodeId;
use splitpath_state::ClusterState;
use std::collections::BTreeMap;

/// Returns a function that plans one round from the `logs` of the nodes, and returns the number of transfers.
pub fn prepare_repair_round(state: &ClusterState, logs: BTreeMap<NodeId, Inventory>) -> impl Fn() -> usize {
    let destinations = Vec::from_iter(logs.keys().copied());
    let create_inventory = |(node, log)| {
        (
            node,
            NodeInventory {
                log,
                ..NodeInventory::default()
            },
        )
    };
    let inventories: NodeInventories = logs.into_iter().map(create_inventory).collect();
    move || {
        let deficits = find_deficits(
            state,
            &Default::default(),
            &SavedData::new(state, Default::default(), &inventories),
            &inventories,
        );
        plan_transfers(deficits.iter(), &destinations, state).len()
    }
}
