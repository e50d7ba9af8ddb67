//! A block whose pages a holder copies into frames without decoding them.

use crate::dictionary::IndexTranslation;
use crate::entry::Shape;
use crate::frame_writer::FrameWriter;
use crate::packed_frame::{NAME_INDEX_BYTES, SegmentHeader};
use crate::translated_indexes::TranslatedIndexes;
use bytes::Bytes;
use splitpath_record::{
    Attributes, BlockError, BlockReader, EntryPages, LocatedPage, Page, PagePart, PartitionSet, RowColumns, UnitMask,
};
use std::ops::Range;

/// What is known of a page without reading it.
struct PageSummary {
    partitions: Range<u16>,
    /// Those that have not been decoded, and whether those are all.
    forwarded_units: UnitMask,
    is_whole: bool,
    bytes: Range<u32>,
    first_entry_index: u32,
    names: Range<u32>,
    /// The size of the forwarded units' entries in a plain frame.
    entry_bytes: u32,
}

pub(crate) struct ForwardedBlock {
    /// The pages.
    encoded: Bytes,
    pages: Vec<PageSummary>,
    entry_count: usize,
    /// These are indexes of the scatter buffer's dictionaries.
    attributes_indexes: Vec<u16>,
    indexes: TranslatedIndexes,
    /// See [`EntryPages::get_hot_partitions`].
    pub hot_partitions: Vec<(u16, u32)>,
}

/// Returns the size of the entries of `row_count` rows of `page`, if they have narrow counters.
fn estimate_entry_bytes(page: &Page, row_count: usize) -> u32 {
    (row_count * Shape::from_rows(page.get_shape()).entry_length()) as u32
}

impl ForwardedBlock {
    /// Returns whether every frame with the block's rows would be mostly those.
    pub fn is_worthwhile(reader: &BlockReader, min_record_count: usize, owner_count: usize) -> bool {
        /// Each owner gets all attributes. At `min_record_count`, a block may have this many.
        const MAX_ATTRIBUTES_COUNT: usize = 96;
        // Attributes without text are smaller than entries, so they may be as many as one owner's entries.
        let has_text = |value: &Attributes| !value.app_protocol.is_empty() || !value.content_type.is_empty();
        let attribute_weight = match reader.attributes().iter().any(has_text) {
            true => min_record_count,
            false => min_record_count.min(owner_count.saturating_mul(MAX_ATTRIBUTES_COUNT)),
        };
        reader.record_count() >= min_record_count.max(1)
            && reader.attributes().len().saturating_mul(attribute_weight) <= MAX_ATTRIBUTES_COUNT * reader.entry_count()
    }

    /// `pages` are those of `reader`, which borrows from `block`. `translation` has all of its values.
    pub fn new(
        block: &Bytes,
        reader: &BlockReader,
        pages: &EntryPages,
        translation: &IndexTranslation,
    ) -> Result<Self, BlockError> {
        let mut summaries = Vec::new();
        pages.for_each_page(|located| {
            let LocatedPage {
                page, first_name_index, ..
            } = located;
            summaries.push(PageSummary {
                partitions: page.get_partitions(),
                forwarded_units: page.get_all_units(),
                is_whole: true,
                bytes: located.bytes.start as u32..located.bytes.end as u32,
                first_entry_index: located.first_entry_index as u32,
                names: first_name_index as u32..(first_name_index + page.count_names()) as u32,
                entry_bytes: estimate_entry_bytes(&page, page.count_rows()),
            });
            Some(())
        })?;
        Ok(Self {
            encoded: block.slice_ref(pages.as_bytes()),
            pages: summaries,
            entry_count: reader.entry_count(),
            attributes_indexes: translation.attributes.clone(),
            indexes: TranslatedIndexes::new(reader, pages, translation)?,
            hot_partitions: pages.get_hot_partitions().to_vec(),
        })
    }

    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    pub fn memory_bytes(&self) -> usize {
        let indexes_bytes = size_of_val(&self.attributes_indexes[..]) + self.indexes.memory_bytes();
        self.encoded.len() + indexes_bytes + size_of_val(&self.pages[..])
    }

    /// Stops forwarding the units that can have rows of `partitions`, and calls `visit_rows` with them. Their
    /// indexes are translated.
    pub fn decode_partitions(
        &mut self,
        partitions: &PartitionSet,
        server_name_count: usize,
        visit_rows: &mut dyn FnMut(&RowColumns),
    ) -> Result<(), BlockError> {
        for summary in &mut self.pages {
            let Some((page, units)) = summary.find_units(&self.encoded, partitions) else {
                continue;
            };
            (self.indexes)
                .decode_units(
                    (&page, summary.names.start as usize),
                    units,
                    server_name_count,
                    visit_rows,
                )
                .ok_or(BlockError::InvalidRowGroup(summary.first_entry_index))?;
            summary.is_whole = false;
            summary.forwarded_units &= !units;
            let row_counts = page.iter_parts(summary.forwarded_units).map(|part| part.row_count);
            summary.entry_bytes = estimate_entry_bytes(&page, row_counts.sum());
        }
        Ok(())
    }

    /// Returns about the unpacked size of the forwarded entries of `partitions`. It must fall with their number, or a holder
    /// would divide a large unit into one response for each partition.
    pub fn estimate_entry_bytes(&self, partitions: &PartitionSet) -> usize {
        let estimate_page_bytes = |summary: &PageSummary| {
            let overlaps = partitions.iter_overlaps(summary.partitions.clone());
            match overlaps.map(|range| range.len()).sum::<usize>() {
                0 => 0,
                overlap_count => (summary.entry_bytes as usize * overlap_count).div_ceil(summary.partitions.len()),
            }
        };
        self.pages.iter().map(estimate_page_bytes).sum()
    }

    /// Returns the forwarded units that can have rows of `partitions`, unless there are none.
    pub fn select_units(&self, partitions: &PartitionSet) -> Option<Segment<'_>> {
        let mut segment = Segment {
            block: self,
            whole_pages: Vec::new(),
            page_count: 0,
            parts: Vec::new(),
        };
        for summary in &self.pages {
            let overlap = partitions.iter_overlaps(summary.partitions.clone()).next();
            if summary.is_whole && overlap.as_ref() == Some(&summary.partitions) {
                segment.page_count += 1;
                match segment.whole_pages.last_mut() {
                    Some([names, bytes]) if bytes.end == summary.bytes.start => {
                        (names.end, bytes.end) = (summary.names.end, summary.bytes.end);
                    }
                    _ => segment.whole_pages.push([summary.names.clone(), summary.bytes.clone()]),
                }
            } else if let Some((page, units)) = overlap.and_then(|_| summary.find_units(&self.encoded, partitions)) {
                let name_indexes = &self.indexes.name_indexes[summary.names.start as usize..];
                for part in page.iter_parts(units) {
                    segment.page_count += 1;
                    segment.parts.push((&name_indexes[part.names.clone()], part));
                }
            }
        }
        (segment.page_count > 0).then_some(segment)
    }
}

impl PageSummary {
    /// Returns the page in `encoded` and its forwarded units that can have rows of `partitions`, unless there are none.
    #[inline(always)]
    fn find_units<'a>(&self, encoded: &'a [u8], partitions: &PartitionSet) -> Option<(Page<'a>, UnitMask)> {
        partitions.iter_overlaps(self.partitions.clone()).next()?;
        let page = Page::take_from(&mut &encoded[self.bytes.start as usize..]).expect("the page was parsed before");
        let units = page.find_units(partitions) & self.forwarded_units;
        (units != 0).then_some((page, units))
    }
}

/// Some units of a block.
pub(crate) struct Segment<'a> {
    block: &'a ForwardedBlock,
    /// The server name indexes and the bytes of adjacent pages.
    whole_pages: Vec<[Range<u32>; 2]>,
    /// Each with its server name indexes.
    parts: Vec<(&'a [[u8; NAME_INDEX_BYTES]], PagePart<'a>)>,
    page_count: u32,
}

impl Segment<'_> {
    fn iter_name_indexes(&self) -> impl Iterator<Item = &[[u8; NAME_INDEX_BYTES]]> {
        let whole = (self.whole_pages.iter())
            .map(|[names, _]| &self.block.indexes.name_indexes[names.start as usize..names.end as usize]);
        (whole.chain(self.parts.iter().map(|&(names, _)| names))).filter(|names| !names.is_empty())
    }

    fn iter_sections(&self) -> impl Iterator<Item = &[u8]> {
        let whole =
            (self.whole_pages.iter()).map(|[_, bytes]| &self.block.encoded[bytes.start as usize..bytes.end as usize]);
        whole.chain(self.parts.iter().flat_map(|(_, part)| part.iter_sections()))
    }

    /// Returns about the size that `write_to` appends.
    pub fn estimate_packed_bytes(&self) -> usize {
        let lengths = (self.iter_name_indexes().map(size_of_val)).chain(self.iter_sections().map(<[u8]>::len));
        size_of::<SegmentHeader>() + size_of_val(&self.block.attributes_indexes[..]) + lengths.sum::<usize>()
    }

    pub fn write_to(&self, writer: &mut FrameWriter) {
        writer.push_value(&SegmentHeader {
            attributes_count: self.block.attributes_indexes.len() as u32,
            name_count: self.iter_name_indexes().map(|names| names.len() as u32).sum(),
            page_count: self.page_count,
        });
        writer.push_attributes_indexes(self.block.attributes_indexes.iter().copied());
        self.iter_name_indexes()
            .for_each(|names| writer.push_name_indexes(names));
        self.iter_sections().for_each(|section| writer.push_bytes(section));
    }
}
