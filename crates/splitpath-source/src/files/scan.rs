//! Reads a file before it is sent, and finds what it shares with the files that were sent earlier.

use super::entry::{EntryKind, FileEntry};
use super::reader::{FileReader, is_system_error};
use crate::input::{InputWindow, Prefix};
use crate::sink::RecordSink;
use crate::tally::{MAX_TIME_UNIT_MS, RecordTally};
use anyhow::Result;
use splitpath_record::{BatchBuilder, Record};
use std::cmp::Reverse;
use std::path::Path;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

const COMPARED_LEADING_BYTES: usize = 4096;

/// The first decompressed bytes of a file.
pub(super) struct LeadingBytes(Vec<u8>);

impl LeadingBytes {
    pub fn read_file(path: &Path) -> Result<Self> {
        let mut input = InputWindow::open(path, false)?;
        // A failure recurs, and is reported, when the records are read.
        while input.window().len() < COMPARED_LEADING_BYTES && !input.is_at_end() && input.extend_window().is_ok() {}
        Ok(Self(
            input.window().iter().take(COMPARED_LEADING_BYTES).copied().collect(),
        ))
    }

    pub fn compute_prefix(&self, max_length: u64) -> Prefix {
        let length = max_length.min(self.0.len() as u64);
        Prefix {
            length,
            digest: xxh3_64(&self.0[..length as usize]),
        }
    }
}

/// A Bloom filter with one memory access per digest, and about one false positive in 500. It also passes the
/// digests within [`MAX_TIME_UNIT_MS`] of a member.
struct DigestFilter(Vec<u64>);

impl DigestFilter {
    fn new(digest_count: usize, digests: impl Iterator<Item = u64>) -> Self {
        let mut filter = Self(vec![0; (digest_count / 2).next_power_of_two()]);
        digests.for_each(|digest| {
            for bound in [
                digest.wrapping_sub(MAX_TIME_UNIT_MS),
                digest.wrapping_add(MAX_TIME_UNIT_MS),
            ] {
                let (index, bits) = filter.locate_digest(bound);
                filter.0[index] |= bits;
            }
        });
        filter
    }

    /// Ignores the low bits, in which nearby times differ, and mixes the rest, because sampling prefers small digests.
    fn locate_digest(&self, digest: u64) -> (usize, u64) {
        let hash = (digest >> 20).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (
            (hash >> 20) as usize & (self.0.len() - 1),
            1 << (hash >> 58) | 1 << (hash >> 52 & 63) | 1 << (hash >> 46 & 63),
        )
    }

    fn may_contain(&self, digest: u64) -> bool {
        let (index, bits) = self.locate_digest(digest);
        self.0[index] & bits == bits
    }
}

/// States that the file's first `record_count` records are exactly those of an entry.
#[derive(Clone, Copy)]
pub(super) struct PrefixMatch {
    pub record_count: u64,
    pub entry_index: usize,
}

pub(super) struct FileScan<'a> {
    pub entries: &'a [Arc<FileEntry>],
    reader: FileReader,
    pub tally: RecordTally,
    /// Receives no record.
    builder: BatchBuilder,
    filter: DigestFilter,
    /// The entries that have more records than were read, in descending order of their record count.
    longer_entries: Vec<PrefixMatch>,
    /// The digest and index of each record that passed the filter, sorted.
    candidates: Vec<(u64, u64)>,
    candidate_filter: DigestFilter,
    pub prefix_matches: Vec<PrefixMatch>,
    /// The length of the longest entry whose bytes begin the file.
    pub known_length: u64,
    /// An entry that ends inside a row of this file, and counted that part as a record.
    pub truncated_entry_index: Option<usize>,
    /// The number of records before the last unit that was read.
    count_before_unit: u64,
    has_more: bool,
    /// Reading has stopped at an invalid record.
    pub is_invalid: bool,
}

impl<'a> FileScan<'a> {
    pub fn new(reader: FileReader, entries: &'a [Arc<FileEntry>]) -> Self {
        let digest_count = entries.iter().map(|entry| entry.list_digests().count()).sum();
        let counts = entries
            .iter()
            .map(|entry| entry.summary.record_count)
            .zip(0..)
            .filter(|(count, _)| *count > 0);
        let mut longer_entries = Vec::from_iter(counts.map(|(record_count, entry_index)| PrefixMatch {
            record_count,
            entry_index,
        }));
        longer_entries.sort_by_key(|entry| Reverse(entry.record_count));
        Self {
            entries,
            reader,
            tally: RecordTally::default(),
            builder: BatchBuilder::new(0),
            filter: DigestFilter::new(digest_count, entries.iter().flat_map(|entry| entry.list_digests())),
            longer_entries,
            candidates: Vec::new(),
            candidate_filter: DigestFilter::new(0, std::iter::empty()),
            prefix_matches: Vec::new(),
            known_length: 0,
            truncated_entry_index: None,
            count_before_unit: 0,
            has_more: true,
            is_invalid: false,
        }
    }

    /// Finds the entries whose bytes begin the file at `path`, and reads its records that far. Must come first.
    pub fn match_content(&mut self, path: &Path, leading_bytes: &LeadingBytes) -> Result<()> {
        let mut contents = Vec::from_iter(self.entries.iter().zip(0..).filter_map(|(entry, index)| {
            let [entry_leading_bytes, content] = entry.summary.content?;
            (leading_bytes.compute_prefix(entry_leading_bytes.length) == entry_leading_bytes)
                .then_some((content, index))
        }));
        contents.sort_by_key(|(content, _)| content.length);
        let mut input = InputWindow::open(path, true)?;
        for (content, entry_index) in contents {
            if input.skip_to(content.length).is_err() || input.compute_prefix() != content {
                continue;
            }
            self.read_while(false, |offset| offset < content.length)?;
            let is_row_extended = !self.reader.records.input.is_blank_since(content.length);
            let record_count = if is_row_extended {
                self.count_before_unit
            } else {
                self.tally.record_count
            };
            if is_row_extended && record_count < self.entries[entry_index].summary.record_count {
                self.truncated_entry_index = Some(entry_index);
            }
            self.prefix_matches.push(PrefixMatch {
                record_count,
                entry_index,
            });
            self.known_length = content.length;
        }
        Ok(())
    }

    /// Reads while `is_needed` holds for the offset in the file.
    pub fn read_records(&mut self, is_needed: impl Fn(u64) -> bool) -> Result<()> {
        self.read_while(true, is_needed)?;
        self.candidates.sort_unstable();
        self.candidate_filter =
            DigestFilter::new(self.candidates.len(), self.candidates.iter().map(|(digest, _)| *digest));
        Ok(())
    }

    fn read_while(&mut self, allows_runs: bool, is_needed: impl Fn(u64) -> bool) -> Result<()> {
        let mut match_record = |_: &Record, tally: &RecordTally, _: &mut BatchBuilder| {
            if self.filter.may_contain(tally.last_digest) {
                self.candidates.push((tally.last_digest, tally.record_count - 1));
            }
            while let Some(prefix) = self
                .longer_entries
                .pop_if(|entry| entry.record_count == tally.record_count)
            {
                if self.entries[prefix.entry_index].summary.digest_sum == tally.digest_sum {
                    self.prefix_matches.push(prefix);
                }
            }
        };
        let mut sink = RecordSink::new(&mut self.builder, usize::MAX, &mut self.tally, Some(&mut match_record));
        while self.has_more && is_needed(self.reader.records.input.consumed_length()) {
            self.count_before_unit = sink.tally.record_count;
            match self.reader.read_units(&mut sink, allows_runs) {
                Ok(has_more) => self.has_more = has_more,
                Err(error) if is_system_error(&error) => return Err(error),
                Err(_) => (self.has_more, self.is_invalid) = (false, true),
            }
        }
        Ok(())
    }

    /// Returns whether what was read so far can be a repeat or a version of an entry.
    pub fn has_related_entry(&self) -> bool {
        let is_related = |entry: &Arc<FileEntry>| {
            entry.digests.is_empty()
                || entry.summary.kind == EntryKind::Unidentified
                || entry.summary.half_sum == self.tally.half_sum
                || !self.list_shared_records(entry).is_empty()
                || self.list_rounded_copies(entry).next().is_some()
        };
        !self.prefix_matches.is_empty() || self.entries.iter().any(is_related)
    }

    /// If only one of the file and `entry` has rounded times, returns the indexes of the records that equal one of
    /// `entry` within that rounding.
    pub fn list_rounded_copies(&self, entry: &FileEntry) -> impl Iterator<Item = u64> {
        let (file_unit_ms, entry_unit_ms) = (self.tally.get_time_unit_ms(), entry.summary.time_unit_ms);
        let max_error_ms = file_unit_ms.max(entry_unit_ms) - 1;
        let digests = entry.list_digests().take_while(move |_| file_unit_ms != entry_unit_ms);
        digests
            .filter(|&digest| self.candidate_filter.may_contain(digest))
            .flat_map(move |digest| {
                let index = self
                    .candidates
                    .partition_point(|(other, _)| *other < digest.saturating_sub(max_error_ms));
                let nearby = self.candidates[index..].iter();
                nearby
                    .take_while(move |(other, _)| other.abs_diff(digest) <= max_error_ms)
                    .map(|(_, index)| *index)
            })
    }

    /// For each distinct record that the file shares with `entry`, returns the number of copies in `entry`, and the
    /// digest and index of each copy in the file.
    pub fn list_shared_records(&self, entry: &FileEntry) -> Vec<(usize, &[(u64, u64)])> {
        let mut digests = Vec::from_iter(
            entry
                .list_digests()
                .filter(|&digest| self.candidate_filter.may_contain(digest)),
        );
        digests.sort_unstable();
        let find_copies = |equal: &[u64]| {
            let later = &self.candidates[self.candidates.partition_point(|(digest, _)| *digest < equal[0])..];
            let copy_count = later.iter().take_while(|(digest, _)| *digest == equal[0]).count();
            (copy_count > 0).then(|| (equal.len(), &later[..copy_count]))
        };
        digests.chunk_by(u64::eq).filter_map(find_copies).collect()
    }
}
