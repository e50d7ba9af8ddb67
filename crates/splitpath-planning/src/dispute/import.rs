//! Turns a file of rates, byte counts or octet counters into 5-minute samples.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use jiff::tz::TimeZone;
use splitpath_record::time::{INTERVAL_MS, align_down, format_time};
use splitpath_report::output::parse_rate;
use splitpath_report::range::QueryError;

use super::columns::{ImportOptions, SampleColumns, SampleUnit, find_header};
use super::numbers::{find_decimal_separator, is_missing_value, normalize_number};
use super::table::{TableRow, find_table};
use super::times::{is_time, parse_times};

/// Polls that are further apart give only a mean over several intervals, which is no sample.
const MAX_STEP_MS: u64 = INTERVAL_MS * 3 / 2;
/// This many rows without a time can precede or follow the samples, such as units or totals.
const MAX_COMMENT_ROW_COUNT: usize = 20;
/// A shorter series of byte counts can rise throughout by chance.
const MIN_COUNTER_ROW_COUNT: usize = 3;
/// Above every 64-bit counter.
const MAX_VALUE: f64 = 2e19;

/// The inbound and outbound bytes, as the file calls them, by the start of their interval.
pub type PeerSamples = BTreeMap<u64, [i128; 2]>;

/// One direction's number in one row.
#[derive(Clone, Copy)]
struct Reading {
    row: u64,
    time_ms: u64,
    value: f64,
    /// The value of a counter, which can exceed the precision of `value`.
    count: u64,
}

/// The mean rate of one direction between two times.
struct MeasuredSpan {
    start_ms: u64,
    duration_ms: u64,
    bytes: f64,
}

/// Reads the CSV or xlsx file `content`. Times without an offset are in `zone`.
pub fn import_samples(content: &[u8], options: &ImportOptions, zone: &TimeZone) -> Result<PeerSamples, QueryError> {
    read_samples(content, options, zone).map_err(|error| QueryError(format!("cannot read the sample file: {error:#}")))
}

fn read_samples(content: &[u8], options: &ImportOptions, zone: &TimeZone) -> Result<PeerSamples> {
    let table = find_table(content, |table| find_header(table, options).is_some())?.unwrap_or_default();
    let header = find_header(&table, options).context(
        "it is not a CSV or xlsx file with a header such as time,in_bps,out_bps; for other names, use --time-column, \
         --in-column and --out-column",
    )?;
    let columns = SampleColumns::new(&table, header)?;
    let get_time = |row: &TableRow| {
        Vec::from_iter(columns.time.iter().map(|&column| row.get_cell(column)))
            .join(" ")
            .trim()
            .to_owned()
    };
    let header_row = &table.rows[columns.header_index];
    let is_data = |row: &&TableRow| row.cells != header_row.cells && !row.cells[0].1.starts_with('#');
    let mut rows: Vec<_> = table.rows[columns.header_index..].iter().filter(is_data).collect();
    // A damaged time starts with a digit, and must be an error even in the first or last row.
    let is_comment = |row: &&&TableRow| {
        !get_time(row).starts_with(|first: char| first.is_ascii_digit()) || get_time(row).to_lowercase().contains("th")
    };
    let is_comment = |row: &&&TableRow| is_comment(row) && !is_time(&get_time(row));
    rows.truncate(
        rows.len()
            - rows
                .iter()
                .rev()
                .take(MAX_COMMENT_ROW_COUNT)
                .take_while(is_comment)
                .count(),
    );
    rows.drain(..rows.iter().take(MAX_COMMENT_ROW_COUNT).take_while(is_comment).count());
    let times_ms = parse_times(
        &Vec::from_iter(rows.iter().map(|row| (row.number, get_time(row)))),
        zone,
    )?;

    let iter_cells = |column| {
        let cells = rows
            .iter()
            .zip(&times_ms)
            .map(move |(row, &time_ms)| (row.number, time_ms, row.get_cell(column)));
        cells.filter(|(.., text)| !is_missing_value(text))
    };
    let all_cells = columns
        .directions
        .iter()
        .flat_map(|&(column, _)| iter_cells(column))
        .map(|(row, _, text)| (row, text));
    let separator = find_decimal_separator(all_cells, table.decimal_separator)?;
    let [inbound, outbound] = columns.directions.map(|(column, unit)| {
        let spans = read_column(
            iter_cells(column),
            separator,
            options.unit.or(unit),
            options.unit.is_some(),
        );
        spans
            .map(sum_intervals)
            .with_context(|| format!("column {:?}", header_row.get_cell(column)))
    });
    let (inbound, outbound) = (inbound?, outbound?);
    let samples: PeerSamples = inbound
        .into_iter()
        .filter_map(|(time_ms, bytes)| Some((time_ms, [bytes, *outbound.get(&time_ms)?])))
        .collect();
    ensure!(
        !samples.is_empty(),
        "it has no interval with a value for both directions"
    );
    Ok(samples)
}

fn read_column<'a>(
    cells: impl Iterator<Item = (u64, u64, &'a str)> + Clone,
    separator: char,
    unit: Option<SampleUnit>,
    is_unit_explicit: bool,
) -> Result<Vec<MeasuredSpan>> {
    // Cells such as "12.5 Gbit/s" have their own unit.
    let has_own_units = cells
        .clone()
        .all(|(.., text)| text.ends_with(char::is_alphabetic) && !text.ends_with("Bps"));
    let unit = if has_own_units {
        SampleUnit::Bps
    } else {
        unit.context("its name has no known unit; give one with --unit")?
    };
    let parse_cell = |(row, time_ms, text): (u64, u64, &str)| {
        let number = normalize_number(text, separator).unwrap_or_default();
        let value = if has_own_units {
            parse_rate(&number).ok().map(|rate| rate as f64)
        } else {
            number.parse().ok()
        };
        let value = value.filter(|value| (0.0..MAX_VALUE).contains(value));
        let value = value.ok_or_else(|| anyhow!("row {row}: {text:?} is not a number from 0 to {MAX_VALUE:e}"))?;
        Ok(Reading {
            row,
            time_ms,
            value,
            count: number.parse().unwrap_or(value as u64),
        })
    };
    let mut readings: Vec<_> = cells.map(parse_cell).collect::<Result<_>>()?;
    readings.sort_by_key(|reading| reading.time_ms);
    readings.dedup_by_key(|reading| (reading.time_ms, reading.value));
    if let Some([first, second]) = readings
        .array_windows()
        .find(|[first, second]| first.time_ms == second.time_ms)
    {
        bail!(
            "rows {} and {} have different values for {}; the file must hold one link, and its local times need --time-zone",
            first.row,
            second.row,
            format_time(first.time_ms)
        );
    }
    let mut steps_ms: Vec<_> = readings
        .array_windows()
        .map(|[first, second]| second.time_ms - first.time_ms)
        .collect();
    steps_ms.sort_unstable();
    let step_ms = steps_ms.get(steps_ms.len() / 4).copied().unwrap_or(INTERVAL_MS);
    ensure!(
        step_ms <= MAX_STEP_MS,
        "its rows are {} s apart, but a sample covers 300 s",
        step_ms / 1000
    );
    // Pollers jitter by seconds around a step of whole minutes.
    let duration_ms = if step_ms < 45_000 {
        step_ms
    } else {
        align_down(step_ms + 30_000, 60_000)
    };
    let bytes_per_bit_rate = duration_ms as f64 / 8000.0;
    let bytes_per_unit = match unit {
        SampleUnit::Counter => return Ok(readings.array_windows().filter_map(subtract_counters).collect()),
        SampleUnit::Bytes if !is_unit_explicit && resembles_counter(&readings) => {
            bail!("its values keep rising, so they may be a running count; choose --unit counter or --unit bytes")
        }
        SampleUnit::Bytes => 1.0,
        SampleUnit::BytesPerSecond => bytes_per_bit_rate * 8.0,
        SampleUnit::Bps => bytes_per_bit_rate,
        SampleUnit::Kbps => bytes_per_bit_rate * 1e3,
        SampleUnit::Mbps => bytes_per_bit_rate * 1e6,
        SampleUnit::Gbps => bytes_per_bit_rate * 1e9,
    };
    Ok(readings
        .iter()
        .map(|reading| MeasuredSpan {
            start_ms: reading.time_ms,
            duration_ms,
            bytes: reading.value * bytes_per_unit,
        })
        .collect())
}

/// Traffic rises in about half of its steps, and a counter in all but its wraps and resets.
fn resembles_counter(readings: &[Reading]) -> bool {
    let rise_count = readings
        .array_windows()
        .filter(|[first, second]| second.value > first.value)
        .count();
    readings.len() >= MIN_COUNTER_ROW_COUNT && rise_count * 10 >= (readings.len() - 1) * 9
}

/// Returns `None` after a missed poll or a reset of the counter.
fn subtract_counters([first, second]: &[Reading; 2]) -> Option<MeasuredSpan> {
    let modulus = if first.count < 1 << 32 { 1u128 << 32 } else { 1 << 64 };
    // A decrease is a wrap if the counter was in the upper half of its range, and otherwise a reset.
    let wrapped = || Some(modulus - u128::from(first.count - second.count)).filter(|&bytes| bytes < modulus / 2);
    let bytes = second.count.checked_sub(first.count).map(u128::from).or_else(wrapped)?;
    let duration_ms = second.time_ms - first.time_ms;
    (duration_ms <= MAX_STEP_MS).then_some(MeasuredSpan {
        start_ms: first.time_ms,
        duration_ms,
        bytes: bytes as f64,
    })
}

/// Gives each interval the mean rate of the spans whose middle it contains. Dividing a span between two intervals
/// would flatten the peaks that the peer bills.
fn sum_intervals(spans: Vec<MeasuredSpan>) -> BTreeMap<u64, i128> {
    let mut sums = BTreeMap::<u64, (f64, u64)>::new();
    for span in spans {
        let (bytes, duration_ms) = sums
            .entry(align_down(span.start_ms + span.duration_ms / 2, INTERVAL_MS))
            .or_default();
        *bytes += span.bytes;
        *duration_ms += span.duration_ms;
    }
    sums.into_iter()
        .map(|(time_ms, (bytes, duration_ms))| {
            (
                time_ms,
                (bytes * (INTERVAL_MS as f64 / duration_ms as f64)).round() as i128,
            )
        })
        .collect()
}
