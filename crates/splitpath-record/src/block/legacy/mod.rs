//! The rows of block versions 3 and 4: [record tags](record_tags), which version 3 lacks, and row groups of up to 512
//! entries in columns.

mod column;
mod layout;
mod mantissa;
mod record_tags;
mod row_group_reader;
mod row_group_writer;

use super::attributes_dictionary::AttributesDictionary;
use super::header::{BlockHeader, TAGGED_VERSION, UNTAGGED_VERSION};
use crate::{BlockEntry, BlockError, BlockReader, RecordDigest};
use layout::{Columns, ENTRY_PREFIX_WIDTH, ROW_GROUP_ENTRY_COUNT};
use mantissa::PADDING_BYTES;
use record_tags::{assign_tags, encode_tag_word, read_tag_words};
use row_group_reader::RowGroupReader;
use row_group_writer::write_row_group;

pub(super) struct RowGroups<'a> {
    tag_words: Option<&'a [[u8; 8]]>,
    encoded: &'a [u8],
}

impl<'a> RowGroups<'a> {
    /// `input` follows the dictionaries of a block.
    pub fn parse(version: u8, header: &BlockHeader, mut input: &'a [u8]) -> Option<Self> {
        let tag_words = match version {
            UNTAGGED_VERSION => None,
            _ => Some(read_tag_words(&mut input)?),
        };
        (u64::from(header.entry_count) * u64::from(ENTRY_PREFIX_WIDTH) <= input.len() as u64 * 8).then_some(Self {
            tag_words,
            encoded: input,
        })
    }

    /// Sets the `record_tag` of `pieces`, which has either all copies of a piece of this block, or none.
    pub fn assign_record_tags(&self, pieces: &mut [RecordDigest]) {
        assign_tags(self.tag_words, pieces);
    }

    /// See [`BlockReader::for_each_burst`].
    pub fn for_each_burst(
        &self,
        block: &BlockReader,
        visit_burst: &mut dyn FnMut(&[BlockEntry]),
    ) -> Result<(), BlockError> {
        let protocols = Vec::from_iter(block.attributes().iter().map(|attributes| attributes.protocol));
        let mut entries = Vec::new();
        RowGroupReader::with_reused(|reader| {
            let mut input = self.encoded;
            let mut entry_index = 0;
            while entry_index < block.entry_count() {
                let group = reader
                    .load_row_group(&mut input, &protocols, block.server_name_count())
                    .filter(|group| entry_index + group.entry_count <= block.entry_count())
                    .ok_or(BlockError::InvalidRowGroup(entry_index as u32))?;
                entry_index += group.entry_count;
                entries.clear();
                entries.extend((0..group.entry_count).map(|index| group.get_entry(index)));
                entries.chunks(super::MAX_BURST_LENGTH).for_each(&mut *visit_burst);
            }
            Ok(())
        })
    }
}

/// Appends a builder's `block` to `output` in version 4, which has no remote AS.
pub(crate) fn append_in_version_4(block: &[u8], output: &mut Vec<u8>) {
    let reader = BlockReader::parse(block).expect("a new block is valid");
    let mut entries = Vec::with_capacity(reader.entry_count());
    let mut tag_words = Vec::new();
    let mut tags = reader.iter_record_tags();
    let add_entry = |entry: &BlockEntry| {
        entries.push(*entry);
        for record in entry.records() {
            let record_tag = tags.take_tag(record);
            if record_tag != 0 {
                let piece = RecordDigest::from_record(&reader.resolve_record(entry, record));
                tag_words.push(encode_tag_word(&RecordDigest { record_tag, ..piece }));
            }
        }
    };
    reader.for_each_entry(add_entry).expect("a new block is valid");
    let mut dictionary = AttributesDictionary::default();
    (reader.attributes().iter()).for_each(|attributes| _ = dictionary.intern_attributes(attributes));
    let (header, stored_names) = reader.get_header_and_names();
    output.push(TAGGED_VERSION);
    postcard::to_extend(header, output).expect("a Vec accepts any header");
    for section in [
        dictionary.terms.as_bytes(),
        dictionary.combinations.as_bytes(),
        stored_names,
    ] {
        output.extend_from_slice(section);
    }
    output.extend((tag_words.len() as u32).to_le_bytes());
    output.extend_from_slice(tag_words.as_flattened());
    let mut columns = Columns::allocate();
    for entries in entries.chunks(ROW_GROUP_ENTRY_COUNT) {
        write_row_group(entries, reader.attributes(), &mut columns, output);
    }
    output.extend([0; PADDING_BYTES]);
}
