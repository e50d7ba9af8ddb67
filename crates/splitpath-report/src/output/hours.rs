//! Renderings of hourly reports.

use std::cmp::Reverse;

use splitpath_record::SourceQuality;

use super::{Report, Sheet, Value, compute_percent, format_count, format_line, format_total};
use crate::units::shorten_time;
use crate::{HourReport, LabelRow, OutcomeBytes, TapRow};

const SUMMARY_LABEL_COUNT: usize = 4;
const LABEL_COLUMNS: [&str; 5] = ["label", "share_percent", "bytes", "packets", "flows"];
pub(super) const OUTCOME_COLUMNS: [&str; 5] = [
    "matched_percent",
    "split_percent",
    "one_sided_percent",
    "bypassed_percent",
    "shed_percent",
];

impl Report for [HourReport] {
    fn iter_main_sheet_parts(&self) -> impl Iterator<Item = Sheet> {
        self.chunks(24)
            .chain([&[][..]])
            .map(|hours| hours.to_sheets().remove(0))
    }

    fn estimate_cell_count(&self) -> usize {
        self.iter()
            .map(|hour| 10 * hour.rows.len() + 16 * hour.taps.len())
            .sum()
    }

    fn to_sheets(&self) -> Vec<Sheet> {
        let mut label_rows = Vec::new();
        let mut tap_rows = Vec::new();
        let mut note_rows = Vec::new();
        for report in self {
            let prefix = [Value::from(&report.hour), Value::Count(report.version.into())];
            let total_quality: SourceQuality = report.taps.iter().map(|tap| tap.source_quality).sum();
            let complete_row = |values: Vec<Value>, quality: &SourceQuality, counters: &[Value]| {
                let flags = [quality.estimated_bytes > 0, quality.has_loss()].map(|flag| Value::from(flag.to_string()));
                [&prefix[..], &values, &flags, counters, &[Value::from(&report.digest)]].concat()
            };
            let by_tap: Vec<_> = report
                .taps
                .iter()
                .map(|tap| format!("{}={}", tap.tap, tap.bytes))
                .collect();
            let tap_counters = [
                Value::Bytes(report.taps.iter().map(|tap| tap.bytes).sum()),
                Value::Count(report.taps.iter().map(|tap| tap.packets).sum()),
                Value::from(by_tap.join("; ")),
            ];
            for row in &report.rows {
                label_rows.push(complete_row(
                    list_label_values(row, report.total_bytes),
                    &total_quality,
                    &tap_counters,
                ));
            }
            for tap in &report.taps {
                let quality = &tap.source_quality;
                let counters = [
                    Value::Bytes(tap.withdrawn_bytes),
                    Value::Bytes(quality.filtered_bytes.cast_signed()),
                    describe_source_quality(quality).map_or(Value::Empty, Value::from),
                ];
                tap_rows.push(complete_row(list_tap_values(tap), quality, &counters));
            }
            note_rows.extend(
                report
                    .notes
                    .iter()
                    .map(|note| [&prefix[..], &[Value::from(note)]].concat()),
            );
        }
        let complete_columns = |columns: &[&'static str], counters: [&'static str; 3]| {
            [
                &["hour", "version"],
                columns,
                &["is_estimate", "has_lost_input"],
                &counters,
                &["digest"],
            ]
            .concat()
        };
        vec![
            Sheet::new(
                "Labels",
                &complete_columns(
                    &LABEL_COLUMNS,
                    ["hour_tap_bytes", "hour_tap_packets", "hour_bytes_by_tap"],
                ),
                label_rows,
            ),
            Sheet::new(
                "Taps",
                &complete_columns(
                    &list_tap_columns(),
                    ["withdrawn_bytes", "filtered_bytes", "source_quality"],
                ),
                tap_rows,
            ),
            Sheet::new("Notes", &["hour", "version", "note"], note_rows),
        ]
    }

    fn to_text(&self) -> String {
        if self.is_empty() {
            return "No published report.\n".to_owned();
        }
        self.iter().map(format_hour).collect::<Vec<_>>().join("\n")
    }

    fn list_name_parts(&self) -> Vec<String> {
        match self {
            [] => Vec::new(),
            [report] => vec![shorten_time(&report.hour), format!("version-{}", report.version)],
            [first, .., last] => vec![shorten_time(&first.hour), shorten_time(&last.hour)],
        }
    }
}

fn format_hour(report: &HourReport) -> String {
    let mut rows: Vec<&LabelRow> = report.rows.iter().collect();
    rows.sort_by_key(|row| Reverse(row.bytes));
    let mut text = format_line(&format!(
        "Hour {}, version {} ({})",
        report.hour, report.version, report.reason
    ));
    if !rows.is_empty() {
        text += &format_line(&format_label_summary(&rows, report.total_bytes));
        let label_rows = rows.iter().map(|row| list_label_values(row, report.total_bytes));
        text += &Sheet::new("Labels", &LABEL_COLUMNS, label_rows).to_text();
        text += &Sheet::new("Taps", &list_tap_columns(), report.taps.iter().map(list_tap_values)).to_text();
    }
    text += &format!(
        "{} The taps counted {} bytes.\n",
        format_total(report.total_bytes, report.total_packets, report.total_flows),
        format_count(report.taps.iter().map(|tap| tap.bytes).sum()),
    );
    for tap in &report.taps {
        if tap.withdrawn_bytes > 0 {
            text += &format_line(&format!(
                "Withdrawn from {}: {} bytes.",
                tap.tap,
                format_count(tap.withdrawn_bytes)
            ));
        }
        if tap.added_bytes > 0 {
            text += &format_line(&format!(
                "Moved to {}: {} bytes.",
                tap.tap,
                format_count(tap.added_bytes)
            ));
        }
        if let Some(description) = describe_source_quality(&tap.source_quality) {
            text += &format_line(&format!("Source of {}: {description}.", tap.tap));
        }
    }
    text + &format_notes(&report.notes)
}

/// Formats `rows`, which descend by bytes, as "video-streaming 41%, conferencing 9%, unclassified 6%".
fn format_label_summary(rows: &[&LabelRow], total_bytes: i128) -> String {
    let (unclassified, classified): (Vec<&LabelRow>, Vec<_>) =
        rows.iter().partition(|row| row.label.starts_with("unclassified-"));
    let shares = classified
        .iter()
        .take(SUMMARY_LABEL_COUNT)
        .map(|row| (row.label.as_str(), row.bytes));
    let shares = shares.chain([("unclassified", unclassified.iter().map(|row| row.bytes).sum())]);
    let format_share = |(label, bytes)| format!("{label} {:.0}%", compute_percent(bytes, total_bytes));
    shares.map(format_share).collect::<Vec<_>>().join(", ")
}

fn list_label_values(row: &LabelRow, total_bytes: i128) -> Vec<Value> {
    let share = Value::Percent(compute_percent(row.bytes, total_bytes));
    vec![
        Value::from(&row.label),
        share,
        Value::Bytes(row.bytes),
        Value::Count(row.packets),
        Value::Count(row.flows),
    ]
}

fn list_tap_columns() -> Vec<&'static str> {
    [&["tap", "bytes", "packets"], &OUTCOME_COLUMNS[..]].concat()
}

fn list_tap_values(tap: &TapRow) -> Vec<Value> {
    let counters = [
        Value::from(&tap.tap),
        Value::Bytes(tap.bytes),
        Value::Count(tap.packets),
    ];
    [&counters[..], &list_outcome_values(&tap.outcomes, tap.bytes)].concat()
}

pub(super) fn list_outcome_values(outcomes: &OutcomeBytes, total_bytes: i128) -> [Value; 5] {
    let OutcomeBytes {
        matched_bytes,
        split_bytes,
        one_sided_bytes,
        bypassed_bytes,
        shed_bytes,
    } = *outcomes;
    [matched_bytes, split_bytes, one_sided_bytes, bypassed_bytes, shed_bytes]
        .map(|bytes| Value::Percent(compute_percent(bytes, total_bytes)))
}

/// Lists the non-zero counters of `quality`, if there are any.
pub fn describe_source_quality(quality: &SourceQuality) -> Option<String> {
    let counters = [
        (quality.estimated_bytes, "bytes are an ESTIMATE"),
        (quality.rejected_records.into(), "rejected records"),
        (quality.rejected_bytes, "rejected bytes"),
        (quality.sequence_gaps.into(), "sequence gaps"),
        (quality.undecodable_sets.into(), "undecodable sets"),
        (quality.socket_drops.into(), "socket drops"),
        (quality.clock_steps.into(), "clock steps"),
        (quality.listening_gaps.into(), "listening gaps"),
        (quality.lost_messages.into(), "lost messages"),
        (quality.lost_records.into(), "lost records"),
        (quality.lost_packets, "lost packets"),
        (quality.lost_bytes, "lost bytes"),
        (quality.filtered_bytes, "filtered bytes"),
        (quality.impossible_records.into(), "impossible records"),
    ];
    let describe_counter = |(count, name): &(u128, &str)| {
        format!(
            "{} {name}",
            format_count(count.cast_signed()),
            name = if *count == 1 { name.trim_end_matches('s') } else { name }
        )
    };
    let parts: Vec<_> = counters
        .iter()
        .filter(|(count, _)| *count > 0)
        .map(describe_counter)
        .collect();
    (!parts.is_empty()).then(|| parts.join(", "))
}

fn format_notes(notes: &[String]) -> String {
    notes.iter().map(|note| format_line(&format!("Note: {note}"))).collect()
}
