//! The links: their shares of the traffic, their clocks and their failures.
//!
//! Connections are numbered in rounds of `slot_count`. Each link owns a range of slots in proportion to its traffic. In
//! a round of split connections, the server halves are rotated by a random number of slots. A tap can invert that
//! rotation, so it finds its server halves without generating the other taps' connections.

use crate::TraceSettings;
use crate::random::Random;
use std::ops::Range;

/// The relative traffic of consecutive links. No link has more than half of the total, even with two links.
const LINK_WEIGHTS: [u64; 8] = [4, 4, 2, 6, 3, 1, 8, 2];

pub(crate) struct Topology {
    pub tap_names: Vec<String>,
    pub slots_by_link: Vec<Range<u64>>,
    pub link_by_slot: Vec<usize>,
    /// How far each tap's clock is ahead. The first tap's is exact.
    pub clock_offsets_ms: Vec<u64>,
    /// While the last link is down, the first tap sees its traffic.
    pub failure_period_ms: Range<u64>,
    max_weight: u64,
}

impl Topology {
    pub fn new(settings: &TraceSettings) -> Self {
        let tap_count = settings.tap_count;
        let digit_count = tap_count.to_string().len().max(2);
        let mut slots_by_link = Vec::new();
        let mut link_by_slot = Vec::new();
        for (link, &weight) in LINK_WEIGHTS.iter().cycle().take(tap_count).enumerate() {
            slots_by_link.push(link_by_slot.len() as u64..link_by_slot.len() as u64 + weight);
            link_by_slot.extend(std::iter::repeat_n(link, weight as usize));
        }
        let get_clock_offset_ms = |tap: u64| settings.clock_skew_ms * tap / (tap_count as u64 - 1).max(1);
        Self {
            tap_names: (1..=tap_count)
                .map(|number| format!("link{number:0digit_count$}"))
                .collect(),
            slots_by_link,
            link_by_slot,
            clock_offsets_ms: (0..tap_count as u64).map(get_clock_offset_ms).collect(),
            failure_period_ms: settings.link_failure_period_ms.clone().unwrap_or_default(),
            max_weight: LINK_WEIGHTS.into_iter().take(tap_count).fold(0, u64::max),
        }
    }

    #[inline]
    pub fn slot_count(&self) -> u64 {
        self.link_by_slot.len() as u64
    }

    #[inline]
    pub fn failing_link(&self) -> usize {
        self.tap_names.len() - 1
    }

    /// Returns a rotation that moves every slot to another link. Needs at least two links.
    #[inline]
    pub fn draw_rotation(&self, mut random: Random) -> u64 {
        self.max_weight + random.draw_below(self.slot_count() - 2 * self.max_weight + 1)
    }

    #[inline]
    pub fn rotate_slot(&self, slot: u64, rotation: u64) -> u64 {
        (slot + rotation)
            .checked_sub(self.slot_count())
            .unwrap_or(slot + rotation)
    }

    /// Returns the tap that sees the traffic routed to `link` at `time_ms`.
    #[inline]
    pub fn find_tap(&self, link: usize, time_ms: u64) -> usize {
        if self.failure_period_ms.contains(&time_ms) && link == self.failing_link() {
            0
        } else {
            link
        }
    }
}
