//! Renders reports as text, JSON, CSV or xlsx. The command line and the HTTP API both use [`render_report`].

mod coverage;
mod history;
mod hours;
mod links;
mod provisional;
mod reconciliation;
mod sheet;
mod statement;
mod traffic;
mod xlsx;

use std::borrow::Borrow;
use std::io::Write;

use serde::{Deserialize, Serialize};

use crate::range::{Coverage, QueryError};
use crate::{HourDiff, HourReport};

pub use crate::units::{
    compute_percent, compute_rate, describe_variant, format_bytes, format_count, format_exact_rate, format_quantity,
    format_rate, format_variant, parse_rate,
};
pub use hours::describe_source_quality;
pub use sheet::{Sheet, Value};

/// An output format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// Text for a terminal, with rounded units.
    #[default]
    Table,
    /// Every field, with exact integers.
    Json,
    /// The main table, with exact integers.
    Csv,
    /// An Excel workbook with every table.
    Xlsx,
}

/// A result that can be rendered in every [`Format`].
pub trait Report: Serialize {
    /// The tables of this report. The first one is the main table.
    fn to_sheets(&self) -> Vec<Sheet>;

    /// The main table in consecutive parts, so that a large one is never in memory as a whole. There is at least one.
    fn iter_main_sheet_parts(&self) -> impl Iterator<Item = Sheet> {
        self.to_sheets().into_iter().take(1)
    }

    /// The approximate number of cells in the tables, for a report that can have millions.
    fn estimate_cell_count(&self) -> usize {
        0
    }

    /// Text for a terminal.
    fn to_text(&self) -> String;

    /// The versions behind a report over a range.
    fn get_coverage(&self) -> Option<&Coverage> {
        None
    }

    /// What tells this report's file from others of its kind, such as its link and range.
    fn list_name_parts(&self) -> Vec<String> {
        self.get_coverage().map(Coverage::list_name_parts).unwrap_or_default()
    }
}

/// Renders one element like a list of one, except in JSON.
macro_rules! implement_report_for_element {
    ($element:ty) => {
        impl Report for $element {
            fn to_sheets(&self) -> Vec<Sheet> {
                std::slice::from_ref(self).to_sheets()
            }

            fn to_text(&self) -> String {
                std::slice::from_ref(self).to_text()
            }

            fn list_name_parts(&self) -> Vec<String> {
                std::slice::from_ref(self).list_name_parts()
            }
        }
    };
}

implement_report_for_element!(HourReport);
implement_report_for_element!(HourDiff);

/// Renders `report` in `format`.
pub fn render_report(report: &(impl Report + ?Sized), format: Format) -> std::io::Result<Vec<u8>> {
    render_selection(report, format, None)
}

/// Returns what [`write_selection`] writes.
pub fn render_selection(
    report: &(impl Report + ?Sized),
    format: Format,
    table_name: Option<&str>,
) -> std::io::Result<Vec<u8>> {
    let mut output = Vec::new();
    write_selection(report, format, table_name, &mut output).map(|()| output)
}

/// Writes the whole `report`, or only its table `table_name`. An unknown table fails with an inner [`QueryError`].
pub fn write_selection(
    report: &(impl Report + ?Sized),
    format: Format,
    table_name: Option<&str>,
    output: &mut impl Write,
) -> std::io::Result<()> {
    let Some(table_name) = table_name else {
        return match format {
            Format::Table => output.write_all(report.to_text().as_bytes()),
            Format::Json => {
                serde_json::to_writer_pretty(&mut *output, report)?;
                output.write_all(b"\n")
            }
            Format::Csv => write_csv(report, report.iter_main_sheet_parts(), output),
            Format::Xlsx => {
                output.write_all(&xlsx::write_workbook(&report.to_sheets()).map_err(std::io::Error::other)?)
            }
        };
    };
    let sheets = report.to_sheets();
    let create_error = |cause| std::io::Error::other(QueryError(cause));
    let sheet = sheets
        .iter()
        .find(|sheet| sheet.name.eq_ignore_ascii_case(table_name))
        .ok_or_else(|| {
            let names: Vec<_> = sheets.iter().map(|sheet| sheet.name.to_lowercase()).collect();
            create_error(format!(
                "there is no table {table_name:?}; the tables are {}",
                names.join(", ")
            ))
        })?;
    match format {
        Format::Table => output.write_all(sheet.to_text().as_bytes()),
        Format::Csv => write_csv(report, [sheet], output),
        Format::Json | Format::Xlsx => Err(create_error(
            "only the formats csv and table can select a table".to_owned(),
        )),
    }
}

fn write_csv(
    report: &(impl Report + ?Sized),
    parts: impl IntoIterator<Item: Borrow<Sheet>>,
    output: &mut dyn Write,
) -> std::io::Result<()> {
    let provenance = report.get_coverage().map(Coverage::list_provenance).unwrap_or_default();
    let mut parts = parts.into_iter().enumerate();
    parts.try_for_each(|(index, part)| part.borrow().write_csv(&provenance, index == 0, output))
}

/// Returns the approximate memory that [`write_selection`] needs.
pub fn estimate_rendering_bytes(report: &(impl Report + ?Sized), format: Format, table_name: Option<&str>) -> usize {
    let cell_bytes = match (format, table_name) {
        (Format::Json | Format::Csv, None) => 0,
        (Format::Json | Format::Csv, Some(_)) => 50,
        (Format::Xlsx, _) => 200,
        (Format::Table, _) => 400,
    };
    report.estimate_cell_count() * cell_bytes
}

/// Escapes `text` for a terminal, and adds a newline.
pub fn format_line(text: &str) -> String {
    sheet::escape_control_characters(text) + "\n"
}

fn format_total(bytes: i128, packets: i128, flows: i128) -> String {
    let [exact_bytes, packets, flows] = [bytes, packets, flows].map(format_count);
    format!(
        "Total: {exact_bytes} bytes ({}), {packets} packets, {flows} flows.",
        format_bytes(bytes)
    )
}
