//! Tells how long the unsaved input of a spool has been waiting.
//!
//! A *delivery* is the groups of frames that the writer passes to the readers at once.

use super::spool_position::SpoolOffset;
use std::collections::VecDeque;

/// A standby saves nothing, and a cluster can be unreachable for days.
const MAX_DELIVERY_COUNT: usize = 1024;
/// With the write itself, a power loss loses the input of at most 1 s.
pub(super) const MAX_DEFERRAL_MS: u64 = 970;

#[derive(Default)]
pub(super) struct UnsavedDeliveries {
    /// The end of each, and a monotonic time before the arrival of its input. Oldest first.
    deliveries: VecDeque<(SpoolOffset, u64)>,
    /// The saved positions have all state that later input depends on, so a spool that loses its saved input can
    /// continue like a new one.
    pub is_state_saved: bool,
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

    pub fn get_last_end(&self) -> Option<SpoolOffset> {
        self.deliveries.back().map(|&(end, _)| end)
    }

    /// Returns the monotonic time at which deferred groups must be written, unless more input is saved by then.
    pub fn find_write_deadline_ms(&self) -> u64 {
        match self.is_state_saved {
            true => (self.deliveries.front()).map_or(u64::MAX, |(_, arrival_ms)| arrival_ms + MAX_DEFERRAL_MS),
            false => 0,
        }
    }

    /// Returns a time before the arrival of all unsaved input after `offset`, if there is any.
    pub fn find_arrival_ms(&self, offset: SpoolOffset) -> Option<u64> {
        let index = self.deliveries.partition_point(|(end, _)| *end <= offset);
        self.deliveries.get(index).map(|&(_, arrival_ms)| arrival_ms)
    }
}
