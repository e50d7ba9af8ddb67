//! A sequence of encoded flows, in three columns: the rows, the end of each extension, and the extensions.
//!
//! The flows that have an extension come last, so the others need no offset.

use crate::flow::{FlowRow, StoredFlow};
use crate::{append_value, take_value};
use std::ops::Range;

pub(crate) type ExtensionEnd = [u8; size_of::<u32>()];

#[derive(Clone, Copy)]
pub(crate) struct FlowColumns<'a> {
    pub rows: &'a [FlowRow],
    pub extension_ends: &'a [ExtensionEnd],
    pub extensions: &'a [u8],
}

impl<'a> FlowColumns<'a> {
    /// Inverts `write_to`, and removes the columns from `input`. It does not validate the extensions' content.
    pub fn take_from(input: &mut &'a [u8]) -> Option<Self> {
        let [rows, extension_ends, extensions]: [&[u8]; 3] = take_value(input)?;
        let ((rows, []), (extension_ends, [])) = (rows.as_chunks(), extension_ends.as_chunks()) else {
            return None;
        };
        let ends = extension_ends.iter().map(|&end| u32::from_le_bytes(end) as usize);
        let is_valid = extension_ends.len() <= rows.len() && ends.chain([extensions.len()]).is_sorted();
        is_valid.then_some(Self {
            rows,
            extension_ends,
            extensions,
        })
    }

    pub fn write_to(self, output: &mut Vec<u8>) {
        for column in [
            self.rows.as_flattened(),
            self.extension_ends.as_flattened(),
            self.extensions,
        ] {
            append_column(output, column);
        }
    }

    pub fn size_bytes(self) -> usize {
        size_of_val(self.rows) + size_of_val(self.extension_ends) + self.extensions.len()
    }

    #[inline(always)]
    pub fn get_flow(self, flow_index: usize) -> StoredFlow<'a> {
        let extension_index = flow_index.checked_sub(self.rows.len() - self.extension_ends.len());
        StoredFlow {
            row: &self.rows[flow_index],
            extension: extension_index.map_or(&[], |index| &self.extensions[self.locate_extension(index)]),
        }
    }

    #[inline(always)]
    fn locate_extension(self, extension_index: usize) -> Range<usize> {
        let get_end = |index: usize| u32::from_le_bytes(self.extension_ends[index]) as usize;
        extension_index.checked_sub(1).map_or(0, get_end)..get_end(extension_index)
    }
}

/// Appends `column` as a postcard byte string.
pub(crate) fn append_column(output: &mut Vec<u8>, column: &[u8]) {
    append_value(output, &column.len());
    output.extend_from_slice(column);
}
