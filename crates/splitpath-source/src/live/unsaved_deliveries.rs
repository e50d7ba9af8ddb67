//! Tells how long the unsaved input of a spool has been waiting.
//!
//! A *delivery* is the groups of frames that the writer passes to the readers at once.

use super::spool_position::SpoolOffset;
use std::collections::VecDeque;

/// A standby saves nothing, and a cluster can be unreachable for days.
const MAX_DELIVERY_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct UnsavedDeliveries {
    /// The end of each, and a monotonic time before the arrival of its input. Oldest first.
    deliveries: VecDeque<(SpoolOffset, u64)>,
}

impl UnsavedDeliveries {
    pub fn add_delivery(&mut self, end: SpoolOffset, arrival_ms: u64) {
        let is_full = self.deliveries.len() == MAX_DELIVERY_COUNT;
        let merged = self.deliveries.pop_back_if(|_| is_full);
        (self.deliveries).push_back((end, merged.map_or(arrival_ms, |(_, earlier_ms)| earlier_ms)));
    }

    pub fn remove_saved(&mut self, saved_end: SpoolOffset) {
        while self.deliveries.pop_front_if(|(end, _)| *end <= saved_end).is_some() {}
    }

    /// Returns a time before the arrival of all unsaved input after `offset`, if there is any.
    pub fn find_arrival_ms(&self, offset: SpoolOffset) -> Option<u64> {
        let index = self.deliveries.partition_point(|(end, _)| *end <= offset);
        self.deliveries.get(index).map(|&(_, arrival_ms)| arrival_ms)
    }
}
