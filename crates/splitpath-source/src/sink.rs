//! The destination of a file's records.

use crate::SubscriberPrefixes;
use crate::tally::RecordTally;
use splitpath_record::{AttributesKey, BatchBuilder, Record};

/// Decides what the builder gets of the record that the tally has just counted.
pub(crate) type RecordFilter<'a> = dyn FnMut(&Record, &RecordTally, &mut BatchBuilder) + 'a;

/// Tallies records, and pushes them into a batch.
///
/// It is a concrete type, so that a decoder's loop compiles together with the builder.
pub struct RecordSink<'a> {
    builder: &'a mut BatchBuilder,
    piece_limit: usize,
    pub(crate) tally: &'a mut RecordTally,
    filter: Option<&'a mut RecordFilter<'a>>,
    /// Set by the decoder for the duration of a `decode_run`.
    pub(crate) subscriber_prefixes: Option<SubscriberPrefixes>,
}

impl<'a> RecordSink<'a> {
    /// The sink is full when `builder` holds `piece_limit` records.
    pub(crate) fn new(
        builder: &'a mut BatchBuilder,
        piece_limit: usize,
        tally: &'a mut RecordTally,
        filter: Option<&'a mut RecordFilter<'a>>,
    ) -> Self {
        Self {
            builder,
            piece_limit,
            tally,
            filter,
            subscriber_prefixes: None,
        }
    }

    #[inline(always)]
    pub(crate) fn is_full(&self) -> bool {
        self.builder.is_full(self.piece_limit)
    }

    #[inline(always)]
    pub(crate) fn push_record(&mut self, record: &Record, key: Option<AttributesKey>) {
        self.tally.add_record(record);
        match (&self.filter, &self.subscriber_prefixes) {
            (None, None) => self.builder.push_with_key(record, key),
            _ => self.push_copy(*record),
        }
    }

    /// Takes a copy, so that the caller's record can stay in registers.
    #[inline(never)]
    fn push_copy(&mut self, record: Record) {
        let record = self
            .subscriber_prefixes
            .as_ref()
            .map_or(record, |prefixes| prefixes.assign_direction(record));
        match &mut self.filter {
            Some(filter_record) => filter_record(&record, self.tally, self.builder),
            None => self.builder.push(&record),
        }
    }
}
