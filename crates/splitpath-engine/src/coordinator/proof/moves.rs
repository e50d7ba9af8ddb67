//! Hands the evidence of moved records from the proof of their source to that of their destination.

use super::link::{TrackedLink, get_conditions};
use super::reader::load_history;
use super::tracker::ProofTracker;
use crate::services::Services;
use anyhow::Result;
use splitpath_record::TapId;
use splitpath_state::ClusterState;
use splitpath_state::processing::Withdrawal;

/// Returns the entries of the first move between two links from `first_index` on: one, two for a swap, or none.
pub(super) fn list_next_move(state: &ClusterState, first_index: u64) -> Vec<&Withdrawal> {
    let moves = (state.processing.withdrawals.entries.iter())
        .filter(|entry| entry.index >= first_index && entry.destination.is_some() && entry.leaves_tap());
    let id = moves.clone().next().map(|entry| entry.request.id);
    moves.take_while(|entry| Some(entry.request.id) == id).collect()
}

impl ProofTracker {
    fn get_link_mut(&mut self, tap: TapId) -> &mut TrackedLink {
        self.links.entry(tap).or_default()
    }

    /// Applies a result of [`list_next_move`]. Both links must have been read up to it.
    pub async fn transfer_evidence(
        &mut self,
        services: &Services,
        state: &ClusterState,
        entries: &[&Withdrawal],
    ) -> Result<()> {
        let request = &entries[0].request;
        let taps = [request.tap, entries[0].destination.unwrap_or_default().tap];
        let [source_ms, destination_ms] =
            taps.map(|tap| self.get_link_mut(tap).current.proof.list_moved_times(&request.time_ms));
        let export_time_ms = source_ms.union(&destination_ms);
        for tap in taps {
            load_history(services, state, (tap, self.get_link_mut(tap)), &export_time_ms).await?;
        }
        let settings = services.archive.load_links(state).await?;
        let mut exports = Vec::new();
        for &entry in entries {
            let tap = entry.request.tap;
            let exporters = settings
                .exporters
                .get(&state.streams.taps[&tap].name)
                .cloned()
                .unwrap_or_default();
            let link = self.get_link_mut(tap);
            let conditions = get_conditions(state, tap, &exporters);
            exports.push(link.current.proof.export_evidence(
                request.time_ms.clone(),
                (&link.history, &export_time_ms),
                conditions,
            ));
            link.record_move(entry, true);
        }
        let last_entry = entries[entries.len() - 1];
        for (moved, tap) in exports.into_iter().zip([taps[1], taps[0]]) {
            self.get_link_mut(tap).import_evidence(last_entry, moved);
        }
        self.move_count = last_entry.index + 1;
        Ok(())
    }
}
