//! Renderings of statements.

use super::hours::{OUTCOME_COLUMNS, list_outcome_values};
use super::traffic::build_traffic_sheet;
use super::{Report, Sheet, Value, format_bytes, format_count, format_variant};
use crate::range::{Coverage, Dimension, LinkUsage, Statement, UsageKind};

/// A terminal shows this many applications.
const TEXT_APPLICATION_COUNT: usize = 10;

type UsageColumn = (&'static str, fn(&LinkUsage) -> Value);

const NAME_COLUMNS: [UsageColumn; 2] =
    [("kind", |usage| format_variant(&usage.kind).into()), ("name", |usage| Value::from(&usage.name))];

const BILLING_COLUMNS: [UsageColumn; 7] = [
    ("billable_bits_per_second", |usage| Value::Rate(usage.billable_bits_per_second)),
    ("p95_in_bits_per_second", |usage| Value::Rate(usage.inbound.p95_bits_per_second)),
    ("p95_out_bits_per_second", |usage| Value::Rate(usage.outbound.p95_bits_per_second)),
    ("capacity_bits_per_second", |usage| usage.capacity_bits_per_second.map_or(Value::Empty, Value::Rate)),
    ("p95_utilisation_percent", |usage| usage.p95_utilisation_percent.map_or(Value::Empty, Value::Percent)),
    ("peak_utilisation_percent", |usage| usage.peak_utilisation_percent.map_or(Value::Empty, Value::Percent)),
    ("bytes", |usage| Value::Bytes(usage.bytes)),
];

const BUSY_HOUR_COLUMNS: [UsageColumn; 2] = [
    ("busy_hour_start", |usage| usage.busy_hour.as_ref().map_or(Value::Empty, |hour| Value::from(&hour.start))),
    ("busy_hour_bits_per_second", |usage| {
        usage.busy_hour.as_ref().map_or(Value::Empty, |hour| Value::Rate(hour.bits_per_second))
    }),
];

const DETAIL_COLUMNS: [UsageColumn; 8] = [
    ("billable_sample_bytes", |usage| Value::Bytes(usage.billable_sample_bytes)),
    ("in_bytes", |usage| Value::Bytes(usage.inbound.bytes)),
    ("out_bytes", |usage| Value::Bytes(usage.outbound.bytes)),
    ("unknown_direction_bytes", |usage| Value::Bytes(usage.unknown_direction.bytes)),
    ("p95_unknown_direction_bits_per_second", |usage| Value::Rate(usage.unknown_direction.p95_bits_per_second)),
    ("peak_in_bits_per_second", |usage| Value::Rate(usage.inbound.peak_bits_per_second)),
    ("peak_out_bits_per_second", |usage| Value::Rate(usage.outbound.peak_bits_per_second)),
    ("links", |usage| usage.links.join(", ").into()),
];

impl Report for Statement {
    fn to_sheets(&self) -> Vec<Sheet> {
        let direction_rule = ("direction_rule", Value::from(self.format_direction_rule()));
        let byte_definition = ("byte_definition", Value::from(&self.byte_definition));
        let mut usage = self.build_usage_sheet(&[&BILLING_COLUMNS, &BUSY_HOUR_COLUMNS, &DETAIL_COLUMNS]);
        usage.append_columns(self.build_outcome_sheet());
        usage.append_constants([direction_rule.clone(), byte_definition.clone()]);
        let [summary, versions] = self.range.build_sheets(vec![
            ("total_bytes", Value::Bytes(self.total_bytes)),
            direction_rule,
            byte_definition,
            ("sample_count", Value::Count(self.sample_count.into())),
            ("discarded_sample_count", Value::Count(self.discarded_sample_count.into())),
        ]);
        vec![usage, self.build_application_sheet(usize::MAX), summary, versions]
    }

    fn to_text(&self) -> String {
        let mut quality = self.build_usage_sheet(&[&BUSY_HOUR_COLUMNS]);
        quality.append_columns(self.build_outcome_sheet());
        let mut text = format!(
            "Statement from {}\n{}{}Largest of {} applications:\n{}Total: {} bytes ({}).\n\
             95th percentile: the highest {} of {} five-minute samples are discarded. Groups are summed per interval first.\n\
             Direction rule: {}.\nByte definition: {}.\n",
            self.range.format_period(),
            self.build_usage_sheet(&[&BILLING_COLUMNS]).to_text(),
            quality.to_text(),
            self.applications.len(),
            self.build_application_sheet(TEXT_APPLICATION_COUNT).to_text(),
            format_count(self.total_bytes),
            format_bytes(self.total_bytes),
            format_count(self.discarded_sample_count.into()),
            format_count(self.sample_count.into()),
            self.format_direction_rule(),
            self.byte_definition,
        );
        let links = self.usage.iter().filter(|usage| usage.kind == UsageKind::Link);
        let unknown_bytes: i128 = links.map(|usage| usage.unknown_direction.bytes).sum();
        if unknown_bytes > 0 {
            text += &format!("{} have no direction, and count as a third direction.\n", format_bytes(unknown_bytes));
        }
        text + &self.range.format_footer()
    }

    fn get_coverage(&self) -> Option<&Coverage> {
        Some(&self.range)
    }
}

impl Statement {
    fn format_direction_rule(&self) -> String {
        format!("{} ({})", format_variant(&self.direction_rule), self.direction_rule_description)
    }

    fn build_usage_sheet(&self, column_groups: &[&[UsageColumn]]) -> Sheet {
        let (names, getters): (Vec<_>, Vec<_>) = NAME_COLUMNS.into_iter().chain(column_groups.concat()).unzip();
        let rows = self.usage.iter().map(|usage| getters.iter().map(|get_value| get_value(usage)).collect());
        Sheet::new("Statement", &names, rows)
    }

    fn build_outcome_sheet(&self) -> Sheet {
        let rows = self.usage.iter().map(|usage| list_outcome_values(&usage.outcomes, usage.bytes).into());
        Sheet::new("Outcomes", &OUTCOME_COLUMNS, rows)
    }

    fn build_application_sheet(&self, max_row_count: usize) -> Sheet {
        let rows = &self.applications[..self.applications.len().min(max_row_count)];
        build_traffic_sheet(rows, false, &[Dimension::Label, Dimension::Application], self.total_bytes)
    }
}
