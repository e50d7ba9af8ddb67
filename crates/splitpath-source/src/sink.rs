//! The destination of a file's records.

use crate::SubscriberPrefixes;
use crate::tally::RecordTally;
use splitpath_record::{AttributesKey, BatchBuilder, Record};

/// Decides what the builder gets of a record.
pub(crate) type RecordFilter<'a> = dyn FnMut(&Record, &mut BatchBuilder) + 'a;

/// Tallies records, and pushes them into a batch.
///
/// It is a concrete type, so that a decoder's loop compiles together with the builder.
pub struct RecordSink<'a> {
    pub(crate) builder: &'a mut BatchBuilder,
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

    /// Pushes records until the sink is full, and returns their number. `times_ms` has the starts and the ends of all.
    #[inline(always)]
    pub(crate) fn push_records<'b>(
        &mut self,
        times_ms: [&[u64]; 2],
        get_record: impl Fn(usize) -> (Record<'b>, Option<AttributesKey>),
    ) -> usize {
        let mut pushed_count = 0;
        if self.filter.is_some() || self.subscriber_prefixes.is_some() {
            while pushed_count < times_ms[0].len() && !self.is_full() {
                self.push_copy(get_record(pushed_count).0);
                pushed_count += 1;
            }
        } else {
            pushed_count = push_unchanged(self.builder, self.piece_limit, times_ms[0].len(), &get_record);
        }
        self.tally.add_records(
            times_ms.map(|times_ms| &times_ms[..pushed_count]),
            #[inline(always)]
            |index| get_record(index).0,
        );
        pushed_count
    }

    /// Takes a copy, so that the caller's record can stay in registers.
    #[inline(never)]
    fn push_copy(&mut self, record: Record) {
        let record = self
            .subscriber_prefixes
            .as_ref()
            .map_or(record, |prefixes| prefixes.assign_direction(record));
        match &mut self.filter {
            Some(filter_record) => filter_record(&record, self.builder),
            None => self.builder.push(&record),
        }
    }
}

/// As a parameter, `builder` is known to overlap nothing that `get_record` reads, which then stays in registers.
#[inline(always)]
fn push_unchanged<'a>(
    builder: &mut BatchBuilder,
    piece_limit: usize,
    record_count: usize,
    get_record: &impl Fn(usize) -> (Record<'a>, Option<AttributesKey>),
) -> usize {
    for index in 0..record_count {
        if builder.is_full(piece_limit) {
            return index;
        }
        let (record, key) = get_record(index);
        builder.push_with_key(&record, key);
    }
    record_count
}
