//! The coordinator's periodic computation without a cluster, for the example `measure_leader`.

use super::inventories::Inventories;
use super::reads::{PlanContext, ReadPlanner};
use crate::EngineConfig;
use crate::protocol::NodeReport;
use splitpath_record::NodeId;
use splitpath_state::ClusterState;
use splitpath_state::processing::StreamRead;
use splitpath_storage::Inventory;
use std::collections::BTreeMap;
use tokio::time::Instant;

/// Takes a report with each of `logs`, and returns the reads of a step with all saved batches.
pub fn plan_reads(state: &ClusterState, logs: &BTreeMap<NodeId, Inventory>) -> Vec<StreamRead> {
    let mut inventories = Inventories::default();
    inventories.apply_state(state);
    for (&node, log) in logs {
        inventories.insert_report(
            state,
            node,
            NodeReport {
                inventory: log.clone(),
                ..NodeReport::default()
            },
        );
    }
    let config = &EngineConfig::default();
    let batch_counts = inventories.get_saved_input(state).batch_counts.into_iter();
    let inputs = batch_counts.map(|(stream, batch_count)| (stream, (0..batch_count).into(), config.chunk_bytes));
    let context = PlanContext {
        state,
        config,
        inventories: &inventories,
        now: Instant::now(),
    };
    ReadPlanner::default().create_reads(&context, 0, inputs.collect())
}
