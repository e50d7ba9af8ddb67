//! Encodes a report version as one Parquet file for each table. The rows of each table of traffic have the same total.

mod columns;
mod coverage;

use anyhow::Result;
use columns::{Column, encode_file};
use splitpath_record::{Direction, Evidence, TapId};
use splitpath_report::output::format_variant;
use splitpath_report::range::RemoteAs;
use splitpath_report::{
    CellKey, ClassName, Counters, ReportVersion, SectionReader, SparseDimension, UNKNOWN_VALUE, UNLISTED_VALUE,
    VersionInfo, read_sparse_table,
};
use std::collections::BTreeMap;

pub use coverage::{COVERAGE_DIRECTORY, Gap, RangeGaps};

/// The directory of the table with one row for each version. A version is exported once it has a file there.
pub const VERSIONS_DIRECTORY: &str = "versions";

/// The columns of a row group take about 300 bytes per row in memory.
const MAX_ROW_GROUP_LENGTH: usize = 1 << 18;

/// A cell, its class, and its value of a sparse dimension.
type Row<'a> = (CellKey, &'a ClassName, u32, Counters);

/// One version, with the names that its rows need.
pub struct VersionExport<'a> {
    pub version: &'a ReportVersion,
    pub info: &'a VersionInfo,
    pub link_names: &'a BTreeMap<TapId, String>,
    pub network_names: &'a BTreeMap<u32, std::sync::Arc<str>>,
    /// Those of the version's hour.
    pub gaps: &'a RangeGaps,
}

impl VersionExport<'_> {
    /// Returns the directory and the content of each table's file. That of [`VERSIONS_DIRECTORY`] is the last.
    pub fn encode_files(&self) -> Result<Vec<(&'static str, Vec<u8>)>> {
        let (traffic_file, total) = self.encode_traffic_table()?;
        Ok(vec![
            ("", traffic_file),
            ("remote-as", self.encode_sparse_table(SparseDimension::RemoteAs)?),
            ("evidence", self.encode_sparse_table(SparseDimension::Evidence)?),
            ("reverse-link", self.encode_sparse_table(SparseDimension::ReverseLink)?),
            (VERSIONS_DIRECTORY, self.encode_version_row(total)?),
        ])
    }

    /// Also returns the sum of the rows.
    fn encode_traffic_table(&self) -> Result<(Vec<u8>, Counters)> {
        let content = self.version.read_content()?;
        let cells = content.totals.iter_traffic();
        let mut rows = Vec::from_iter(cells.map(|(key, class, counters)| (key, class, UNKNOWN_VALUE, counters)));
        sort_rows(&mut rows);
        let partial_ms = self.gaps.collect_partial_times();
        // An inactive interval is no sample, and so no gap, but it can have rows and marks.
        let marked_intervals = self.version.read_marked_intervals()?;
        let is_partial = |&(key, ..): &Row| {
            let time_ms = self.find_link_name(key.tap).and_then(|link| partial_ms.get(link));
            let is_gap = time_ms.is_some_and(|time_ms| time_ms.contains(key.interval.start_ms()));
            Some(is_gap || marked_intervals.contains(&(key.interval, key.tap)))
        };
        let file = self.encode_rows(&rows, |rows| {
            vec![
                (
                    "label",
                    Column::Text(rows.iter().map(|row| Some(&*row.1.label)).collect()),
                ),
                (
                    "application",
                    Column::Text(rows.iter().map(|row| Some(&*row.1.application)).collect()),
                ),
                ("is_partial", Column::Flag(rows.iter().map(is_partial).collect())),
            ]
        })?;
        Ok((file, rows.iter().map(|row| row.3).sum()))
    }

    fn encode_sparse_table(&self, dimension: SparseDimension) -> Result<Vec<u8>> {
        let table = read_sparse_table(self.version, dimension, dimension.get_finest_dimensions(), Some)?;
        let create_row = |&(key, value, counters): &(CellKey, _, _)| (key, table.get_class(key), value, counters);
        let mut rows = Vec::from_iter(table.cells.iter().map(create_row));
        sort_rows(&mut rows);
        let evidence_names =
            Vec::from_iter((0..=Evidence::None as u32).map(|value| format_variant(&Evidence::from_value(value))));
        self.encode_rows(&rows, |rows| self.list_sparse_columns(dimension, rows, &evidence_names))
    }

    fn list_sparse_columns<'a>(
        &'a self,
        dimension: SparseDimension,
        rows: &[Row<'a>],
        evidence_names: &'a [String],
    ) -> Vec<(&'static str, Column<'a>)> {
        let values = || rows.iter().map(|row| row.2);
        let label = (
            "label",
            Column::Text(rows.iter().map(|row| Some(&*row.1.label)).collect()),
        );
        match dimension {
            SparseDimension::RemoteAs => {
                let get_number = |value| match RemoteAs::from_value(value) {
                    RemoteAs::Number(number) => Some(number.into()),
                    RemoteAs::Other | RemoteAs::Unknown => None,
                };
                let get_name = |value| match value {
                    UNKNOWN_VALUE => Some("unknown"),
                    UNLISTED_VALUE => Some("other"),
                    number => self.network_names.get(&number).map(|name| &**name),
                };
                vec![
                    label,
                    ("remote_as", Column::Integer(values().map(get_number).collect())),
                    ("remote_as_name", Column::Text(values().map(get_name).collect())),
                ]
            }
            SparseDimension::Evidence => {
                let get_name = |value| Some(&*evidence_names[Evidence::from_value(value) as usize]);
                vec![label, ("evidence", Column::Text(values().map(get_name).collect()))]
            }
            SparseDimension::ReverseLink => {
                let get_name = |value: u32| self.find_link_name(value.checked_sub(1)?.try_into().ok()?);
                vec![("reverse_link", Column::Text(values().map(get_name).collect()))]
            }
        }
    }

    fn find_link_name(&self, tap: TapId) -> Option<&str> {
        self.link_names.get(&tap).map(String::as_str)
    }

    fn list_version_columns(&self, row_count: usize) -> [(&'static str, Column<'static>); 2] {
        let header = &self.version.header;
        [
            ("hour", Column::Time(vec![Some(header.hour_start_ms); row_count])),
            ("version", Column::Integer(vec![Some(header.version.into()); row_count])),
        ]
    }

    fn encode_rows<'a>(
        &self,
        rows: &'a [Row<'a>],
        list_own_columns: impl Fn(&'a [Row<'a>]) -> Vec<(&'static str, Column<'a>)>,
    ) -> Result<Vec<u8>> {
        let direction_names = [Direction::Unknown, Direction::In, Direction::Out].map(|value| format_variant(&value));
        let row_groups = rows.chunks(MAX_ROW_GROUP_LENGTH).chain(rows.is_empty().then_some(rows));
        encode_file(row_groups.map(|rows| self.list_columns(rows, list_own_columns(rows), &direction_names)))
    }

    fn list_columns<'a>(
        &'a self,
        rows: &[Row],
        own_columns: Vec<(&'static str, Column<'a>)>,
        direction_names: &'a [String],
    ) -> Vec<(&'static str, Column<'a>)> {
        let keys = || rows.iter().map(|row| row.0);
        let list_counters = |get_counter: fn(Counters) -> i128| {
            Column::Counter(rows.iter().map(|row| Some(get_counter(row.3))).collect())
        };
        let mut columns = Vec::from(self.list_version_columns(rows.len()));
        columns.extend([
            (
                "time",
                Column::Time(keys().map(|key| Some(key.interval.start_ms())).collect()),
            ),
            (
                "link",
                Column::Text(keys().map(|key| self.find_link_name(key.tap)).collect()),
            ),
            (
                "direction",
                Column::Text(
                    keys()
                        .map(|key| Some(&*direction_names[key.direction as usize]))
                        .collect(),
                ),
            ),
        ]);
        columns.extend(own_columns);
        columns.extend([
            ("bytes", list_counters(|counters| counters.bytes)),
            ("packets", list_counters(|counters| counters.packets)),
            ("flows", list_counters(|counters| counters.flows)),
        ]);
        columns
    }

    fn encode_version_row(&self, total: Counters) -> Result<Vec<u8>> {
        let header = &self.version.header;
        let notes = self.info.notes.join("\n");
        let mut columns = Vec::from(self.list_version_columns(1));
        columns.extend([
            (
                "publication",
                Column::Integer(vec![Some(self.info.publication.try_into()?)]),
            ),
            ("published_at", Column::Time(vec![header.published_at_ms])),
            ("reason", Column::Text(vec![Some(&self.info.reason)])),
            ("digest", Column::Text(vec![Some(&self.info.digest)])),
            ("notes", Column::Text(vec![Some(&notes)])),
            ("is_estimate", Column::Flag(vec![Some(header.is_estimate())])),
            ("total_bytes", Column::Counter(vec![Some(total.bytes)])),
            ("total_packets", Column::Counter(vec![Some(total.packets)])),
            ("total_flows", Column::Counter(vec![Some(total.flows)])),
        ]);
        encode_file([columns])
    }
}

fn sort_rows(rows: &mut [Row]) {
    rows.sort_unstable_by_key(|&(key, _, value, _)| (key, value));
}
