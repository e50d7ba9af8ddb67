//! Renders reports as text, JSON, CSV or xlsx. The command line and the HTTP API both use [`render_report`].

mod coverage;
mod history;
mod hours;
mod links;
mod sheet;
mod statement;
mod traffic;
mod units;
mod xlsx;

use serde::{Deserialize, Serialize};

use crate::range::Coverage;
use crate::{HourDiff, HourReport};

pub use hours::describe_source_quality;
pub use sheet::{Sheet, Value};
pub use units::{compute_percent, format_bytes, format_count, format_rate};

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

    /// Text for a terminal.
    fn to_text(&self) -> String;

    /// The versions behind a report over a range.
    fn get_coverage(&self) -> Option<&Coverage> {
        None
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
        }
    };
}

implement_report_for_element!(HourReport);
implement_report_for_element!(HourDiff);

/// Renders `report` in `format`.
pub fn render_report(report: &(impl Report + ?Sized), format: Format) -> std::io::Result<Vec<u8>> {
    Ok(match format {
        Format::Table => report.to_text().into_bytes(),
        Format::Json => (serde_json::to_string_pretty(report)? + "\n").into_bytes(),
        Format::Csv => {
            let mut sheet = report.to_sheets().swap_remove(0);
            sheet.append_constants(report.get_coverage().into_iter().flat_map(Coverage::list_provenance));
            sheet.to_csv()?
        }
        Format::Xlsx => xlsx::write_workbook(&report.to_sheets()).map_err(std::io::Error::other)?,
    })
}

/// The serialized name of a unit variant.
pub(crate) fn format_variant(variant: &impl Serialize) -> String {
    serde_plain::to_string(variant).expect("a unit variant serializes as its name")
}

fn format_line(text: &str) -> String {
    sheet::escape_control_characters(text) + "\n"
}

fn format_total(bytes: i128, packets: i128, flows: i128) -> String {
    let [exact_bytes, packets, flows] = [bytes, packets, flows].map(format_count);
    format!("Total: {exact_bytes} bytes ({}), {packets} packets, {flows} flows.", format_bytes(bytes))
}
