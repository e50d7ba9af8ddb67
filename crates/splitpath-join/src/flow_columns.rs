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
    /// Inverts `write_flows`, and removes the columns from `input`. It does not validate the extensions' content.
    pub fn take_from(input: &mut &'a [u8]) -> Option<Self> {
        let [rows, extension_ends, extensions]: [&[u8]; 3] = take_value(input)?;
        let ((rows, []), (extension_ends, [])) = (rows.as_chunks(), extension_ends.as_chunks()) else {
            return None;
        };
        let ends = extension_ends.iter().map(|&end| u32::from_le_bytes(end) as usize);
        let bounds = std::iter::once(0).chain(ends).chain([extensions.len() + 1]);
        let is_valid = extension_ends.len() <= rows.len() && bounds.is_sorted_by(|left, right| left < right);
        is_valid.then_some(Self {
            rows,
            extension_ends,
            extensions,
        })
    }

    /// Appends the columns of `flows`, in which those with an extension come last, as postcard byte strings.
    pub fn write_flows(flows: &[StoredFlow], output: &mut Vec<u8>) {
        append_value(output, &(flows.len() * size_of::<FlowRow>()));
        flows.iter().for_each(|flow| output.extend_from_slice(flow.row));
        let extended = &flows[flows.partition_point(|flow| flow.extension.is_empty())..];
        append_value(output, &(extended.len() * size_of::<ExtensionEnd>()));
        let mut end = 0;
        for flow in extended {
            end += flow.extension.len();
            output.extend_from_slice(&(end as u32).to_le_bytes());
        }
        append_value(output, &end);
        extended
            .iter()
            .for_each(|flow| output.extend_from_slice(flow.extension));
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
