//! Replaces the AVX-512 module on other architectures.

use super::record_parser::RecordParser;
use crate::RecordSink;
use splitpath_record::Record;

pub(super) enum CsvSplitter {}
pub(super) enum JsonSplitter {}

/// Never constructed.
pub(super) struct VectorReader<S>(std::marker::PhantomData<S>, std::convert::Infallible);

impl VectorReader<CsvSplitter> {
    pub fn for_csv(_delimiter: u8, _terminator: u8, _field_count: usize, _field_indexes: &[u16]) -> Option<Box<Self>> {
        None
    }
}

impl VectorReader<JsonSplitter> {
    pub fn for_json() -> Option<Box<Self>> {
        None
    }
}

impl<S> VectorReader<S> {
    pub fn decode_row(&mut self, _: &[u8], _: &mut RecordParser, _: &mut dyn FnMut(&Record)) -> Option<usize> {
        match self.1 {}
    }

    pub fn decode_run(&mut self, _: &[u8], _: &mut RecordParser, _: &mut RecordSink) -> (usize, usize) {
        match self.1 {}
    }

    pub fn scan_rows(&mut self, _: &[u8], _: &mut RecordParser, _: &mut u64) -> usize {
        match self.1 {}
    }
}
