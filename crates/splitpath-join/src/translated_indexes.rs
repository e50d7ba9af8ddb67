//! What the pages of a block refer to, as indexes of a scatter buffer's dictionaries.

use crate::dictionary::IndexTranslation;
use crate::packed_frame::NAME_INDEX_BYTES;
use splitpath_record::{
    BlockError, BlockReader, EntryPages, Page, PageContext, PageReader, RowAttributes, RowColumns, RowPart, UnitMask,
};

pub(crate) struct TranslatedIndexes {
    attributes: Vec<RowAttributes>,
    /// The block's column of names.
    pub name_indexes: Vec<[u8; NAME_INDEX_BYTES]>,
}

impl TranslatedIndexes {
    /// `pages` are those of `reader`, and their name indexes have at most `NAME_INDEX_BYTES`. `translation` has all of its values.
    pub fn new(reader: &BlockReader, pages: &EntryPages, translation: &IndexTranslation) -> Result<Self, BlockError> {
        let stored_indexes = pages.get_name_indexes().as_chunks().0;
        let mut name_indexes = vec![[0; _]; stored_indexes.len()];
        for (index, &stored) in name_indexes.iter_mut().zip(stored_indexes) {
            let translated = translation.server_names.get(usize::from(u16::from_le_bytes(stored)));
            *index = translated.ok_or(BlockError::InvalidHeader)?.to_le_bytes();
        }
        let attributes = translation.attributes.iter().zip(reader.attributes());
        Ok(Self {
            attributes: Vec::from_iter(
                attributes.map(|(&index, value)| RowAttributes::new(index.into(), value.protocol)),
            ),
            name_indexes,
        })
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.attributes[..]) + size_of_val(&self.name_indexes[..])
    }

    /// Calls `visit_rows` with the rows of `units` of `page`, whose names begin at `first_name_index` of the block's column.
    /// Returns `None` if a row is invalid.
    pub fn decode_units(
        &self,
        (page, first_name_index): (&Page, usize),
        units: UnitMask,
        server_name_count: usize,
        visit_rows: &mut dyn FnMut(&RowColumns),
    ) -> Option<()> {
        let context = PageContext {
            attributes: &self.attributes,
            name_indexes: self.name_indexes[first_name_index..].as_flattened(),
            name_index_bytes: NAME_INDEX_BYTES,
            server_name_count,
        };
        page.prefetch_bytes();
        PageReader::with_reused(|reader| {
            reader.read_stripes((page, &context), units, RowPart::KeysAndRecords, &mut |rows, _| {
                visit_rows(rows);
                Some(())
            })
        })
    }
}
