//! How far the uploads have come. No I/O.

use serde::{Deserialize, Serialize};
use splitpath_record::StreamId;
use splitpath_record::time::format_time;
use splitpath_state::ClusterState;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectStoreStatus {
    pub retention_ms: u64,
    /// The store has the log before this event time, except its gaps. 0 before the first upload.
    pub uploaded_until_ms: u64,
    /// The saved batches that are not uploaded yet.
    pub backlog_batch_count: u64,
    /// The retained event times whose log was deleted before its upload.
    pub gaps_ms: Vec<Range<u64>>,
    /// The number of alarms of the store, on all nodes.
    pub error_count: usize,
}

impl ObjectStoreStatus {
    /// Returns `None` without a store. `batch_counts` has the saved batches, and `alarms` those of all nodes.
    pub(crate) fn new(state: &ClusterState, batch_counts: &BTreeMap<StreamId, u64>, alarms: &[String]) -> Option<Self> {
        let retention_ms = state.object_store.retention_ms?;
        let live = &state.processing.live;
        let positions = (live.list_restart_checkpoints()).map(|(time_ms, checkpoint)| (time_ms, &checkpoint.position));
        let uploaded = (positions.chain([(live.planned_until_ms, &live.position)])).rfind(|(_, position)| {
            state.has_stored_batches(|stream| position.get(&stream).map_or(0, |read| read.batch_count))
        });
        let count_backlog =
            |(&stream, &batch_count)| state.get_unstored_sequences(stream).take_before(batch_count).len();
        Some(Self {
            retention_ms,
            // An evicted checkpoint has no position, and a later one can have read batches of later times.
            uploaded_until_ms: (uploaded.map_or(0, |(time_ms, _)| time_ms)).max(state.processing.local_floor_ms),
            backlog_batch_count: batch_counts.iter().map(count_backlog).sum(),
            gaps_ms: live.list_gaps().collect(),
            error_count: alarms
                .iter()
                .filter(|alarm| alarm.contains(splitpath_objects::ALARM_PREFIX))
                .count(),
        })
    }
}

impl fmt::Display for ObjectStoreStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.uploaded_until_ms {
            0 => write!(formatter, "no log uploaded yet"),
            time_ms => write!(formatter, "log uploaded until {}", format_time(time_ms)),
        }?;
        write!(
            formatter,
            ", backlog of {} batches, {} errors",
            self.backlog_batch_count, self.error_count
        )?;
        self.gaps_ms.iter().try_for_each(|gap_ms| {
            let [from, to] = [gap_ms.start, gap_ms.end].map(format_time);
            write!(formatter, "; {from} to {to} was never uploaded, and is past retention")
        })
    }
}
