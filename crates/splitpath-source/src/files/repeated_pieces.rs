//! The result of a comparison, and its use when the input is read again.

use splitpath_record::{BatchBuilder, Record};

/// The pieces of a file or a live batch that are already saved.
#[derive(Default)]
pub(super) struct RepeatedPieces {
    /// One bit per piece, in file order.
    words: Vec<u64>,
    pub is_file_saved: bool,
    /// A file that is sent again can lack the earlier record which gave an interim record its start.
    pub min_start_ms: u64,
    pub next_index: usize,
    /// The number of records of which `push_unsaved_pieces` has left out any piece.
    pub repeated_count: u64,
}

impl RepeatedPieces {
    pub fn limit_start<'a>(&self, record: &Record<'a>) -> Record<'a> {
        Record {
            start_ms: record.start_ms.max(self.min_start_ms).min(record.end_ms),
            ..*record
        }
    }

    pub fn insert_piece(&mut self, index: usize) {
        self.words.resize(self.words.len().max(index / 64 + 1), 0);
        self.words[index / 64] |= 1 << (index % 64);
    }

    /// The piece must have been inserted.
    pub fn remove_piece(&mut self, index: usize) {
        self.words[index / 64] &= !(1 << (index % 64));
    }

    fn contains_piece(&self, index: usize) -> bool {
        self.is_file_saved
            || self
                .words
                .get(index / 64)
                .is_some_and(|word| word >> (index % 64) & 1 == 1)
    }

    /// Returns whether the remaining records must pass through `push_unsaved_pieces`.
    pub fn has_effect(&self) -> bool {
        self.is_file_saved || self.min_start_ms > 0 || self.next_index < 64 * self.words.len()
    }

    /// Pushes what is not saved of the file's next record. Returns whether it pushed anything.
    pub fn push_unsaved_pieces(&mut self, record: &Record, builder: &mut BatchBuilder) -> bool {
        let record = self.limit_start(record);
        let previous_count = builder.record_count();
        let mut index = self.next_index;
        record.cut_at_intervals(|_| self.next_index += 1);
        if (index..self.next_index).any(|index| self.contains_piece(index)) {
            self.repeated_count += 1;
            builder.push_selected_pieces(&record, || {
                index += 1;
                !self.contains_piece(index - 1)
            });
        } else {
            builder.push(&record);
        }
        builder.record_count() > previous_count
    }
}
