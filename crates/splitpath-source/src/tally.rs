//! Summarises the records of a file as they are read: their digests and their times.

use splitpath_record::time::HOUR_MS;
use splitpath_record::{Record, SequenceSet};
use std::collections::BTreeMap;

/// A file with fewer records than this keeps the digest of each. See `journal/repeated-input.md`.
const MAX_EXACT_RECORD_COUNT: usize = 1 << 18;
/// A larger file keeps between this fraction of that many digests and twice as many.
const SAMPLE_DIVISOR: usize = 8;
/// The coarsest rounding of times that is recognised.
pub(crate) const MAX_TIME_UNIT_MS: u64 = 60_000;
/// Fewer records than this often start at whole minutes without having been rounded.
const MIN_MINUTE_RECORD_COUNT: u64 = 16;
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
        let (&key, _) = groups
            .range(..=self.get_max_start_ms() + HOUR_MS)
            .next_back()
            .filter(|(_, group)| self.is_near(group))?;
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
    /// Some start is not a whole second; not a whole minute.
    has_milliseconds: bool,
    has_seconds: bool,
    /// Replaces [`MAX_EXACT_RECORD_COUNT`].
    digest_limit: Option<usize>,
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
    /// `digest_limit` is a power of two.
    pub fn with_digest_limit(digest_limit: usize) -> Self {
        Self {
            digest_limit: Some(digest_limit),
            ..Self::default()
        }
    }

    /// A digest is a hash of the directed flow key and `bytes`, plus `end`, so a copy with a rounded time has a nearby
    /// digest. The other fields can change with the options, the format or the exporter state under which the same
    /// input is read again.
    #[inline(always)]
    pub fn add_record(&mut self, record: &Record) {
        let [source, destination] = [record.source.address, record.destination.address].map(|address| {
            let bits = u128::from_le_bytes(address.0);
            mix_words(bits as u64, (bits >> 64) as u64)
        });
        let ports =
            u64::from(record.source.port) << 24 | u64::from(record.destination.port) << 8 | u64::from(record.protocol);
        let key_hash = mix_words(source ^ ports, destination);
        let hash = mix_words(key_hash, record.byte_count);
        let digest = hash.wrapping_add(record.end_ms);
        // Products, unlike sums, change if two records exchange their times.
        self.half_sum = self
            .half_sum
            .wrapping_add(key_hash.wrapping_mul(record.end_ms / 1000 * 2 + 1));
        self.digest_sum = self.digest_sum.wrapping_add(hash.wrapping_mul(record.end_ms * 2 + 1));
        if !self.has_milliseconds {
            self.has_milliseconds = !record.start_ms.is_multiple_of(1000);
            self.has_seconds |= !record.start_ms.is_multiple_of(MAX_TIME_UNIT_MS);
        }
        self.last_digest = digest;

        self.add_times(record, digest);
        self.run_minimum = self.run_minimum.min(digest);
        if self.record_count & self.run_mask == 0 {
            self.digests.push(std::mem::replace(&mut self.run_minimum, u64::MAX));
            let limit = self.digest_limit.unwrap_or(MAX_EXACT_RECORD_COUNT);
            if self.digests.len()
                == if self.run_mask == 0 {
                    limit
                } else {
                    2 * limit / SAMPLE_DIVISOR
                }
            {
                self.lengthen_runs(limit / SAMPLE_DIVISOR);
            }
        }
    }

    /// The part of `add_record` that `find_latest_start` needs.
    #[inline(always)]
    pub fn add_times(&mut self, record: &Record, digest: u64) {
        let start = u128::from(record.start_ms) << 64 | u128::from(digest);
        let group = StartGroup {
            earliest: start,
            latest: start,
            max_end_ms: record.end_ms,
            record_count: 1,
        };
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
        self.current_group = StartGroup {
            earliest: start,
            latest: start,
            max_end_ms: end_ms,
            record_count: 1,
        };
        if let Some(near) = self.current_group.take_near_group(&mut self.other_groups) {
            self.current_group.add_group(near);
        }
    }

    #[cold]
    fn lengthen_runs(&mut self, sample_count: usize) {
        self.digests = sample_digests(&self.digests, sample_count);
        self.run_mask = self.record_count / sample_count as u64 - 1;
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
        let [earliest, latest] = [
            groups.first().map(|group| group.earliest),
            groups.last().map(|group| group.latest),
        ];
        [
            self.first_digest,
            self.last_digest,
            earliest.unwrap_or(0) as u64,
            latest.unwrap_or(0) as u64,
        ]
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

/// A folded multiplication. XXH3 needs the record in memory, and the faster hash crates promise no stable output.
#[inline(always)]
fn mix_words(left: u64, right: u64) -> u64 {
    let product = u128::from(left ^ 0x243f_6a88_85a3_08d3) * u128::from(right ^ 0x9e37_79b9_7f4a_7c15);
    // The sum keeps the information of one word if the other makes the product 0.
    (product as u64 ^ (product >> 64) as u64).wrapping_add(left ^ right)
}

/// Returns at most `max_count` of `digests`: the smallest of each run of equal length.
pub(crate) fn sample_digests(digests: &[u64], max_count: usize) -> Vec<u64> {
    if digests.len() <= max_count {
        return digests.to_vec();
    }
    digests
        .chunks(digests.len().div_ceil(max_count))
        .filter_map(|run| run.iter().copied().min())
        .collect()
}
