//! A table of typed values, and its text and CSV renderings.

use comfy_table::{Cell, CellAlignment, Table, presets};

use crate::units::{format_bytes, format_count, format_rate};

/// One cell of a [`Sheet`].
#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Empty,
    Text(String),
    Count(i128),
    Bytes(i128),
    /// Bits per second.
    Rate(i128),
    Percent(f64),
    /// The digits of an exact decimal number.
    Decimal(String),
}

impl<T: Into<String>> From<T> for Value {
    fn from(text: T) -> Self {
        Self::Text(text.into())
    }
}

impl Value {
    pub(super) fn get_integer(&self) -> Option<i128> {
        match self {
            Self::Count(integer) | Self::Bytes(integer) | Self::Rate(integer) => Some(*integer),
            Self::Empty | Self::Text(_) | Self::Percent(_) | Self::Decimal(_) => None,
        }
    }

    fn to_terminal_cell(&self) -> Cell {
        let number = match self {
            Self::Text(text) => return Cell::new(escape_control_characters(text)),
            Self::Empty => String::new(),
            Self::Rate(rate) => format_rate(*rate),
            Self::Count(count) => format_count(*count),
            Self::Bytes(bytes) => format_bytes(*bytes),
            Self::Percent(percent) => format!("{percent:.1}%"),
            Self::Decimal(digits) => digits.clone(),
        };
        Cell::new(number).set_alignment(CellAlignment::Right)
    }

    fn to_csv_field(&self) -> String {
        match self {
            // A spreadsheet evaluates a field that starts with one of these, unless an apostrophe precedes it.
            Self::Text(text) if text.trim_start().starts_with(['=', '+', '-', '@']) => format!("'{text}"),
            Self::Text(text) | Self::Decimal(text) => text.clone(),
            Self::Empty => String::new(),
            Self::Count(integer) | Self::Bytes(integer) | Self::Rate(integer) => integer.to_string(),
            Self::Percent(percent) => format!("{percent:.3}"),
        }
    }
}

/// A named table.
#[derive(Clone, Debug, PartialEq)]
pub struct Sheet {
    pub name: &'static str,
    /// In snake case.
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Value>>,
    /// Columns that only a CSV file has, with the same value in every row. A workbook has them in its summary.
    pub csv_constants: Vec<(String, Value)>,
}

impl Sheet {
    pub fn new(name: &'static str, columns: &[&str], rows: impl IntoIterator<Item = Vec<Value>>) -> Self {
        Self {
            name,
            columns: columns.iter().map(ToString::to_string).collect(),
            rows: rows.into_iter().collect(),
            csv_constants: Vec::new(),
        }
    }

    /// Appends the columns of `other`, which has the same number of rows.
    pub fn append_columns(&mut self, other: Self) {
        self.columns.extend(other.columns);
        self.rows
            .iter_mut()
            .zip(other.rows)
            .for_each(|(row, values)| row.extend(values));
    }

    pub fn add_csv_constants(&mut self, constants: Vec<(&str, Value)>) {
        self.csv_constants
            .extend(constants.into_iter().map(|(name, value)| (name.to_owned(), value)));
    }

    /// Appends columns that have the same value in every row.
    pub(super) fn append_constants(&mut self, constants: impl IntoIterator<Item = (&'static str, Value)>) {
        for (name, value) in constants {
            self.columns.push(name.to_owned());
            self.rows.iter_mut().for_each(|row| row.push(value.clone()));
        }
    }

    /// Renders a table for a terminal, with a final newline. Units move from the column names to the cells.
    pub fn to_text(&self) -> String {
        let mut table = Table::new();
        table.load_style(presets::UTF8_FULL_CONDENSED);
        let names = self
            .columns
            .iter()
            .map(|name| name.trim_end_matches("_percent").trim_end_matches("_bits_per_second"));
        table.set_header(names.map(|name| name.replace('_', " ")));
        table.add_rows(self.rows.iter().map(|row| row.iter().map(Value::to_terminal_cell)));
        format!("{table}\n")
    }

    /// Appends `csv_constants` to every row, and then those of `provenance` whose names are not yet columns.
    pub(crate) fn write_csv(
        &self,
        provenance: &[(&str, Value)],
        has_header: bool,
        output: &mut dyn std::io::Write,
    ) -> std::io::Result<()> {
        let constants = self.csv_constants.iter().map(|(name, value)| (name.as_str(), value));
        let (names, fields): (Vec<_>, Vec<_>) = constants
            .chain(provenance.iter().map(|(name, value)| (*name, value)))
            .map(|(name, value)| (name.to_owned(), value.to_csv_field()))
            .filter(|(name, _)| !self.columns.contains(name))
            .unzip();
        let mut writer = csv::Writer::from_writer(output);
        if has_header {
            writer.write_record(self.columns.iter().chain(&names))?;
        }
        for row in &self.rows {
            row.iter()
                .try_for_each(|value| writer.write_field(value.to_csv_field()))?;
            writer.write_record(&fields)?;
        }
        writer.flush()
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
