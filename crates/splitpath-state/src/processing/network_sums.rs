//! Keeps the sums of all networks of the published hours that list only the largest. A correction adds its difference to
//! those sums and lists the largest again, so its version equals that of processing everything again.

use super::loss::LostData;
use super::state::ProcessingState;
use super::track::get_closed_until_ms;
use splitpath_record::JoinSettings;
use std::sync::Arc;

/// Bounds the Raft state. Beyond it, the oldest hours lose their sums.
const MAX_BLOB_COUNT: usize = 4096;

impl ProcessingState {
    /// Keeps the sums from which the live track is publishing `hours_ms`.
    pub(super) fn keep_network_sums(&mut self, hours_ms: &[u64]) {
        for &hour_start_ms in hours_ms {
            let closed = self
                .live
                .closed_hours
                .iter()
                .find(|hours| hours.until_ms > hour_start_ms);
            let sums = closed.map(|hours| hours.sums.clone()).unwrap_or_default();
            Arc::make_mut(&mut self.network_sums).insert(hour_start_ms, sums);
        }
    }

    /// The sums expire with the log on the nodes' disks.
    pub(super) fn drop_old_network_sums(&mut self, settings: &JoinSettings) {
        if self.network_sums.is_empty() {
            return;
        }
        let first_hour_ms = get_closed_until_ms(self.get_local_floor().0, settings);
        let mut blob_count = 0;
        let last_dropped = self.network_sums.iter().rfind(|&(&hour_start_ms, sums)| {
            blob_count += sums.len();
            hour_start_ms < first_hour_ms || blob_count > MAX_BLOB_COUNT
        });
        if let Some((&last_dropped_ms, _)) = last_dropped {
            Arc::make_mut(&mut self.network_sums).retain(|&hour_start_ms, _| hour_start_ms > last_dropped_ms);
        }
    }

    pub(super) fn drop_lost_network_sums(&mut self, lost: &LostData) {
        Arc::make_mut(&mut self.network_sums).retain(|_, sums| !lost.contains_any(sums.iter()));
    }
}
