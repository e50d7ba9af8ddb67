//! Summarises the records of a file as they are read: their digests and their times.

use splitpath_record::time::HOUR_MS;
use splitpath_record::{Record, SequenceSet};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64;

/// A file with fewer records than this keeps the digest of each. See `journal/repeated-input.md`.
const MAX_EXACT_RECORD_COUNT: usize = 1 << 18;
/// A larger file keeps between this many digests and twice as many.
const MIN_SAMPLE_COUNT: usize = 1 << 15;
/// Outliers are at most one in this many records of their file.
const OUTLIER_DIVISOR: u64 = 5;

/// Records whose starts follow each other within an hour.
#[derive(Clone, Copy, Default)]
struct StartGroup {
    /// A start in the high half and the digest of its record in the low half, so that an update needs no branch.
    earliest: u128,
    latest: u128,
    max_end_ms: u64,
    record_count: u64,
}

impl StartGroup {
    #[inline(always)]
    fn get_min_start_ms(&self) -> u64 {
        (self.earliest >> 64) as u64
    }

    #[inline(always)]
    fn get_max_start_ms(&self) -> u64 {
        (self.latest >> 64) as u64
    }

    #[inline(always)]
    fn is_near(&self, other: &Self) -> bool {
        other.get_min_start_ms() <= self.get_max_start_ms() + HOUR_MS
            && self.get_min_start_ms() <= other.get_max_start_ms() + HOUR_MS
    }

    #[inline(always)]
    fn add_group(&mut self, other: Self) {
        self.earliest = self.earliest.min(other.earliest);
        self.latest = self.latest.max(other.latest);
        self.max_end_ms = self.max_end_ms.max(other.max_end_ms);
        self.record_count += other.record_count;
    }

    fn merge_into(mut self, groups: &mut BTreeMap<u64, Self>) {
        while let Some(near) = self.take_near_group(groups) {
            self.add_group(near);
        }
        if self.record_count > 0 {
            groups.insert(self.get_min_start_ms(), self);
        }
    }

    fn take_near_group(&self, groups: &mut BTreeMap<u64, Self>) -> Option<Self> {
        let (&key, _) =
            groups.range(..=self.get_max_start_ms() + HOUR_MS).next_back().filter(|(_, group)| self.is_near(group))?;
        groups.remove(&key)
    }
}

/// The digests are stored, so their definition is part of the ledger's format.
#[derive(Default)]
pub(crate) struct RecordTally {
    pub record_count: u64,
    /// The wrapping sum of the digests, which identifies the records in any order.
    pub digest_sum: u64,
    /// The same without counters and milliseconds.
    pub half_sum: u64,
    first_digest: u64,
    pub last_digest: u64,
    /// The smallest digest of each complete run of `run_mask + 1` records. A fixed stride could miss one direction.
    digests: Vec<u64>,
    run_mask: u64,
    run_minimum: u64,
    /// The group of the last record, and the others by their earliest start.
    current_group: StartGroup,
    other_groups: BTreeMap<u64, StartGroup>,
}

impl RecordTally {
    /// A digest covers the directed flow key, `end` and `bytes`. The other fields can change with the options, the
    /// format or the exporter state under which the same input is read again.
    #[inline(always)]
    pub fn add_record(&mut self, record: &Record) {
        let addresses: [u64; 4] = bytemuck::cast([record.source.address.0, record.destination.address.0]);
        let ports =
            u64::from(record.source.port) << 24 | u64::from(record.destination.port) << 8 | u64::from(record.protocol);
        let half =
            [addresses[0], addresses[1], addresses[2], addresses[3], ports.to_le(), (record.end_ms / 1000).to_le()];
        let half_digest = xxh3_64(bytemuck::bytes_of(&half));
        let digest = xxh3_64(bytemuck::bytes_of(&[(half_digest ^ record.end_ms).to_le(), record.byte_count.to_le()]));
        self.half_sum = self.half_sum.wrapping_add(half_digest);
        self.digest_sum = self.digest_sum.wrapping_add(digest);
        self.last_digest = digest;

        self.add_times(record, digest);
        self.run_minimum = self.run_minimum.min(digest);
        if self.record_count & self.run_mask == 0 {
            self.digests.push(std::mem::replace(&mut self.run_minimum, u64::MAX));
            if self.digests.len() == if self.run_mask == 0 { MAX_EXACT_RECORD_COUNT } else { 2 * MIN_SAMPLE_COUNT } {
                self.lengthen_runs();
            }
        }
    }

    /// The part of `add_record` that `find_latest_start` needs.
    #[inline(always)]
    pub fn add_times(&mut self, record: &Record, digest: u64) {
        let start = u128::from(record.start_ms) << 64 | u128::from(digest);
        let group = StartGroup { earliest: start, latest: start, max_end_ms: record.end_ms, record_count: 1 };
        if self.current_group.is_near(&group) {
            self.current_group.add_group(group)
        } else {
            self.change_group(start, record.end_ms)
        }

        self.record_count += 1;
    }

    #[cold]
    fn change_group(&mut self, start: u128, end_ms: u64) {
        if self.record_count == 0 {
            (self.first_digest, self.run_minimum) = (self.last_digest, u64::MAX);
        }
        self.current_group.merge_into(&mut self.other_groups);
        self.current_group = StartGroup { earliest: start, latest: start, max_end_ms: end_ms, record_count: 1 };
        if let Some(near) = self.current_group.take_near_group(&mut self.other_groups) {
            self.current_group.add_group(near);
        }
    }

    #[cold]
    fn lengthen_runs(&mut self) {
        self.digests = sample_digests(&self.digests, MIN_SAMPLE_COUNT);
        self.run_mask = self.record_count / MIN_SAMPLE_COUNT as u64 - 1;
    }

    /// Returns all digests in file order, or a sample if there are too many.
    pub fn get_digests(&self) -> &[u64] {
        &self.digests
    }

    /// Returns the groups in order of time.
    fn list_groups(&self) -> Vec<StartGroup> {
        let mut groups = self.other_groups.clone();
        self.current_group.merge_into(&mut groups);
        groups.into_values().collect()
    }

    /// Returns the digests of the first, last, earliest and latest record, where files most often overlap.
    pub fn get_boundary_digests(&self) -> [u64; 4] {
        let groups = self.list_groups();
        let [earliest, latest] = [groups.first().map(|group| group.earliest), groups.last().map(|group| group.latest)];
        [self.first_digest, self.last_digest, earliest.unwrap_or(0) as u64, latest.unwrap_or(0) as u64]
    }

    /// Returns ranges that include the start of every piece of every record.
    pub fn get_time_ms(&self) -> SequenceSet {
        let get_range =
            |group: &StartGroup| group.get_min_start_ms()..group.max_end_ms.max(group.get_max_start_ms() + 1);
        self.list_groups().iter().map(get_range).collect()
    }

    /// Returns the latest start that may become a watermark, and the number of outliers after it: the records that
    /// start over an hour after all others, and are at most a fifth of them or all after `clock_ms`.
    pub fn find_latest_start(&self, clock_ms: u64) -> (u64, u64) {
        let mut outlier_count = 0;
        for group in self.list_groups().iter().rev() {
            if group.get_min_start_ms() <= clock_ms
                && (outlier_count + group.record_count) * OUTLIER_DIVISOR > self.record_count
            {
                return (group.get_max_start_ms().min(clock_ms), outlier_count);
            }
            outlier_count += group.record_count;
        }
        (0, outlier_count)
    }
}

/// Returns at most `max_count` of `digests`: the smallest of each run of equal length.
pub(crate) fn sample_digests(digests: &[u64], max_count: usize) -> Vec<u64> {
    if digests.len() <= max_count {
        return digests.to_vec();
    }
    digests.chunks(digests.len().div_ceil(max_count)).filter_map(|run| run.iter().copied().min()).collect()
}
