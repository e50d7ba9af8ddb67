//! Encodes a few of a block's entries, and interns only the dictionary values that they use.

use crate::block_encoder::{BlockEncoder, IndexTranslation};
use crate::scatter_buffer::OpenScatterBuffer;
use splitpath_record::{BlockReader, TapId, UncheckedEntry, UncheckedEntryVisitor};
use std::mem::replace;

pub(crate) struct SelectiveEncoder<'a> {
    tap: TapId,
    block: &'a BlockReader<'a>,
    output: &'a mut OpenScatterBuffer,
    buffer: &'a mut Vec<u8>,
    /// See [`IndexTranslation`]. An element is valid once its flag is set.
    attributes: Vec<(u16, u8)>,
    has_attributes: Vec<bool>,
    server_names: Vec<u16>,
    has_server_name: Vec<bool>,
}

impl<'a> SelectiveEncoder<'a> {
    /// The dictionaries of `output` must have capacity for all values of `block`.
    pub fn new(
        tap: TapId,
        block: &'a BlockReader<'a>,
        output: &'a mut OpenScatterBuffer,
        buffer: &'a mut Vec<u8>,
    ) -> Self {
        Self {
            tap,
            block,
            output,
            buffer,
            attributes: vec![(0, 0); block.attributes().len()],
            has_attributes: vec![false; block.attributes().len()],
            server_names: vec![0; block.server_name_count()],
            has_server_name: vec![false; block.server_name_count()],
        }
    }
}

impl UncheckedEntryVisitor for SelectiveEncoder<'_> {
    fn visit_entries<const ADDRESS_WORDS: usize, const RECORD_COUNT: usize>(
        &mut self,
        entry_count: usize,
        get_entry: impl Fn(usize) -> UncheckedEntry<ADDRESS_WORDS, RECORD_COUNT> + Copy,
    ) -> Option<()> {
        let OpenScatterBuffer { dictionaries, entries } = self.output;
        for record in (0..entry_count).flat_map(|index| get_entry(index).records) {
            let index = record.attributes_index as usize;
            if !replace(self.has_attributes.get_mut(index)?, true) {
                let value = &self.block.attributes()[index];
                self.attributes[index] = (dictionaries.intern_attributes(self.tap, value), value.protocol);
            }
            let index = record.server_name_index as usize;
            if !replace(self.has_server_name.get_mut(index)?, true) {
                self.server_names[index] = dictionaries
                    .server_names
                    .intern_value(self.block.get_server_name(index));
            }
        }
        let translation = IndexTranslation {
            attributes: &self.attributes,
            server_names: &self.server_names,
        };
        BlockEncoder {
            translation,
            entries,
            buffer: self.buffer,
        }
        .visit_entries(entry_count, get_entry)
    }
}
