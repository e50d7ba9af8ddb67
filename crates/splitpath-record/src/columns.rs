//! Records in columns, as a decoder hands them to a batch.

use crate::{Address, AttributesKey, Direction, Endpoint, Record, Role};

/// The columns of this many rows stay in the L1 cache.
pub const ROW_CAPACITY: usize = 128;

/// A part of `RecordRun::text`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct TextSpan {
    pub offset: u32,
    pub length: u32,
}

/// The fields of [`Record`], one array for each.
#[derive(Clone)]
pub struct RecordColumns {
    pub start_ms: [u64; ROW_CAPACITY],
    pub end_ms: [u64; ROW_CAPACITY],
    pub byte_counts: [u64; ROW_CAPACITY],
    pub packet_counts: [u64; ROW_CAPACITY],
    /// Those of the sources, then those of the destinations, like `ports`.
    pub addresses: [[Address; ROW_CAPACITY]; 2],
    pub ports: [[u16; ROW_CAPACITY]; 2],
    pub protocols: [u8; ROW_CAPACITY],
    pub tcp_flags: [u8; ROW_CAPACITY],
    pub roles: [Role; ROW_CAPACITY],
    pub is_bypassed: [bool; ROW_CAPACITY],
    pub is_estimate: [bool; ROW_CAPACITY],
    pub as_numbers: [[u32; ROW_CAPACITY]; 2],
    /// If this is false, all of `as_numbers` are 0.
    pub has_as_numbers: bool,
    pub app_protocols: [TextSpan; ROW_CAPACITY],
    pub server_names: [TextSpan; ROW_CAPACITY],
    pub content_types: [TextSpan; ROW_CAPACITY],
}

impl Default for RecordColumns {
    fn default() -> Self {
        Self {
            start_ms: [0; _],
            end_ms: [0; _],
            byte_counts: [0; _],
            packet_counts: [0; _],
            addresses: [[Address::default(); _]; _],
            ports: [[0; _]; _],
            protocols: [0; _],
            tcp_flags: [0; _],
            roles: [Role::Unknown; _],
            is_bypassed: [false; _],
            is_estimate: [false; _],
            as_numbers: [[0; _]; _],
            has_as_numbers: false,
            app_protocols: [TextSpan::default(); _],
            server_names: [TextSpan::default(); _],
            content_types: [TextSpan::default(); _],
        }
    }
}

impl RecordColumns {
    /// Stores the records of `run` as the rows from `first_index` on, and appends their evidence to `text`.
    pub fn copy_rows(&mut self, first_index: usize, run: RecordRun, text: &mut Vec<u8>) {
        macro_rules! copy_columns {
            ($($column:ident $([$side:literal])?),*) => {$(
                for (value, row) in self.$column$([$side])?[first_index..].iter_mut().zip(run.rows) {
                    *value = run.columns.$column$([$side])?[row.index()];
                }
            )*};
        }
        copy_columns!(
            start_ms,
            end_ms,
            byte_counts,
            packet_counts,
            addresses[0],
            addresses[1],
            ports[0],
            ports[1]
        );
        copy_columns!(protocols, tcp_flags, roles, is_bypassed, is_estimate);
        self.has_as_numbers |= run.columns.has_as_numbers;
        if self.has_as_numbers {
            copy_columns!(as_numbers[0], as_numbers[1]);
        }
        for (spans, run_spans) in [
            (&mut self.app_protocols, &run.columns.app_protocols),
            (&mut self.server_names, &run.columns.server_names),
            (&mut self.content_types, &run.columns.content_types),
        ] {
            let spans = &mut spans[first_index..][..run.rows.len()];
            if run.text.is_empty() {
                spans.fill(TextSpan::default());
                continue;
            }
            for (span, row) in spans.iter_mut().zip(run.rows) {
                *span = TextSpan {
                    offset: text.len() as u32,
                    ..run_spans[row.index()]
                };
                text.extend_from_slice(run.get_text(run_spans[row.index()]));
            }
        }
    }

    /// Stores `record` as row `index`, and appends its evidence to `text`.
    pub fn set_record(&mut self, index: usize, record: &Record, text: &mut Vec<u8>) -> SelectedRow {
        self.start_ms[index] = record.start_ms;
        self.end_ms[index] = record.end_ms;
        self.byte_counts[index] = record.byte_count;
        self.packet_counts[index] = record.packet_count;
        for (side, endpoint) in [record.source, record.destination].iter().enumerate() {
            self.addresses[side][index] = endpoint.address;
            self.ports[side][index] = endpoint.port;
        }
        self.protocols[index] = record.protocol;
        self.tcp_flags[index] = record.tcp_flags;
        self.roles[index] = record.role;
        self.is_bypassed[index] = record.is_bypassed;
        self.is_estimate[index] = record.is_estimate;
        [self.as_numbers[0][index], self.as_numbers[1][index]] = record.as_numbers;
        self.has_as_numbers |= record.as_numbers != [0; 2];
        let mut append_text = |value: &[u8]| {
            let offset = text.len() as u32;
            text.extend_from_slice(value);
            TextSpan {
                offset,
                length: value.len() as u32,
            }
        };
        self.app_protocols[index] = append_text(record.app_protocol);
        self.server_names[index] = append_text(record.server_name);
        self.content_types[index] = append_text(record.content_type);
        SelectedRow::new(index, record.direction)
    }
}

/// One record of a run. The direction is no column, because each link sees a row in its own direction.
#[derive(Clone, Copy, Default)]
pub struct SelectedRow {
    index: u8,
    pub direction: Direction,
}

impl SelectedRow {
    #[inline(always)]
    pub fn new(index: usize, direction: Direction) -> Self {
        Self {
            index: index as u8,
            direction,
        }
    }

    /// Returns an index that needs no bounds check.
    #[inline(always)]
    pub fn index(self) -> usize {
        usize::from(self.index) % ROW_CAPACITY
    }
}

/// A list of rows that is built without branches. It can hold each row in both directions.
pub struct RowSelection {
    rows: [SelectedRow; 2 * ROW_CAPACITY],
    row_count: usize,
}

impl Default for RowSelection {
    #[inline(always)]
    fn default() -> Self {
        Self {
            rows: [SelectedRow::default(); _],
            row_count: 0,
        }
    }
}

impl RowSelection {
    #[inline(always)]
    pub fn push_if(&mut self, is_selected: bool, row: SelectedRow) {
        self.rows[self.row_count % (2 * ROW_CAPACITY)] = row;
        self.row_count += usize::from(is_selected);
    }

    /// Replaces the content by the first `row_count` of `rows`.
    #[inline(always)]
    pub fn set_rows(&mut self, rows: impl Iterator<Item = SelectedRow>, row_count: usize) {
        self.rows.iter_mut().zip(rows).for_each(|(slot, row)| *slot = row);
        self.row_count = row_count;
    }

    #[inline(always)]
    pub fn retain_rows(&mut self, mut is_kept: impl FnMut(SelectedRow) -> bool) {
        for index in 0..std::mem::take(&mut self.row_count) {
            self.push_if(is_kept(self.rows[index]), self.rows[index]);
        }
    }

    #[inline(always)]
    pub fn as_slice(&self) -> &[SelectedRow] {
        &self.rows[..self.row_count]
    }
}

/// Valid, normalised records: some rows of columns. A filter only replaces `rows`.
#[derive(Clone, Copy)]
pub struct RecordRun<'a> {
    pub columns: &'a RecordColumns,
    pub rows: &'a [SelectedRow],
    /// If this is empty, no record has evidence, and those columns are ignored.
    pub text: &'a [u8],
}

impl<'a> RecordRun<'a> {
    #[inline(always)]
    pub fn get_record(&self, row: SelectedRow) -> Record<'a> {
        let columns = self.columns;
        let index = row.index();
        let get_endpoint = |side: usize| Endpoint {
            address: columns.addresses[side][index],
            port: columns.ports[side][index],
        };
        Record {
            start_ms: columns.start_ms[index],
            end_ms: columns.end_ms[index],
            protocol: columns.protocols[index],
            source: get_endpoint(0),
            destination: get_endpoint(1),
            byte_count: columns.byte_counts[index],
            packet_count: columns.packet_counts[index],
            direction: row.direction,
            tcp_flags: columns.tcp_flags[index],
            role: columns.roles[index],
            is_bypassed: columns.is_bypassed[index],
            is_estimate: columns.is_estimate[index],
            as_numbers: [columns.as_numbers[0][index], columns.as_numbers[1][index]],
            app_protocol: self.get_text(columns.app_protocols[index]),
            server_name: self.get_text(columns.server_names[index]),
            content_type: self.get_text(columns.content_types[index]),
        }
    }

    /// Returns the key of attributes that have only the texts of the row `index`, if they fit in it.
    #[inline(always)]
    pub(crate) fn pack_texts(&self, index: usize) -> Option<AttributesKey> {
        if self.columns.content_types[index].length > 0 {
            return None;
        }
        let TextSpan { offset, length } = self.columns.app_protocols[index];
        let prefix = self.text.get(offset as usize..offset as usize + 4)?.try_into().ok()?;
        AttributesKey::pack_prefix([0, 0, 0, length.try_into().ok()?], prefix)
    }

    #[inline(always)]
    pub(crate) fn get_text(&self, TextSpan { offset, length }: TextSpan) -> &'a [u8] {
        match self.text {
            [] => &[],
            text => &text[offset as usize..offset as usize + length as usize],
        }
    }

    #[inline(always)]
    pub(crate) fn count_text_bytes(&self) -> usize {
        let RecordColumns {
            app_protocols,
            server_names,
            content_types,
            ..
        } = self.columns;
        let count_row_bytes = |index: usize| {
            (app_protocols[index].length + server_names[index].length + content_types[index].length) as usize
        };
        match self.text {
            [] => 0,
            _ => self.rows.iter().map(|row| count_row_bytes(row.index())).sum(),
        }
    }

    #[inline(always)]
    pub fn iter_records(self) -> impl Iterator<Item = Record<'a>> {
        self.rows.iter().map(move |&row| self.get_record(row))
    }
}
