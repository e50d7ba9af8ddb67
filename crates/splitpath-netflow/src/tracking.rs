//! Learns how many of an exporter's halves the interim table must track.
//!
//! A look-up costs more than all other decoding of a record, and changes only what an exporter repeats. Once its interim
//! records have shown what it repeats, only the records that can be affected are looked up, and a sample of the others.
//! See journal/design/half-tracking.md.

use crate::ambiguity::extend_range;
use crate::continuation::MAX_ACTIVE_TIMEOUT_MS;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The score from which tracking is partial.
const MIN_PARTIAL_SCORE: u16 = 1024;
/// Port reuse after a lost FIN also looks like a repeated SYN, so a rare one only lowers the score.
const REPEATED_SYN_PENALTY: u16 = 64;
const MAX_SCORE: u16 = MIN_PARTIAL_SCORE + 3 * REPEATED_SYN_PENALTY;
/// Half of the usual active timeout.
const MAX_OMITTED_DURATION_MS: u64 = 30_000;

/// The short records that were not tracked before the exporter had shown what it repeats.
#[derive(Clone, Default, Serialize, Deserialize)]
struct OmittedRecords {
    export_ms: Option<Range<u64>>,
    duration_limit_ms: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct HalfTracking {
    /// Rises with each TCP record that continues a half, unless it has both a new start and SYN.
    score: u16,
    /// Partial tracking has missed repeated SYNs once, and is not tried again.
    has_failed: bool,
    /// The shortest record that has left an entry. A record that repeats its start is at least as long.
    pub min_open_duration_ms: Option<u64>,
    #[serde(with = "splitpath_record::since_v5")]
    max_open_duration_ms: u64,
    /// The export time of the latest record that has continued a half with a new start, or 0.
    #[serde(with = "splitpath_record::since_v5")]
    pub last_new_start_ms: u64,
    #[serde(with = "splitpath_record::since_v5")]
    omitted: OmittedRecords,
}

impl HalfTracking {
    /// Takes the duration of a record that another one may continue.
    #[inline]
    pub fn add_open_duration(&mut self, duration_ms: u64) {
        self.min_open_duration_ms = Some(duration_ms.min(self.min_open_duration_ms.unwrap_or(u64::MAX)));
        self.max_open_duration_ms = self.max_open_duration_ms.max(duration_ms);
    }

    /// Notes that the records of `export_ms` are tracked only from the returned duration on. That is half of the longest
    /// open record's, so it includes those that an active timeout has cut.
    pub fn omit_short_records(&mut self, export_ms: u64) -> u64 {
        let limit_ms = (self.max_open_duration_ms / 2).min(MAX_OMITTED_DURATION_MS);
        extend_range(&mut self.omitted.export_ms, export_ms..export_ms);
        self.omitted.duration_limit_ms = self.omitted.duration_limit_ms.max(limit_ms);
        limit_ms
    }

    /// A record of `export_ms` has repeated the start of one that lasted `duration_ms`. If such records were recently
    /// omitted, returns the first export time of those, once.
    #[inline]
    pub fn take_omission_start_ms(&mut self, duration_ms: u64, export_ms: u64) -> Option<u64> {
        let omitted_ms = (self.omitted.export_ms).take_if(|_| duration_ms < self.omitted.duration_limit_ms)?;
        (export_ms <= omitted_ms.end + MAX_ACTIVE_TIMEOUT_MS).then_some(omitted_ms.start)
    }

    #[inline]
    pub fn is_partial(&self) -> bool {
        self.score >= MIN_PARTIAL_SCORE && !self.has_failed
    }

    /// Returns whether tracking has just become partial.
    #[inline]
    pub fn count_regular_continuation(&mut self) -> bool {
        let was_partial = self.is_partial();
        self.score = match self.score + 1 {
            MIN_PARTIAL_SCORE => MAX_SCORE,
            score => score.min(MAX_SCORE),
        };
        self.is_partial() && !was_partial
    }

    /// Returns whether partial tracking has just ended.
    pub fn count_repeated_syn(&mut self) -> bool {
        let was_partial = self.is_partial();
        self.score = self.score.saturating_sub(REPEATED_SYN_PENALTY);
        let has_ended = was_partial && !self.is_partial();
        self.has_failed |= has_ended;
        has_ended
    }
}

/// Learns whether an exporter's interim records repeat the SYN flag of their connection.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct SynRepetition {
    score: i8,
}

impl SynRepetition {
    /// An exporter that repeats flags has no SYN to repeat for a connection that it has sampled, or that was idle.
    const SYN_WEIGHT: i8 = 16;

    /// Takes a TCP record that continues an earlier one.
    #[inline]
    pub fn add_continuation(&mut self, has_syn: bool) {
        let step = if has_syn { Self::SYN_WEIGHT } else { -1 };
        self.score = (self.score + step).clamp(-2 * Self::SYN_WEIGHT, 4 * Self::SYN_WEIGHT);
    }

    #[inline]
    pub fn is_repeated(self) -> bool {
        self.score > 0
    }
}
