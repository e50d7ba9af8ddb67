//! Decoded records, and the values that are derived once per dictionary entry of a frame.

use crate::accumulator::Link;
use crate::boundary::compute_side_flags;
use crate::entry::Entry;
use crate::frame::Frame;
use crate::label::Labeller;
use crate::prefetch::{STREAM_PREFETCH_BYTES, prefetch_element};
use splitpath_classify::{HalfMatch, NameMatch};
use splitpath_record::{Attributes, BlockRecord, TapId};
use std::cell::OnceCell;
use std::cmp::Ordering;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The server names of a frame.
pub(crate) struct NameTable<'a> {
    frame: &'a Frame,
    hash_seed: u64,
    /// Never set for a frame of the lookahead, of which few records are read.
    resolved: OnceCell<ResolvedNames>,
}

/// Columns with an element for each server name.
struct ResolvedNames {
    digests: Vec<u64>,
    matches: Vec<NameMatch>,
}

impl<'a> NameTable<'a> {
    pub fn new(frame: &'a Frame, hash_seed: u64) -> Self {
        Self { frame, hash_seed, resolved: OnceCell::new() }
    }

    #[inline(never)]
    pub fn resolve_names(&self, labeller: &mut Labeller) {
        let resolve_name = |index| {
            let name = self.frame.get_server_name(index);
            prefetch_element(name, STREAM_PREFETCH_BYTES);
            (self.compute_digest(index), labeller.match_name(name))
        };
        let (digests, matches) = (0..self.frame.server_name_count()).map(resolve_name).unzip();
        self.resolved.get_or_init(|| ResolvedNames { digests, matches });
    }

    #[inline(always)]
    pub fn prefetch_name(&self, index: usize) {
        if let Some(resolved) = self.resolved.get() {
            prefetch_element(&resolved.matches, index);
            prefetch_element(&resolved.digests, index);
        }
    }

    fn compute_digest(&self, index: usize) -> u64 {
        if index == 0 { 0 } else { xxh3_64_with_seed(self.frame.get_server_name(index), self.hash_seed).max(1) }
    }
}

/// An entry of a frame's dictionary of attributes, with the values derived from it.
pub(crate) struct Origin<'a> {
    pub tap: TapId,
    pub attributes: Attributes<'a>,
    pub half_match: HalfMatch,
    /// The accumulator's row for the link.
    pub row_offset: usize,
    /// The side flags of a record without and with a server name.
    side_flags: [u8; 2],
    names: &'a NameTable<'a>,
}

impl<'a> Origin<'a> {
    /// Returns the origins of the frame of `names`, in index order. `resolve` gives `half_match` and `row_offset`.
    pub fn decode_all(
        names: &'a NameTable,
        mut resolve: impl FnMut(TapId, &Attributes) -> (HalfMatch, usize),
    ) -> Vec<Self> {
        let create_origin = |(tap, attributes)| {
            let (half_match, row_offset) = resolve(tap, &attributes);
            Self {
                tap,
                attributes,
                half_match,
                row_offset,
                side_flags: [false, true].map(|has_server_name| compute_side_flags(&attributes, has_server_name)),
                names,
            }
        };
        names.frame.iter_attributes().map(create_origin).collect()
    }

    #[inline(always)]
    pub fn get_link(&self) -> Link {
        (self.tap, self.attributes.direction)
    }
}

/// A decoded record without its key.
#[derive(Clone, Copy)]
pub(crate) struct Summary<'a> {
    pub start_ms: u64,
    pub end_ms: u64,
    pub byte_count: u64,
    pub packet_count: u64,
    pub side_flags: u8,
    pub origin: &'a Origin<'a>,
    pub is_combined: bool,
    is_second_side: bool,
    server_name_index: u32,
}

impl<'a> Summary<'a> {
    /// `record` is from the frame that has `origins` and `slice_start_ms`.
    #[inline(always)]
    pub fn new(record: BlockRecord, origins: &'a [Origin], slice_start_ms: u64) -> Self {
        let origin = &origins[record.attributes_index as usize];
        let start_ms = slice_start_ms + u64::from(record.start_offset_ms);
        Self {
            start_ms,
            end_ms: start_ms + u64::from(record.duration_ms),
            byte_count: record.byte_count,
            packet_count: record.packet_count,
            side_flags: origin.side_flags[usize::from(record.server_name_index != 0)],
            origin,
            is_combined: false,
            is_second_side: record.side == 1,
            server_name_index: record.server_name_index,
        }
    }

    /// Appends the records of `entry` to `output`.
    #[inline(always)]
    pub fn append_entry(entry: Entry, origins: &'a [Origin], slice_start_ms: u64, output: &mut Vec<Self>) {
        for record in entry.records() {
            output
                .push(Self { is_combined: entry.shape().is_combined(), ..Self::new(record, origins, slice_start_ms) });
        }
    }

    #[inline(always)]
    pub fn side(&self) -> usize {
        self.is_second_side.into()
    }

    #[inline(always)]
    pub fn has_server_name(&self) -> bool {
        self.server_name_index != 0
    }

    #[inline(always)]
    pub fn get_server_name(&self) -> &'a [u8] {
        self.origin.names.frame.get_server_name(self.server_name_index as usize)
    }

    /// Returns the match of the server name, unless the record is from the lookahead.
    #[inline(always)]
    pub fn get_name_match(&self) -> Option<NameMatch> {
        self.origin.names.resolved.get().map(|resolved| resolved.matches[self.server_name_index as usize])
    }

    /// Returns a keyed 64-bit hash of the server name, or 0 if it is empty. An idle flow keeps this, not the name.
    #[inline(always)]
    pub fn get_name_digest(&self) -> u64 {
        let (names, index) = (self.origin.names, self.server_name_index as usize);
        names.resolved.get().map_or_else(|| names.compute_digest(index), |resolved| resolved.digests[index])
    }

    /// Orders records by start, server name and link. The link makes the first record of a flow, on whose link the
    /// flow is counted, independent of the order of arrival.
    #[inline(always)]
    pub fn compare_order(&self, other: &Self) -> Ordering {
        if self.start_ms == other.start_ms {
            Self::compare_simultaneous(self.origin, self.server_name_index, other.origin, other.server_name_index)
        } else {
            self.start_ms.cmp(&other.start_ms)
        }
    }

    /// Takes no `Summary`, which the caller would have to keep in memory.
    #[inline(never)]
    fn compare_simultaneous(left: &Origin, left_name_index: u32, right: &Origin, right_name_index: u32) -> Ordering {
        let [left, right] = [(left, left_name_index), (right, right_name_index)]
            .map(|(origin, name_index)| (origin.names.frame.get_server_name(name_index as usize), origin.get_link()));
        left.cmp(&right)
    }
}

#[inline(always)]
pub(crate) fn group_by_start<'a, 'b>(records: &'b [Summary<'a>]) -> impl Iterator<Item = &'b [Summary<'a>]> {
    records.chunk_by(|left, right| left.start_ms == right.start_ms)
}
