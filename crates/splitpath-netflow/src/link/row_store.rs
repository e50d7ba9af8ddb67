//! Keeps the rows of many runs, and forms new runs of any of them.

use super::findings::RowClass;
use crate::ExportedRun;
use crate::observation::RouterPath;
use crate::values::CHUNK_ROW_COUNT;
use splitpath_record::{
    Address, Direction, Endpoint, ExportStream, ROW_CAPACITY, Record, RecordColumns, RecordRun, Role, SelectedRow,
    prefetch_element,
};
use std::ops::Range;

/// In rows. The processor drops the prefetches of a whole run if they come at once.
const PREFETCH_DISTANCE: usize = 10;

/// What the rows of one run have in common.
#[derive(Clone, Copy, PartialEq)]
struct RunSource {
    exporter: Option<Address>,
    stated_exporter: Option<Address>,
    domain_id: u32,
    process_index: u16,
    stream: ExportStream,
}

/// It takes two cache lines, where the columns of a row take fifteen.
#[repr(C, align(64))]
struct StoredRow {
    times_ms: [u64; 2],
    byte_count: u64,
    packet_count: u64,
    path: RouterPath,
    endpoints: [Endpoint; 2],
    as_numbers: [u32; 2],
    /// The offsets in `RowStore::text` at which the three texts begin, and the last one ends.
    text_offsets: [u32; 4],
    source_index: u32,
    protocol: u8,
    tcp_flags: u8,
    direction: Direction,
    role: Role,
    is_bypassed: bool,
    is_estimate: bool,
    is_reverse: bool,
    class: RowClass,
}

const _: () = assert!(size_of::<StoredRow>() == 128);

/// The columns of the run that is being formed.
struct RunColumns {
    columns: RecordColumns,
    rows: [SelectedRow; ROW_CAPACITY],
    paths: [RouterPath; ROW_CAPACITY],
    classes: [RowClass; ROW_CAPACITY],
    text: Vec<u8>,
}

impl Default for RunColumns {
    fn default() -> Self {
        Self {
            columns: RecordColumns::default(),
            rows: [SelectedRow::default(); _],
            paths: [RouterPath::NONE; _],
            classes: [RowClass::Elsewhere; _],
            text: Vec::new(),
        }
    }
}

#[derive(Default)]
pub(super) struct RowStore {
    rows: Vec<StoredRow>,
    sources: Vec<RunSource>,
    text: Vec<u8>,
    output: Box<RunColumns>,
}

impl RowStore {
    /// Must precede `push_row` for the rows of `run`. Returns the index of its source.
    pub fn add_source(&mut self, run: &ExportedRun) -> u32 {
        /// The rows of one stream mostly have one source, and those of a router's streams alternate.
        const RECENT_SOURCE_COUNT: usize = 64;
        let source = RunSource {
            exporter: run.exporter,
            stated_exporter: run.stated_exporter,
            domain_id: run.domain_id,
            process_index: run.process_index,
            stream: run.stream,
        };
        let mut recent = self.sources.iter().enumerate().rev().take(RECENT_SOURCE_COUNT);
        let found = recent.find(|(_, known)| known.domain_id == source.domain_id && **known == source);
        found.map(|(index, _)| index).unwrap_or_else(|| {
            self.sources.push(source);
            self.sources.len() - 1
        }) as u32
    }

    /// Returns the index of the stored row.
    #[inline(always)]
    pub fn push_row(&mut self, run: &ExportedRun, source_index: u32, row: SelectedRow, class: RowClass) -> u32 {
        let record = run.records.get_record(row);
        let mut text_offsets = [0; 4];
        if !run.records.text.is_empty() {
            text_offsets = [&[][..], record.app_protocol, record.server_name, record.content_type].map(|text| {
                self.text.extend_from_slice(text);
                self.text.len() as u32
            });
        }
        prefetch_element(&self.rows, self.rows.len() + PREFETCH_DISTANCE);
        self.rows.push(StoredRow {
            times_ms: [record.start_ms, record.end_ms],
            byte_count: record.byte_count,
            packet_count: record.packet_count,
            endpoints: [record.source, record.destination],
            path: run.get_path(row),
            as_numbers: record.as_numbers,
            text_offsets,
            source_index,
            protocol: record.protocol,
            tcp_flags: record.tcp_flags,
            direction: record.direction,
            role: record.role,
            is_bypassed: record.is_bypassed,
            is_estimate: record.is_estimate,
            is_reverse: row.index() >= CHUNK_ROW_COUNT,
            class,
        });
        self.rows.len() as u32 - 1
    }

    /// Calls `emit_run` with runs that have the rows at `indexes[range]` in this order, and with the classes of their rows.
    /// The later rows of `indexes` are prefetched.
    pub fn emit_rows(
        &mut self,
        indexes: &[u32],
        mut range: Range<usize>,
        mut emit_run: impl FnMut(&ExportedRun, &[RowClass; ROW_CAPACITY]),
    ) {
        let output = &mut *self.output;
        while !range.is_empty() {
            let source_index = self.rows[indexes[range.start] as usize].source_index;
            let (mut row_count, mut reverse_bits) = (0, 0);
            output.text.clear();
            while row_count < ROW_CAPACITY.min(range.len()) {
                if let Some(&later_index) = indexes.get(range.start + row_count + PREFETCH_DISTANCE) {
                    prefetch_element(&self.rows[later_index as usize].times_ms, 0);
                    prefetch_element(&self.rows[later_index as usize].text_offsets, 0);
                }
                let stored = &self.rows[indexes[range.start + row_count] as usize];
                if stored.source_index != source_index {
                    break;
                }
                output.rows[row_count] =
                    (output.columns).set_record(row_count, &stored.to_record(&self.text), &mut output.text);
                (output.paths[row_count], output.classes[row_count]) = (stored.path, stored.class);
                if stored.is_reverse {
                    reverse_bits |= 1 << row_count;
                }
                row_count += 1;
            }
            range.start += row_count;
            let source = self.sources[source_index as usize];
            let records = RecordRun {
                columns: &output.columns,
                rows: &output.rows[..row_count],
                text: &output.text,
            };
            let run = ExportedRun {
                stated_exporter: source.stated_exporter,
                process_index: source.process_index,
                stream: source.stream,
                reverse_bits,
                ..ExportedRun::new(records, source.exporter, source.domain_id, Some(&output.paths))
            };
            emit_run(&run, &output.classes);
        }
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.sources.clear();
        self.text.clear();
    }
}

impl StoredRow {
    #[inline(always)]
    fn to_record<'a>(&self, text: &'a [u8]) -> Record<'a> {
        let get_text = |index: usize| match text {
            [] => &[],
            _ => &text[self.text_offsets[index] as usize..self.text_offsets[index + 1] as usize],
        };
        Record {
            start_ms: self.times_ms[0],
            end_ms: self.times_ms[1],
            protocol: self.protocol,
            source: self.endpoints[0],
            destination: self.endpoints[1],
            byte_count: self.byte_count,
            packet_count: self.packet_count,
            direction: self.direction,
            tcp_flags: self.tcp_flags,
            role: self.role,
            is_bypassed: self.is_bypassed,
            is_estimate: self.is_estimate,
            as_numbers: self.as_numbers,
            app_protocol: get_text(0),
            server_name: get_text(1),
            content_type: get_text(2),
        }
    }
}
