//! Copies entries into a summary frame, and translates their dictionary indexes.

use crate::append_value;
use crate::dictionary::DictionarySubset;
use crate::entry::{DictionaryIndexes, ENTRY_WINDOW_BYTES, MAX_NARROW_ENTRY_BYTES, Shape, read_indexes};
use crate::padded::{append_prefix, get_window};
use crate::prefetch::{CACHE_LINE_BYTES, STREAM_PREFETCH_BYTES, prefetch_element, prefetch_item};
use bytes::Bytes;

/// This many entries are still in the L1 cache when their indexes are translated.
const BURST_LENGTH: usize = 128;
/// The number of entries by which prefetches run ahead.
const PREFETCH_DISTANCE: usize = 48;

/// Writes a frame with entries of a larger collection, and with the dictionary values that they use.
pub(crate) struct FrameWriter<'a> {
    output: Vec<u8>,
    attributes: DictionarySubset<'a>,
    server_names: DictionarySubset<'a>,
}

impl<'a> FrameWriter<'a> {
    /// `output` is the start of the frame.
    pub fn new(output: Vec<u8>, attributes: DictionarySubset<'a>, mut server_names: DictionarySubset<'a>) -> Self {
        server_names.translate_indexes(&mut [0; 2], 0..1);
        Self {
            output,
            attributes,
            server_names,
        }
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.output.extend_from_slice(bytes);
    }

    pub fn push_value(&mut self, value: &impl serde::Serialize) {
        append_value(&mut self.output, value);
    }

    /// Appends the frame's index for each of `indexes`.
    pub fn push_attributes_indexes(&mut self, indexes: impl Iterator<Item = u16>) {
        let start = self.output.len();
        self.output.extend(indexes.flat_map(u16::to_le_bytes));
        let offsets = (start..self.output.len()).step_by(size_of::<u16>());
        self.attributes.translate_indexes(&mut self.output, offsets);
    }

    /// Like `push_attributes_indexes`, for little-endian server name indexes.
    pub fn push_name_indexes(&mut self, indexes: &[[u8; 2]]) {
        let start = self.output.len();
        self.push_bytes(indexes.as_flattened());
        let offsets = (start..self.output.len()).step_by(size_of::<u16>());
        self.server_names.translate_indexes(&mut self.output, offsets);
    }

    /// Appends the entries at `offsets` of `buffer`. Meanwhile it prefetches `next_buffer` in order, which is faster
    /// than in the order of its entries.
    #[inline(never)]
    pub fn push_entries(&mut self, buffer: &[u8], offsets: &[u32], next_buffer: &[u8]) {
        let prefetch_stride = next_buffer.len().div_ceil(offsets.len().max(1)).min(CACHE_LINE_BYTES);
        for &offset in offsets.iter().take(PREFETCH_DISTANCE) {
            prefetch_item(buffer, offset as usize);
        }
        let index_offsets = &mut [0; 2 * BURST_LENGTH];
        for start in (0..offsets.len()).step_by(BURST_LENGTH) {
            let Self {
                output,
                attributes,
                server_names,
            } = self;
            let source = EntrySource {
                buffer,
                offsets: &offsets[start..],
                prefetched: &next_buffer[next_buffer.len().min(start * prefetch_stride)..],
                prefetch_stride,
            };
            if !attributes.is_whole() {
                let count = copy_entries(source, output, index_offsets, Some(|_| true));
                attributes.translate_indexes(output, iter_offsets(&index_offsets[..count]));
                server_names.translate_indexes(&mut output[size_of::<u16>()..], iter_offsets(&index_offsets[..count]));
            } else if !server_names.is_whole() {
                let count = copy_entries(
                    source,
                    output,
                    index_offsets,
                    Some(|[_, name_index]: DictionaryIndexes| name_index != 0),
                );
                server_names.translate_indexes(&mut output[size_of::<u16>()..], iter_offsets(&index_offsets[..count]));
            } else {
                copy_entries(source, output, index_offsets, None::<fn(_) -> _>);
            }
        }
    }

    #[inline(always)]
    pub fn finish(self) -> Bytes {
        let Self {
            mut output,
            attributes,
            server_names,
        } = self;
        attributes.write_to(&mut output);
        server_names.write_to(&mut output);
        output.into()
    }
}

fn iter_offsets(offsets: &[u32]) -> impl Iterator<Item = usize> {
    offsets.iter().map(|&offset| offset as usize)
}

struct EntrySource<'a> {
    buffer: &'a [u8],
    offsets: &'a [u32],
    /// For each entry, `prefetch_stride` further bytes of this are loaded into the cache.
    prefetched: &'a [u8],
    prefetch_stride: usize,
}

/// Appends the entries at the first `BURST_LENGTH` `offsets` of `buffer` to `output`. Fills `record_offsets` with the
/// offsets in `output` of the records that pass `select_record`, and returns their number.
#[inline(never)]
fn copy_entries(
    EntrySource {
        buffer,
        offsets,
        prefetched,
        prefetch_stride,
    }: EntrySource,
    output: &mut Vec<u8>,
    record_offsets: &mut [u32; 2 * BURST_LENGTH],
    select_record: Option<impl Fn(DictionaryIndexes) -> bool>,
) -> usize {
    let scratch = &mut [0; ENTRY_WINDOW_BYTES];
    let mut selected_count = 0;
    let burst = &offsets[..offsets.len().min(BURST_LENGTH)];
    let upcoming = &offsets[(offsets.len() - burst.len()).min(PREFETCH_DISTANCE)..];
    for (index, (&offset, &later_offset)) in burst.iter().zip(upcoming).enumerate() {
        if !prefetched.is_empty() {
            prefetch_element(prefetched, index * prefetch_stride);
        }
        prefetch_item(buffer, later_offset as usize);
        let entry = get_window(buffer, offset, scratch);
        let shape = Shape(entry[0]);
        let start = output.len();
        prefetch_element(output, start + STREAM_PREFETCH_BYTES);
        append_prefix::<MAX_NARROW_ENTRY_BYTES>(output, entry, shape.entry_length());
        if let Some(select_record) = &select_record {
            for (index, record_offset) in shape.get_outer_record_offsets().into_iter().enumerate() {
                record_offsets[selected_count % record_offsets.len()] = (start + record_offset) as u32;
                selected_count +=
                    usize::from((index < shape.record_count()) & select_record(read_indexes(&entry[record_offset..])));
            }
        }
    }
    selected_count
}
