//! A run of records together with where an exporter saw them.

use crate::link::row_group::{RowBits, RowGroup, collect_row_bits};
use crate::observation::RouterPath;
use crate::values::CHUNK_ROW_COUNT;
use crate::{ExportDomain, Observation};
use fearless_simd::{Level, dispatch};
use splitpath_record::{Address, ExportStream, ROW_CAPACITY, Record, RecordColumns, RecordRun, SelectedRow};

/// Sums over the records of a run, which several statistics need.
#[derive(Clone, Copy)]
pub(crate) struct RunSummary {
    pub min_start_ms: u64,
    pub max_start_ms: u64,
    pub max_end_ms: u64,
    pub byte_count: u128,
    pub row_bits: RowBits,
}

impl RunSummary {
    fn from_run(RecordRun { columns, rows, .. }: RecordRun) -> Self {
        dispatch!(Level::new(), simd => {
            let group = RowGroup::from_rows(simd, columns, collect_row_bits(rows));
            Self {
                min_start_ms: group.time_ms.start,
                max_start_ms: group.max_start_ms,
                max_end_ms: group.time_ms.end,
                byte_count: group.byte_count,
                row_bits: group.bits,
            }
        })
    }
}

/// One or more records of one observation domain.
#[derive(Clone, Copy)]
pub struct ExportedRun<'a> {
    pub records: RecordRun<'a>,
    pub exporter: Option<Address>,
    /// The address in the records, which replaces the sender's if a mapping names it.
    pub stated_exporter: Option<Address>,
    pub(crate) domain_id: u32,
    /// See `ExportDomain::process_index`.
    pub(crate) process_index: u16,
    /// By row index. `None` if the template has no interfaces.
    pub(crate) paths: Option<&'a [RouterPath; ROW_CAPACITY]>,
    pub(crate) summary: RunSummary,
    /// The row indexes that stand for the reverse halves of two-way records.
    pub(crate) reverse_bits: RowBits,
    /// For assumptions and profiles. A single record has only the exporter's address.
    pub stream: ExportStream,
    /// For a row of another collector, this is its end.
    pub export_ms: u64,
}

impl<'a> ExportedRun<'a> {
    pub(crate) fn new(
        records: RecordRun<'a>,
        exporter: Option<Address>,
        domain_id: u32,
        paths: Option<&'a [RouterPath; ROW_CAPACITY]>,
    ) -> Self {
        let summary = RunSummary::from_run(records);
        Self {
            stream: ExportStream {
                exporter: exporter.map(Into::into),
                ..ExportStream::default()
            },
            export_ms: summary.max_end_ms,
            records,
            exporter,
            domain_id,
            stated_exporter: None,
            process_index: 0,
            paths,
            summary,
            reverse_bits: RowBits::MAX << CHUNK_ROW_COUNT,
        }
    }

    pub(crate) fn get_domain(&self) -> ExportDomain {
        ExportDomain {
            exporter: self.exporter.map(Into::into),
            id: self.domain_id,
            process_index: self.process_index,
        }
    }

    #[inline(always)]
    pub(crate) fn get_path(&self, row: SelectedRow) -> RouterPath {
        self.paths.map(|paths| paths[row.index()]).unwrap_or_default()
    }

    pub fn get_observation(&self, row: SelectedRow) -> Observation {
        self.get_path(row).to_observation(self.exporter, self.domain_id)
    }
}

/// Presents single records as runs.
pub struct RunBuffer {
    columns: Box<RecordColumns>,
    paths: Box<[RouterPath; ROW_CAPACITY]>,
    text: Vec<u8>,
    rows: Vec<SelectedRow>,
}

impl Default for RunBuffer {
    fn default() -> Self {
        Self {
            columns: Box::default(),
            paths: Box::new([RouterPath::default(); _]),
            text: Vec::new(),
            rows: Default::default(),
        }
    }
}

impl RunBuffer {
    pub fn create_run(&mut self, record: &Record, observation: &Observation) -> ExportedRun<'_> {
        self.create_long_run(&[(*record, *observation)])
    }

    /// Takes 1 to 64 records of one observation domain.
    #[inline]
    pub fn create_long_run(&mut self, records: &[(Record, Observation)]) -> ExportedRun<'_> {
        self.text.clear();
        self.rows.clear();
        for (index, (record, observation)) in records.iter().enumerate() {
            self.rows.push(self.columns.set_record(index, record, &mut self.text));
            self.paths[index] = RouterPath::from_observation(observation);
        }
        let (_, observation) = records[0];
        let records = RecordRun {
            columns: &self.columns,
            rows: &self.rows,
            text: &self.text,
        };
        ExportedRun::new(records, observation.exporter, observation.domain, Some(&self.paths))
    }
}
