//! One link's records of a shared decoder, kept in columns until that link's builder takes them.

use splitpath_netflow::RecordOutput;
use splitpath_record::{BatchBuilder, ROW_CAPACITY, Record, RecordColumns, RecordRun, RowSelection, SelectedRow};

/// About 1.7 MB for each link.
const MAX_SPARE_RUN_COUNT: usize = 128;

#[derive(Default)]
struct OwnedRun {
    columns: RecordColumns,
    rows: RowSelection,
    text: Vec<u8>,
}

impl OwnedRun {
    fn len(&self) -> usize {
        self.rows.as_slice().len()
    }

    fn as_run(&self) -> RecordRun<'_> {
        RecordRun {
            columns: &self.columns,
            rows: self.rows.as_slice(),
            text: &self.text,
        }
    }
}

/// Emptied runs. A new one costs more to allocate and to zero than to fill.
#[derive(Default)]
#[allow(clippy::vec_box, reason = "they move between threads")]
pub(super) struct SpareRuns(Vec<Box<OwnedRun>>);

#[derive(Default)]
pub(super) struct RunQueue {
    /// All but the last are full.
    runs: Vec<Box<OwnedRun>>,
    spare_runs: SpareRuns,
}

impl RunQueue {
    pub fn len(&self) -> usize {
        (self.runs.split_last()).map_or(0, |(last, full)| full.len() * ROW_CAPACITY + last.len())
    }

    /// Removes the records, and keeps the spare runs.
    pub fn take_records(&mut self) -> Self {
        Self {
            runs: std::mem::take(&mut self.runs),
            spare_runs: SpareRuns::default(),
        }
    }

    /// Moves runs from `added` here, up to a limit, and frees the others.
    pub fn add_spare_runs(&mut self, added: &mut SpareRuns) {
        let free_count = MAX_SPARE_RUN_COUNT.saturating_sub(self.spare_runs.0.len());
        self.spare_runs.0.extend(added.0.drain(..).take(free_count));
    }

    /// Pushes all records into `builder`, or returns false and pushes none if they may not fit.
    pub fn move_into_batch(&mut self, builder: &mut BatchBuilder, spare_runs: &mut SpareRuns) -> bool {
        let sizes = self
            .runs
            .iter()
            .flat_map(|run| run.as_run().iter_records())
            .map(|record| {
                let text_bytes = record.app_protocol.len() + record.server_name.len() + record.content_type.len();
                (record.start_ms..record.end_ms, text_bytes)
            });
        let has_space = builder.reserve_space(sizes);
        if has_space {
            for mut run in self.runs.drain(..) {
                assert_eq!(builder.push_run(run.as_run()), run.len(), "the space was reserved");
                run.rows.set_rows(std::iter::empty(), 0);
                run.text.clear();
                spare_runs.0.push(run);
            }
        }
        has_space
    }

    /// Returns the last run, which has space for a record.
    fn open_run(&mut self) -> &mut OwnedRun {
        if self.runs.last().is_none_or(|run| run.len() == ROW_CAPACITY) {
            self.runs.push(self.spare_runs.0.pop().unwrap_or_default());
        }
        self.runs.last_mut().expect("a run was just added")
    }
}

impl RecordOutput for RunQueue {
    fn emit_record(&mut self, record: &Record) {
        let owned = self.open_run();
        let row = owned.columns.set_record(owned.len(), record, &mut owned.text);
        owned.rows.push_if(true, row);
    }

    fn emit_run(&mut self, mut run: RecordRun) {
        while !run.rows.is_empty() {
            let owned = self.open_run();
            let first_index = owned.len();
            let (rows, rest) = run.rows.split_at(run.rows.len().min(ROW_CAPACITY - first_index));
            owned
                .columns
                .copy_rows(first_index, RecordRun { rows, ..run }, &mut owned.text);
            for (row, index) in rows.iter().zip(first_index..) {
                owned.rows.push_if(true, SelectedRow::new(index, row.direction));
            }
            run.rows = rest;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::{Direction, Endpoint, Role};
    use std::net::IpAddr;

    #[test]
    fn selected_rows_keep_every_field_across_runs() {
        let mut random = fastrand::Rng::with_seed(1);
        let texts: [&[u8]; 3] = [b"", b"tls", b"example.org"];
        let mut source = RunQueue::default();
        for index in 0..4 * ROW_CAPACITY {
            let [sender, destination] = [(); 2].map(|()| Endpoint {
                address: IpAddr::from(random.u128(..).to_be_bytes()).into(),
                port: random.u16(..),
            });
            // Every second run has no evidence.
            let [app_protocol, server_name, content_type] =
                [(); 3].map(|()| texts[random.usize(..3) * (index / ROW_CAPACITY % 2)]);
            source.emit_record(&Record {
                start_ms: random.u64(..),
                end_ms: random.u64(..),
                protocol: random.u8(..),
                source: sender,
                destination,
                byte_count: random.u64(..),
                packet_count: random.u64(..),
                direction: [Direction::In, Direction::Out][random.usize(..2)],
                tcp_flags: random.u8(..),
                role: [Role::Client, Role::Server][random.usize(..2)],
                is_bypassed: random.bool(),
                is_estimate: random.bool(),
                as_numbers: [random.u32(..), 1],
                app_protocol,
                server_name,
                content_type,
            });
        }
        let mut queue = RunQueue::default();
        let mut expected = Vec::new();
        for run in source.runs.iter().map(|run| run.as_run()) {
            let rows = Vec::from_iter(run.rows.iter().copied().filter(|_| random.u8(..4) > 0));
            expected.extend(rows.iter().map(|&row| run.get_record(row)));
            queue.emit_run(RecordRun { rows: &rows, ..run });
        }
        assert!(
            queue
                .runs
                .iter()
                .flat_map(|run| run.as_run().iter_records())
                .eq(expected)
        );
    }
}
