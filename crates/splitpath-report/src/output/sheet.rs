//! A table of typed values, and its text and CSV renderings.

use comfy_table::{Cell, CellAlignment, Table, presets};

use super::units::{format_bytes, format_count};

/// One cell of a [`Sheet`].
#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Text(String),
    Count(i128),
    Bytes(i128),
    Percent(f64),
}

impl<T: Into<String>> From<T> for Value {
    fn from(text: T) -> Self {
        Self::Text(text.into())
    }
}

impl Value {
    fn to_terminal_cell(&self) -> Cell {
        let number = match self {
            Self::Text(text) => return Cell::new(escape_control_characters(text)),
            Self::Count(count) => format_count(*count),
            Self::Bytes(bytes) => format_bytes(*bytes),
            Self::Percent(percent) => format!("{percent:.1}%"),
        };
        Cell::new(number).set_alignment(CellAlignment::Right)
    }

    fn to_csv_field(&self) -> String {
        match self {
            // A spreadsheet evaluates a field that starts with one of these, unless an apostrophe precedes it.
            Self::Text(text) if text.trim_start().starts_with(['=', '+', '-', '@']) => format!("'{text}"),
            Self::Text(text) => text.clone(),
            Self::Count(integer) | Self::Bytes(integer) => integer.to_string(),
            Self::Percent(percent) => format!("{percent:.3}"),
        }
    }
}

/// A named table.
#[derive(Clone, Debug, PartialEq)]
pub struct Sheet {
    pub name: &'static str,
    /// In snake case.
    pub columns: Vec<&'static str>,
    pub rows: Vec<Vec<Value>>,
}

impl Sheet {
    pub fn new(name: &'static str, columns: &[&'static str], rows: impl IntoIterator<Item = Vec<Value>>) -> Self {
        Self { name, columns: columns.to_vec(), rows: rows.into_iter().collect() }
    }

    /// Renders a table for a terminal, with a final newline. Units move from the column names to the cells.
    pub fn to_text(&self) -> String {
        let mut table = Table::new();
        table.load_style(presets::UTF8_FULL_CONDENSED);
        table.set_header(self.columns.iter().map(|column| column.trim_end_matches("_percent").replace('_', " ")));
        table.add_rows(self.rows.iter().map(|row| row.iter().map(Value::to_terminal_cell)));
        format!("{table}\n")
    }

    pub(crate) fn to_csv(&self) -> std::io::Result<Vec<u8>> {
        let mut writer = csv::Writer::from_writer(Vec::new());
        writer.write_record(&self.columns)?;
        for row in &self.rows {
            writer.write_record(row.iter().map(Value::to_csv_field))?;
        }
        writer.into_inner().map_err(|error| error.into_error())
    }
}

/// Escapes the characters that a terminal would interpret.
pub(crate) fn escape_control_characters(text: &str) -> String {
    let escape = |character: char| match character.is_control() {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape).collect()
}
