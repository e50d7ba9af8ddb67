//! Renderings of traffic reports.

use std::sync::Arc;

use super::{Report, Sheet, Value, compute_percent, format_line, format_total, format_variant};
use crate::range::{Coverage, Dimension, TrafficReport, TrafficRow};

const SHEET_PART_ROW_COUNT: usize = 4096;

impl Report for TrafficReport {
    fn iter_main_sheet_parts(&self) -> impl Iterator<Item = Sheet> {
        let parts = self.rows.chunks(SHEET_PART_ROW_COUNT).chain([&[][..]]);
        parts.map(|rows| self.build_main_sheet(rows))
    }

    fn estimate_cell_count(&self) -> usize {
        self.rows.len() * self.build_main_sheet(&[]).columns.len()
    }

    fn to_sheets(&self) -> Vec<Sheet> {
        let totals = [
            ("total_bytes", Value::Bytes(self.total_bytes)),
            ("total_packets", Value::Count(self.total_packets)),
            ("total_flows", Value::Count(self.total_flows)),
        ];
        let filters = self
            .filters
            .iter()
            .map(|(name, value)| (name.as_str(), Value::from(value)));
        let coverage_sheets = self.range.build_sheets(totals.into_iter().chain(filters).collect());
        std::iter::once(self.build_main_sheet(&self.rows))
            .chain(coverage_sheets)
            .collect()
    }

    fn to_text(&self) -> String {
        let filters: String = self
            .filters
            .iter()
            .map(|(name, value)| format!(", {name} {value}"))
            .collect();
        let table = match self.rows.is_empty() && !self.filters.is_empty() {
            true => format_line("No published traffic matches these filters. Names must be complete."),
            false => self.build_main_sheet(&self.rows).to_text(),
        };
        [
            format_line(&format!("Traffic from {}{filters}", self.range.format_period())),
            table,
            format_line(&format_total(self.total_bytes, self.total_packets, self.total_flows)),
            self.range.format_footer(),
        ]
        .concat()
    }

    fn get_coverage(&self) -> Option<&Coverage> {
        Some(&self.range)
    }

    fn list_name_parts(&self) -> Vec<String> {
        let groupings = self
            .group_by
            .iter()
            .map(Dimension::to_string)
            .chain(self.step.as_ref().map(format_variant));
        let parts = self
            .filters
            .values()
            .cloned()
            .chain(groupings.map(|grouping| format!("by-{grouping}")));
        parts.chain(self.range.list_name_parts()).collect()
    }
}

impl TrafficReport {
    fn build_main_sheet(&self, rows: &[TrafficRow]) -> Sheet {
        let mut sheet = build_traffic_sheet(rows, self.step.is_some(), &self.group_by, self.total_bytes);
        let describe_filter =
            |(name, value): (&String, &String)| (format!("{}_filter", name.replace('-', "_")), value.into());
        sheet.csv_constants = self.filters.iter().map(describe_filter).collect();
        if self.group_by.contains(&Dimension::RemoteAs) {
            let names = rows
                .iter()
                .map(|row| vec![row.remote_as_name.as_deref().map_or(Value::Empty, Value::from)]);
            sheet.append_columns(Sheet::new(sheet.name, &["remote_as_name"], names));
        }
        if self.group_by.contains(&Dimension::RemoteAs) || self.filters.contains_key(&Dimension::RemoteAs.to_string()) {
            let list_bounds = |row: &TrafficRow| match &row.bounds {
                Some(bounds) => vec![
                    "false".into(),
                    Value::Bytes(bounds.min_bytes),
                    Value::Bytes(bounds.max_bytes),
                ],
                None => vec!["true".into(), Value::Empty, Value::Empty],
            };
            let columns = ["is_exact", "min_bytes", "max_bytes"];
            sheet.append_columns(Sheet::new(sheet.name, &columns, rows.iter().map(list_bounds)));
        }
        sheet
    }
}

pub(super) fn build_traffic_sheet(
    rows: &[TrafficRow],
    has_time: bool,
    group_by: &[Dimension],
    total_bytes: i128,
) -> Sheet {
    let convert_text = |text: &Option<Arc<str>>| text.as_deref().map_or(Value::Empty, Value::from);
    let list_values = |row: &TrafficRow| {
        let keys = group_by.iter().map(|dimension| match dimension {
            Dimension::Label => convert_text(&row.label),
            Dimension::Application => convert_text(&row.application),
            Dimension::Link => convert_text(&row.link),
            Dimension::Direction => Value::from(format_variant(&row.direction)),
            // A count would get separators, and be summed.
            Dimension::RemoteAs => row.remote_as.map_or(Value::Empty, |network| network.to_string().into()),
            Dimension::Evidence => Value::from(format_variant(&row.evidence)),
            Dimension::ReverseLink => convert_text(&row.reverse_link),
        });
        let counters = [
            Value::Percent(compute_percent(row.bytes, total_bytes)),
            Value::Bytes(row.bytes),
            Value::Count(row.packets),
            Value::Count(row.flows),
            Value::Rate(row.bits_per_second),
        ];
        has_time
            .then(|| convert_text(&row.time))
            .into_iter()
            .chain(keys)
            .chain(counters)
            .collect()
    };
    let key_columns = has_time
        .then(|| "time".to_owned())
        .into_iter()
        .chain(group_by.iter().map(|dimension| dimension.to_string().replace('-', "_")));
    let counter_columns = ["share_percent", "bytes", "packets", "flows", "mean_bits_per_second"].map(String::from);
    Sheet {
        name: "Traffic",
        columns: key_columns.chain(counter_columns).collect(),
        rows: rows.iter().map(list_values).collect(),
        csv_constants: Vec::new(),
    }
}
