//! Replaces the AVX-512 module on other architectures.

use super::record_parser::RecordParser;
use splitpath_record::Record;

pub(super) enum VectorReader {}

impl VectorReader {
    pub fn new(_delimiter: u8, _terminator: u8, _field_count: usize, _field_indexes: &[u16]) -> Option<Box<Self>> {
        None
    }

    pub fn decode_row(&mut self, _: &[u8], _: &mut RecordParser, _: impl FnOnce(&Record)) -> Option<usize> {
        match *self {}
    }

    pub fn scan_rows(&mut self, _: &[u8], _: &mut RecordParser, _: &mut u64) -> usize {
        match *self {}
    }
}
