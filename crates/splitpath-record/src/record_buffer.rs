//! Owned copies of records, for those that a decoder emits before their destination can take them.

use crate::{Record, RecordDigest};
use std::collections::VecDeque;
use std::ops::Range;

/// A first-in, first-out queue of records.
#[derive(Default)]
pub struct RecordBuffer {
    /// Each record without its evidence, and the lengths of its three evidence fields.
    records: VecDeque<(Record<'static>, [usize; 3])>,
    /// The concatenated evidence. That of the first record starts at `text_offset`.
    text: Vec<u8>,
    text_offset: usize,
}

impl RecordBuffer {
    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the range from the earliest start to the latest end.
    pub fn get_time_range_ms(&self) -> Range<u64> {
        let times_ms = self.records.iter().map(|(record, _)| record.start_ms..record.end_ms);
        times_ms
            .reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
            .unwrap_or_default()
    }

    pub fn sum_bytes(&self) -> u128 {
        self.records
            .iter()
            .map(|(record, _)| u128::from(record.byte_count))
            .sum()
    }

    pub fn clear(&mut self) {
        self.records.clear();
    }

    pub fn list_digests(&self) -> Vec<RecordDigest> {
        self.records
            .iter()
            .map(|(record, _)| RecordDigest::from_record(record))
            .collect()
    }

    pub fn push_record(&mut self, record: &Record) {
        if self.is_empty() {
            self.text.clear();
            self.text_offset = 0;
        }
        let evidence = [record.app_protocol, record.server_name, record.content_type];
        evidence.iter().for_each(|text| self.text.extend_from_slice(text));
        let scalars = Record {
            start_ms: record.start_ms,
            end_ms: record.end_ms,
            protocol: record.protocol,
            source: record.source,
            destination: record.destination,
            byte_count: record.byte_count,
            packet_count: record.packet_count,
            direction: record.direction,
            tcp_flags: record.tcp_flags,
            role: record.role,
            is_bypassed: record.is_bypassed,
            is_estimate: record.is_estimate,
            as_numbers: record.as_numbers,
            app_protocol: &[],
            server_name: &[],
            content_type: &[],
        };
        self.records.push_back((scalars, evidence.map(<[u8]>::len)));
    }

    pub fn pop_record(&mut self) -> Option<Record<'_>> {
        let (scalars, lengths) = self.records.pop_front()?;
        let [app_protocol, server_name, content_type] = lengths.map(|length| {
            self.text_offset += length;
            &self.text[self.text_offset - length..self.text_offset]
        });
        Some(Record {
            app_protocol,
            server_name,
            content_type,
            ..scalars
        })
    }
}
