//! The tables and the text of this crate's results.

mod bills;
mod capacity;
mod comparison;
mod dispute;
mod savings;

use splitpath_report::output::{Sheet, Value};

/// A column's name, and the function that returns its value in a row.
type SheetColumn<T> = (&'static str, fn(&T) -> Value);

fn build_sheet<T>(name: &'static str, rows: impl IntoIterator<Item = T>, columns: &[SheetColumn<T>]) -> Sheet {
    let names: Vec<_> = columns.iter().map(|(name, _)| *name).collect();
    Sheet::new(
        name,
        &names,
        rows.into_iter()
            .map(|row| columns.iter().map(|(_, get_value)| get_value(&row)).collect()),
    )
}

fn convert_text(text: &Option<String>) -> Value {
    text.as_ref().map_or(Value::Empty, Value::from)
}

fn convert_rate(rate: Option<impl Into<i128>>) -> Value {
    rate.map_or(Value::Empty, |rate| Value::Rate(rate.into()))
}

fn convert_percent(percent: Option<f64>) -> Value {
    percent.map_or(Value::Empty, Value::Percent)
}

/// Renders the first `column_count` columns of the first `row_count` rows for a terminal.
fn format_excerpt(mut sheet: Sheet, row_count: usize, column_count: usize) -> String {
    let omitted_count = sheet.rows.len().saturating_sub(row_count);
    sheet.rows.truncate(row_count);
    sheet.columns.truncate(column_count);
    sheet.rows.iter_mut().for_each(|row| row.truncate(column_count));
    let remainder =
        (omitted_count > 0).then(|| format!("--table {} has {omitted_count} more.\n", sheet.name.to_lowercase()));
    sheet.to_text() + &remainder.unwrap_or_default()
}
