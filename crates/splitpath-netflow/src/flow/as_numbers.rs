//! The AS numbers that an exporter states for both endpoints.

use crate::element::Target;
use crate::values::{CHUNK_ROW_COUNT, ColumnValue, RowChunk};
use splitpath_record::{RecordColumns, is_valid_as_number};

/// RFC 6793: it replaces a number that exceeds a field of 2 bytes.
const AS_TRANS: u32 = 23456;

/// Sets `as_numbers` of both halves of each row.
#[inline(always)]
pub(super) fn read_as_numbers(chunk: &RowChunk, records: &mut RecordColumns) {
    if !chunk.has_target(Target::SourceAs) && !chunk.has_target(Target::DestinationAs) && !records.has_as_numbers {
        return;
    }
    let mut has_as_numbers = false;
    for (side, target) in [Target::SourceAs, Target::DestinationAs].into_iter().enumerate() {
        let mut numbers = [0; CHUNK_ROW_COUNT];
        chunk.read_values(target, &mut numbers, u32::from_field);
        for (index, number) in numbers.iter_mut().enumerate() {
            *number *= u32::from((index < chunk.row_count()) & is_valid_as_number(*number) & (*number != AS_TRANS));
            has_as_numbers |= *number != 0;
        }
        records.as_numbers[side][..CHUNK_ROW_COUNT].copy_from_slice(&numbers);
        records.as_numbers[1 - side][CHUNK_ROW_COUNT..].copy_from_slice(&numbers);
    }
    records.has_as_numbers = has_as_numbers;
}
