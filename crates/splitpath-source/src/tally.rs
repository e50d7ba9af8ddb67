//! Summarises the records of a file as they are read: their digests and their times.

use crate::files::RecordList;
use splitpath_record::time::HOUR_MS;
use splitpath_record::{Checksum, MAX_TIME_UNIT_MS, Record, RecordDigest, SequenceSet, mix_words};
use splitpath_runtime::get_limits;
use std::collections::BTreeMap;

/// Fewer records than this often start at whole minutes without having been rounded.
const MIN_MINUTE_RECORD_COUNT: u64 = 16;
/// Outliers are at most one in this many records of their file.
const OUTLIER_DIVISOR: u64 = 5;

/// Records whose starts follow each other within an hour.
#[derive(Clone, Copy, Default)]
struct StartGroup {
    min_start_ms: u64,
    max_start_ms: u64,
    max_end_ms: u64,
    record_count: u64,
}

impl StartGroup {
    #[inline(always)]
    fn is_near(&self, other: &Self) -> bool {
        other.min_start_ms <= self.max_start_ms + HOUR_MS && self.min_start_ms <= other.max_start_ms + HOUR_MS
    }

    #[inline(always)]
    fn add_group(&mut self, other: Self) {
        self.min_start_ms = self.min_start_ms.min(other.min_start_ms);
        self.max_start_ms = self.max_start_ms.max(other.max_start_ms);
        self.max_end_ms = self.max_end_ms.max(other.max_end_ms);
        self.record_count += other.record_count;
    }

    fn merge_into(mut self, groups: &mut BTreeMap<u64, Self>) {
        while let Some(near) = self.take_near_group(groups) {
            self.add_group(near);
        }
        if self.record_count > 0 {
            groups.insert(self.min_start_ms, self);
        }
    }

    fn take_near_group(&self, groups: &mut BTreeMap<u64, Self>) -> Option<Self> {
        let (&key, _) = groups
            .range(..=self.max_start_ms + HOUR_MS)
            .next_back()
            .filter(|(_, group)| self.is_near(group))?;
        groups.remove(&key)
    }
}

/// Returns the number of records from which a ledger keeps no digests of a file: 262,144.
pub(crate) fn get_digest_limit() -> u64 {
    get_limits().target_page_bytes as u64 / 32
}

/// Returns a hash of the directed flow key and `bytes`, plus `end`, so that a copy with a rounded time has a nearby
/// digest. The other fields can change with the options, the format or the exporter state under which the same input
/// is read again. Digests are stored, so this definition is part of the ledger's format.
#[inline(always)]
pub(crate) fn digest_record(record: &RecordDigest) -> u64 {
    mix_words(record.key_hash, record.byte_count).wrapping_add(record.end_ms)
}

pub(crate) struct RecordTally {
    pub record_count: u64,
    /// `digests` and the fields derived from them cover the records that end at or after this time.
    pub digests_from_ms: u64,
    pub digests: Vec<u64>,
    /// The records of `digests`.
    pub records: RecordList,
    /// At this many digests, all are dropped.
    digest_limit: u64,
    /// Identifies the keys and the seconds of the ends, in any order.
    pub half_sum: u64,
    /// Some start is not a whole second; not a whole minute.
    has_milliseconds: bool,
    has_seconds: bool,
    /// The group of the last record, and the others by their earliest start.
    current_group: StartGroup,
    other_groups: BTreeMap<u64, StartGroup>,
}

/// Keeps no digests.
impl Default for RecordTally {
    fn default() -> Self {
        Self::with_digests_from(u64::MAX)
    }
}

impl RecordTally {
    /// With a `digests_from_ms` of 0, keeps the digests only while they are within [`get_digest_limit`].
    pub fn with_digests_from(digests_from_ms: u64) -> Self {
        Self {
            record_count: 0,
            digests_from_ms,
            digests: Vec::new(),
            records: RecordList::default(),
            digest_limit: if digests_from_ms == 0 {
                get_digest_limit()
            } else {
                u64::MAX
            },
            half_sum: 0,
            has_milliseconds: false,
            has_seconds: false,
            current_group: StartGroup::default(),
            other_groups: BTreeMap::new(),
        }
    }

    #[inline(always)]
    pub fn add_record(&mut self, record: &Record) {
        self.add_times(record.start_ms, record.end_ms);
        self.add_digest(record);
    }

    /// Like `add_record` for each index of `times_ms`, which has the starts and the ends.
    #[inline(always)]
    pub fn add_records<'a>(&mut self, [starts_ms, ends_ms]: [&[u64]; 2], get_record: impl Fn(usize) -> Record<'a>) {
        let group = StartGroup {
            min_start_ms: starts_ms.iter().copied().fold(u64::MAX, u64::min),
            max_start_ms: starts_ms.iter().copied().fold(0, u64::max),
            max_end_ms: ends_ms.iter().copied().fold(0, u64::max),
            record_count: starts_ms.len() as u64,
        };
        if group.max_start_ms.saturating_sub(group.min_start_ms) <= HOUR_MS && self.current_group.is_near(&group) {
            self.current_group.add_group(group);
            self.record_count += group.record_count;
        } else {
            (starts_ms.iter().zip(ends_ms)).for_each(|(&start_ms, &end_ms)| self.add_times(start_ms, end_ms));
        }
        if group.max_end_ms >= self.digests_from_ms {
            for index in 0..starts_ms.len() {
                self.add_digest(&get_record(index));
            }
        }
    }

    #[inline(always)]
    fn add_digest(&mut self, record: &Record) {
        if record.end_ms < self.digests_from_ms {
            return;
        }
        let whole = RecordDigest::from_record(record);
        // Products, unlike sums, change if two records exchange their times.
        self.half_sum = self
            .half_sum
            .wrapping_add(whole.key_hash.wrapping_mul(record.end_ms / 1000 * 2 + 1));
        if !self.has_milliseconds {
            self.has_milliseconds = !record.start_ms.is_multiple_of(1000);
            self.has_seconds |= !record.start_ms.is_multiple_of(MAX_TIME_UNIT_MS);
        }
        self.digests.push(digest_record(&whole));
        self.records.push_record(&RecordDigest {
            packet_checksum: Checksum::from_packet_count(record.packet_count),
            ..whole
        });
        if self.digests.len() as u64 == self.digest_limit {
            self.digests = Vec::new();
            self.records = RecordList::default();
            self.digests_from_ms = u64::MAX;
        }
    }

    /// The part of `add_record` that `find_latest_start` needs.
    #[inline(always)]
    pub fn add_times(&mut self, start_ms: u64, end_ms: u64) {
        let group = StartGroup {
            min_start_ms: start_ms,
            max_start_ms: start_ms,
            max_end_ms: end_ms,
            record_count: 1,
        };
        if self.current_group.is_near(&group) {
            self.current_group.add_group(group)
        } else {
            self.change_group(group)
        }
        self.record_count += 1;
    }

    #[cold]
    fn change_group(&mut self, group: StartGroup) {
        std::mem::replace(&mut self.current_group, group).merge_into(&mut self.other_groups);
        if let Some(near) = self.current_group.take_near_group(&mut self.other_groups) {
            self.current_group.add_group(near);
        }
    }

    /// Returns the unit to which the times may have been rounded: a millisecond, a second or a minute.
    pub fn get_time_unit_ms(&self) -> u64 {
        match (
            self.has_milliseconds,
            self.has_seconds || self.record_count < MIN_MINUTE_RECORD_COUNT,
        ) {
            (true, _) => 1,
            (false, true) => 1000,
            (false, false) => MAX_TIME_UNIT_MS,
        }
    }

    /// Returns the groups in order of time.
    fn list_groups(&self) -> Vec<StartGroup> {
        let mut groups = self.other_groups.clone();
        self.current_group.merge_into(&mut groups);
        groups.into_values().collect()
    }

    pub fn get_max_start_ms(&self) -> u64 {
        self.list_groups().last().map_or(0, |group| group.max_start_ms)
    }

    /// Returns ranges that include the start of every piece of every record.
    pub fn get_time_ms(&self) -> SequenceSet {
        let get_range = |group: &StartGroup| group.min_start_ms..group.max_end_ms.max(group.max_start_ms + 1);
        self.list_groups().iter().map(get_range).collect()
    }

    /// Returns the latest start that may become a watermark, and the number of outliers after it: the records that
    /// start over an hour after all others, and are at most a fifth of them or all after `clock_ms`.
    pub fn find_latest_start(&self, clock_ms: u64) -> (u64, u64) {
        let mut outlier_count = 0;
        for group in self.list_groups().iter().rev() {
            if group.min_start_ms <= clock_ms
                && (outlier_count + group.record_count) * OUTLIER_DIVISOR > self.record_count
            {
                return (group.max_start_ms.min(clock_ms), outlier_count);
            }
            outlier_count += group.record_count;
        }
        (0, outlier_count)
    }
}
