//! Lets a running total that is piped in again restore its withdrawn increase.
//!
//! The interim table has already counted such a total, so it would give a record without bytes. A delta that repeats
//! its flow's start would get another start than before, and so equal no saved record.

use crate::Collector;
use crate::half_map::HalfKey;
use serde::{Deserialize, Serialize};
use splitpath_record::Record;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_128;

/// A row that ends this much before the latest one is repeated, or is that of a flow with a long idle timeout.
pub const MAX_ROW_OVERLAP_MS: u64 = 5 * 60_000;
/// The first message of an overlap has records that have ended up to this long before its export.
const MAX_EXPORT_DELAY_MS: u64 = 60_000;
/// They take 64 MiB.
const MAX_INCREASE_COUNT: usize = 1 << 20;

/// Returns whether a part of a range of event times may be withdrawn.
pub type WithdrawalCheck = Arc<dyn Fn(Range<u64>) -> bool + Send + Sync>;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct CountedIncrease {
    total_digest: u128,
    /// The latest end of this total and the earlier ones.
    latest_end_ms: u64,
    start_ms: u64,
    byte_count: u64,
    packet_count: u64,
    tcp_flags: u8,
    is_estimate: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RecentIncreases {
    /// In input order.
    increases: VecDeque<CountedIncrease>,
    /// Those of earlier runs that this run has not repeated, by `total_digest`.
    earlier_increases: BTreeMap<u128, CountedIncrease>,
    /// Without it, only deltas are listed.
    #[serde(skip)]
    pub withdrawal_check: Option<WithdrawalCheck>,
}

impl RecentIncreases {
    /// `increase` is what the interim table has left of `total`, whose half has `key`. If an earlier run has counted that
    /// total, and it is a delta or withdrawn, restores what that run has left, and returns true.
    #[inline(never)]
    pub fn record_or_restore(&mut self, key: HalfKey, total: &Record, increase: &mut Record) -> bool {
        let words = [key[0], key[1], total.start_ms, total.end_ms, total.byte_count];
        let total_digest = xxh3_128(words.map(u64::to_le_bytes).as_flattened());
        if let Some(earlier) = self.earlier_increases.remove(&total_digest)
            && let time_ms = (earlier.start_ms..total.end_ms.max(earlier.start_ms + 1))
            && (increase.byte_count > 0 || self.withdrawal_check.as_ref().is_some_and(|check| check(time_ms)))
        {
            *increase = Record {
                start_ms: earlier.start_ms,
                byte_count: earlier.byte_count,
                packet_count: earlier.packet_count,
                tcp_flags: earlier.tcp_flags,
                is_estimate: earlier.is_estimate,
                ..*increase
            };
            return true;
        }
        if increase.byte_count > 0 {
            let latest_end_ms =
                (self.increases.back()).map_or(total.end_ms, |last| last.latest_end_ms.max(total.end_ms));
            let max_age_ms = MAX_ROW_OVERLAP_MS + MAX_EXPORT_DELAY_MS;
            let is_old = |first: &CountedIncrease| first.latest_end_ms + max_age_ms < latest_end_ms;
            while self.increases.len() >= MAX_INCREASE_COUNT || self.increases.front().is_some_and(is_old) {
                self.increases.pop_front();
            }
            self.increases.push_back(CountedIncrease {
                total_digest,
                latest_end_ms,
                start_ms: increase.start_ms,
                byte_count: increase.byte_count,
                packet_count: increase.packet_count,
                tcp_flags: increase.tcp_flags,
                is_estimate: increase.is_estimate,
            });
        }
        false
    }

    pub fn begin_run(&mut self) {
        self.earlier_increases = (self.increases.iter())
            .map(|increase| (increase.total_digest, *increase))
            .collect();
    }
}

impl Collector {
    /// Makes each recent total of an earlier piped run give the same record again, if `withdrawal_check` selects its time.
    /// The caller must leave out the pieces that are still saved.
    pub fn begin_piped_run(&mut self, withdrawal_check: WithdrawalCheck) {
        let recent = self.interim_table.recent_increases.get_or_insert_default();
        recent.begin_run();
        recent.withdrawal_check = Some(withdrawal_check);
    }
}
