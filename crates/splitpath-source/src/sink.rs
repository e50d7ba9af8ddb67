//! The destination of a file's records.

use crate::SubscriberPrefixes;
use splitpath_record::{AttributesKey, BatchBuilder, Record};

/// Pushes records into a batch, and keeps the range of their starts.
///
/// It is a concrete type, so that a decoder's loop compiles together with the builder.
pub struct RecordSink<'a> {
    builder: &'a mut BatchBuilder,
    piece_limit: usize,
    pub(crate) record_count: u64,
    pub(crate) min_start_ms: u64,
    /// Covers only the starts up to `max_plausible_start_ms`.
    pub(crate) max_start_ms: u64,
    max_plausible_start_ms: u64,
    pub(crate) implausible_count: u64,
    /// Set by the decoder for the duration of a `decode_run`.
    pub(crate) subscriber_prefixes: Option<SubscriberPrefixes>,
}

impl<'a> RecordSink<'a> {
    /// The sink is full when `builder` holds `piece_limit` records.
    pub(crate) fn new(builder: &'a mut BatchBuilder, piece_limit: usize, max_plausible_start_ms: Option<u64>) -> Self {
        Self {
            builder,
            piece_limit,
            record_count: 0,
            min_start_ms: u64::MAX,
            max_start_ms: 0,
            max_plausible_start_ms: max_plausible_start_ms.unwrap_or(u64::MAX),
            implausible_count: 0,
            subscriber_prefixes: None,
        }
    }

    #[inline(always)]
    pub(crate) fn is_full(&self) -> bool {
        self.builder.is_full(self.piece_limit)
    }

    #[inline(always)]
    pub(crate) fn push_record(&mut self, record: &Record, key: Option<AttributesKey>) {
        self.record_count += 1;
        self.min_start_ms = self.min_start_ms.min(record.start_ms);
        if record.start_ms <= self.max_plausible_start_ms {
            self.max_start_ms = self.max_start_ms.max(record.start_ms);
        } else {
            self.implausible_count += 1;
        }
        match &self.subscriber_prefixes {
            None => self.builder.push_with_key(record, key),
            Some(prefixes) => push_with_direction(self.builder, prefixes, *record),
        }
    }
}

/// Takes a copy, so that the caller's record can stay in registers.
#[inline(never)]
fn push_with_direction(builder: &mut BatchBuilder, prefixes: &SubscriberPrefixes, record: Record) {
    builder.push(&prefixes.assign_direction(record));
}
