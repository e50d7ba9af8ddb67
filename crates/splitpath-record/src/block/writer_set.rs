//! The block writers of one batch.
//!
//! Names are looked up in tables that miss the CPU cache, so they wait in a queue while those are prefetched.

use super::names::PaddedName;
use super::writer::{BlockWriter, WriterCaches};
use crate::{AttributesKey, BlockInfo, Record};

const QUEUE_CAPACITY: usize = 64;
/// The number of block writers whose allocations are kept between batches.
const RETAINED_WRITER_COUNT: usize = 16;

#[derive(Clone, Copy)]
struct QueuedName {
    record_index: usize,
    writer_index: usize,
    name: PaddedName,
}

pub(crate) struct WriterSet {
    /// The first `open_count` belong to the current batch.
    writers: Vec<BlockWriter>,
    open_count: usize,
    started_block_count: u64,
    caches: WriterCaches,
    names: Box<[QueuedName; QUEUE_CAPACITY]>,
    name_count: usize,
}

impl WriterSet {
    pub fn new() -> Self {
        Self {
            writers: Vec::new(),
            open_count: 0,
            started_block_count: 0,
            caches: WriterCaches::default(),
            names: Box::new(
                [QueuedName {
                    record_index: 0,
                    writer_index: 0,
                    name: PaddedName::EMPTY,
                }; _],
            ),
            name_count: 0,
        }
    }

    /// Starts a block of the current batch, and returns the index of its writer.
    pub fn start_block(&mut self, slice_start_ms: u64, is_late: bool) -> usize {
        if self.open_count == self.writers.len() {
            self.writers.push(BlockWriter::default());
        }
        self.started_block_count += 1;
        self.writers[self.open_count].start_block(self.started_block_count, slice_start_ms, is_late);
        self.open_count += 1;
        self.open_count - 1
    }

    /// Adds a record that starts in the writer's slice and crosses no interval boundary.
    #[inline(always)]
    pub fn push_record(&mut self, writer_index: usize, record: &Record, key: Option<AttributesKey>) {
        if self.writers[writer_index].is_full() {
            self.free_ring_slots(writer_index);
        }
        let writer = &mut self.writers[writer_index];
        let record_index = writer.add_record(record, key, &mut self.caches);
        if record.server_name.is_empty() {
            return;
        }
        let queued = &mut self.names[self.name_count % QUEUE_CAPACITY];
        (queued.record_index, queued.writer_index) = (record_index, writer_index);
        queued.name.set_name(record.server_name, writer.block_id);
        self.caches.names.prefetch_slot(&queued.name);
        self.name_count += 1;
        if self.name_count == QUEUE_CAPACITY {
            self.drain_queue();
        }
    }

    #[cold]
    fn free_ring_slots(&mut self, writer_index: usize) {
        if self.writers[writer_index].is_window_full(&self.caches) {
            self.drain_queue();
        }
        self.writers[writer_index].free_ring_slots(&mut self.caches);
    }

    #[inline(never)]
    fn drain_queue(&mut self) {
        let (writers, table) = (&mut self.writers[..], &mut self.caches.names);
        let names = &self.names[..std::mem::take(&mut self.name_count)];
        for queued in names {
            writers[queued.writer_index]
                .server_names
                .prefetch_name(&queued.name, table);
        }
        for queued in names {
            let writer = &mut writers[queued.writer_index];
            let name_index = writer.server_names.intern_name(&queued.name, table);
            writer.set_server_name(queued.record_index, name_index + 1);
        }
    }

    /// Returns the blocks in the order of `writer_indexes` and their payload, and begins the next batch.
    pub fn write_blocks(
        &mut self,
        record_count: usize,
        writer_indexes: impl Iterator<Item = usize>,
    ) -> (Vec<BlockInfo>, Vec<u8>) {
        self.drain_queue();
        let writers = &mut self.writers[..std::mem::take(&mut self.open_count)];
        let mut payload = Vec::with_capacity(
            writers
                .iter_mut()
                .map(|writer| writer.close_block(record_count, &mut self.caches))
                .sum(),
        );
        let blocks = writer_indexes
            .map(|writer_index| writers[writer_index].write_block(&mut payload))
            .collect();
        if !writers.is_empty() {
            self.caches.pairing.finish_batch();
        }
        self.writers.truncate(RETAINED_WRITER_COUNT);
        (blocks, payload)
    }
}
