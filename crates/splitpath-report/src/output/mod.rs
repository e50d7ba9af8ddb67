//! Renders reports as text, JSON or CSV. The command line and the HTTP API both use [`render_report`].

mod hours;
mod sheet;
mod units;

use serde::{Deserialize, Serialize};

pub use hours::describe_source_quality;
pub use sheet::{Sheet, Value};
pub use units::{compute_percent, format_bytes, format_count};

/// An output format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// Text for a terminal, with rounded units.
    #[default]
    Table,
    /// Every field, with exact integers.
    Json,
    /// The main table, with exact integers.
    Csv,
}

/// A result that can be rendered in every [`Format`].
pub trait Report: Serialize {
    /// The tables of this report. The first one is the main table.
    fn to_sheets(&self) -> Vec<Sheet>;

    /// Text for a terminal.
    fn to_text(&self) -> String;
}

/// Renders `report` in `format`.
pub fn render_report(report: &(impl Report + ?Sized), format: Format) -> std::io::Result<Vec<u8>> {
    Ok(match format {
        Format::Table => report.to_text().into_bytes(),
        Format::Json => (serde_json::to_string_pretty(report)? + "\n").into_bytes(),
        Format::Csv => report.to_sheets()[0].to_csv()?,
    })
}
