//! Decides when a link group waits for the links that are behind it, so that a backlog is decoded once.
//!
//! A link can join the group only at the group's offset. A group that ran ahead would leave it to decode the whole backlog.

use super::spool_position::SpoolOffset;
use std::collections::BTreeMap;

/// A link that has not read for this long is waiting for the cluster, so the group does not wait for it.
pub(super) const ACTIVITY_TIMEOUT_MS: u64 = 1000;
/// The group decodes at least this often, well before a standby replaces a tap that saves nothing.
const MAX_WAIT_MS: u64 = 5000;

#[derive(Default)]
pub(super) struct CatchUpTracker {
    /// For each link that has read with its own cursor: its offset, and the monotonic time until which it is active.
    readers: BTreeMap<Option<String>, (SpoolOffset, u64)>,
    /// The number of the tap's links.
    pub link_count: usize,
    first_read_ms: Option<u64>,
    waiting_since_ms: Option<u64>,
}

impl CatchUpTracker {
    /// Records that `link` is at `offset` with its own cursor. Unless `is_reading`, its read has just ended.
    pub fn record_read(&mut self, link: Option<&str>, offset: SpoolOffset, is_reading: bool, now_ms: u64) {
        let active_until_ms = if is_reading {
            u64::MAX
        } else {
            now_ms + ACTIVITY_TIMEOUT_MS
        };
        self.readers.insert(link.map(str::to_owned), (offset, active_until_ms));
        self.first_read_ms.get_or_insert(now_ms);
    }

    /// Records that `link` has joined the group.
    pub fn record_join(&mut self, link: Option<&str>) {
        self.readers
            .insert(link.map(str::to_owned), (SpoolOffset::default(), 0));
    }

    /// Returns whether a group at `offset`, which has a backlog, must not decode now.
    pub fn must_wait(&mut self, offset: SpoolOffset, has_busy_members: bool, now_ms: u64) -> bool {
        let is_starting = self.readers.len() < self.link_count
            && self.first_read_ms.is_some_and(|time_ms| now_ms < time_ms + MAX_WAIT_MS);
        let is_behind = |&(own_offset, until_ms): &(SpoolOffset, u64)| own_offset < offset && now_ms < until_ms;
        let since_ms = self.waiting_since_ms.take().unwrap_or(now_ms);
        let must_wait = (has_busy_members || is_starting || self.readers.values().any(is_behind))
            && now_ms < since_ms + MAX_WAIT_MS;
        self.waiting_since_ms = must_wait.then_some(since_ms);
        must_wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn group_waits_only_for_active_links_behind_it_and_for_a_limited_time() {
        let to_offset = |offset| SpoolOffset {
            offset,
            ..<_>::default()
        };
        let mut tracker = CatchUpTracker {
            link_count: 2,
            ..<_>::default()
        };
        tracker.record_read(None, to_offset(10), false, 0);
        tracker.record_join(None);
        assert!(tracker.must_wait(to_offset(10), false, 0), "a link has not read yet");
        tracker.record_read(Some("b"), to_offset(20), true, 100);
        assert!(!tracker.must_wait(to_offset(10), false, 100), "the link is ahead");
        assert!(tracker.must_wait(to_offset(30), false, 200));
        assert!(!tracker.must_wait(to_offset(30), false, 200 + MAX_WAIT_MS));
        tracker.record_read(Some("b"), to_offset(25), false, 6000);
        assert!(tracker.must_wait(to_offset(30), false, 6000));
        assert!(!tracker.must_wait(to_offset(30), false, 6000 + ACTIVITY_TIMEOUT_MS));
        assert!(tracker.must_wait(to_offset(30), true, 8000));
    }
}
