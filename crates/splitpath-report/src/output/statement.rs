//! Renderings of statements.

use super::hours::{OUTCOME_COLUMNS, list_outcome_values};
use super::reconciliation::describe_periods;
use super::traffic::build_traffic_sheet;
use super::{
    Report, Sheet, Value, format_bytes, format_count, format_line, format_quantity, format_rate, format_variant,
};
use crate::range::{Coverage, Dimension, LinkUsage, MissingRule, SampleRow, Statement, UndirectedRule, UsageKind};

/// A terminal shows this many applications.
const TEXT_APPLICATION_COUNT: usize = 10;

type UsageColumn = (&'static str, fn(&LinkUsage) -> Value);

const NAME_COLUMNS: [UsageColumn; 2] = [
    ("kind", |usage| format_variant(&usage.kind).into()),
    ("name", |usage| Value::from(&usage.name)),
];

const BILLING_COLUMNS: [UsageColumn; 7] = [
    ("billable_bits_per_second", |usage| {
        usage.billable_bits_per_second.map_or(Value::Empty, Value::Rate)
    }),
    ("p95_in_bits_per_second", |usage| {
        Value::Rate(usage.inbound.p95_bits_per_second)
    }),
    ("p95_out_bits_per_second", |usage| {
        Value::Rate(usage.outbound.p95_bits_per_second)
    }),
    ("capacity_bits_per_second", |usage| {
        usage.capacity_bits_per_second.map_or(Value::Empty, Value::Rate)
    }),
    ("p95_utilisation_percent", |usage| {
        usage.p95_utilisation_percent.map_or(Value::Empty, Value::Percent)
    }),
    ("peak_utilisation_percent", |usage| {
        usage.peak_utilisation_percent.map_or(Value::Empty, Value::Percent)
    }),
    ("bytes", |usage| Value::Bytes(usage.bytes)),
];

const BUSY_HOUR_COLUMNS: [UsageColumn; 2] = [
    ("busy_hour_start", |usage| {
        usage
            .busy_hour
            .as_ref()
            .map_or(Value::Empty, |hour| Value::from(&hour.start))
    }),
    ("busy_hour_bits_per_second", |usage| {
        usage
            .busy_hour
            .as_ref()
            .map_or(Value::Empty, |hour| Value::Rate(hour.bits_per_second))
    }),
];

const DETAIL_COLUMNS: [UsageColumn; 8] = [
    ("billable_sample_bytes", |usage| {
        usage.billable_sample_bytes.map_or(Value::Empty, Value::Bytes)
    }),
    ("in_bytes", |usage| Value::Bytes(usage.inbound.bytes)),
    ("out_bytes", |usage| Value::Bytes(usage.outbound.bytes)),
    ("unknown_direction_bytes", |usage| {
        Value::Bytes(usage.unknown_direction.bytes)
    }),
    ("p95_unknown_direction_bits_per_second", |usage| {
        Value::Rate(usage.unknown_direction.p95_bits_per_second)
    }),
    ("peak_in_bits_per_second", |usage| {
        Value::Rate(usage.inbound.peak_bits_per_second)
    }),
    ("peak_out_bits_per_second", |usage| {
        Value::Rate(usage.outbound.peak_bits_per_second)
    }),
    ("links", |usage| usage.links.join(", ").into()),
];

const COVERAGE_COLUMNS: [UsageColumn; 4] = [
    ("measured_sample_count", |usage| {
        Value::Count(usage.measured_sample_count.into())
    }),
    ("partial_sample_count", |usage| {
        Value::Count(usage.partial_sample_count.into())
    }),
    ("unmeasured_sample_count", |usage| {
        Value::Count(usage.unmeasured_sample_count.into())
    }),
    ("billable_with_missing_as_zero_bits_per_second", |usage| {
        usage
            .billable_with_missing_as_zero_bits_per_second
            .map_or(Value::Empty, Value::Rate)
    }),
];

const VALIDITY_COLUMNS: [UsageColumn; 2] = [
    ("is_complete", |usage| usage.is_complete.to_string().into()),
    ("unbillable_reason", |usage| {
        usage.unbillable_reason.as_ref().map_or(Value::Empty, Value::from)
    }),
];

const PEAK_TIME_COLUMNS: [UsageColumn; 2] = [
    ("peak_in_time", |usage| {
        usage.inbound.peak_time.as_ref().map_or(Value::Empty, Value::from)
    }),
    ("peak_out_time", |usage| {
        usage.outbound.peak_time.as_ref().map_or(Value::Empty, Value::from)
    }),
];

impl SampleRow {
    /// The `Samples` sheet.
    pub fn build_sheet(samples: &[Self]) -> Sheet {
        let rows = samples.iter().map(|sample| {
            let rates = [sample.in_bits_per_second, sample.out_bits_per_second]
                .map(|rate| rate.map_or(Value::Empty, Value::Rate));
            let bytes = [sample.in_bytes, sample.out_bytes, sample.unknown_direction_bytes].map(Value::Bytes);
            [
                &[Value::from(&sample.time), format_variant(&sample.coverage).into()],
                &rates[..],
                &bytes,
            ]
            .concat()
        });
        let columns = [
            "time",
            "coverage",
            "in_bits_per_second",
            "out_bits_per_second",
            "in_bytes",
            "out_bytes",
            "unknown_direction_bytes",
        ];
        Sheet::new("Samples", &columns, rows)
    }
}

impl Report for Statement {
    fn estimate_cell_count(&self) -> usize {
        self.samples.as_ref().map_or(0, Vec::len) * SampleRow::build_sheet(&[]).columns.len()
    }

    fn to_sheets(&self) -> Vec<Sheet> {
        let direction_rule = ("direction_rule", Value::from(self.format_direction_rule()));
        let byte_definition = ("byte_definition", Value::from(&self.byte_definition));
        let mut usage = self.build_usage_sheet(&[&BILLING_COLUMNS, &BUSY_HOUR_COLUMNS, &DETAIL_COLUMNS]);
        usage.append_columns(self.build_outcome_sheet());
        usage.append_constants([direction_rule.clone(), byte_definition.clone()]);
        usage.append_columns(self.build_columns(&[&COVERAGE_COLUMNS, &VALIDITY_COLUMNS, &PEAK_TIME_COLUMNS]));
        let [missing, undirected] = [
            ("missing", format_variant(&self.missing).into()),
            ("undirected", Value::from(format_variant(&self.undirected))),
        ];
        usage.append_constants([missing.clone(), undirected.clone()]);
        let mut properties = vec![
            ("total_bytes", Value::Bytes(self.total_bytes)),
            direction_rule,
            byte_definition,
            ("sample_count", Value::Count(self.sample_count.into())),
            (
                "discarded_sample_count",
                Value::Count(self.discarded_sample_count.into()),
            ),
            missing,
            undirected,
            ("link", self.link.as_ref().map_or(Value::Empty, Value::from)),
        ];
        properties.extend(self.bill_notes.iter().map(|note| ("note", Value::from(note))));
        let checked =
            (self.checked_periods.iter()).map(|period| ("checked_against_counters", period.to_string().into()));
        properties.extend(checked);
        let coverage_sheets = self.range.build_sheets(properties);
        let sheets = [usage, self.build_application_sheet(usize::MAX)]
            .into_iter()
            .chain(coverage_sheets);
        sheets
            .chain(self.samples.as_deref().map(SampleRow::build_sheet))
            .collect()
    }

    fn to_text(&self) -> String {
        let mut quality = self.build_usage_sheet(&[&BUSY_HOUR_COLUMNS]);
        quality.append_columns(self.build_outcome_sheet());
        let mut text = format!(
            "Statement from {}\n{}{}{}Largest of {}:\n{}Total: {} bytes ({}).\n\
             95th percentile: the highest {} of {} five-minute samples are discarded. Groups are summed per interval first.\n\
             Direction rule: {}.\nByte definition: {}.\n",
            self.range.format_period(),
            self.build_usage_sheet(&[&BILLING_COLUMNS]).to_text(),
            if self.range.gaps.is_empty() {
                String::new()
            } else {
                self.build_usage_sheet(&[&COVERAGE_COLUMNS]).to_text()
            },
            quality.to_text(),
            format_quantity(self.applications.len() as u64, "application"),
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
            let treatment = match self.undirected {
                UndirectedRule::SumOnly => "are billed only under the direction rule sum",
                UndirectedRule::ThirdDirection => "count as a third direction",
            };
            text += &format!("{} have no direction, and {treatment}.\n", format_bytes(unknown_bytes));
        }
        if self.range.unmeasured_sample_count > 0 {
            text += match self.missing {
                MissingRule::Exclude => {
                    "Unmeasured intervals are no samples. If a link was down, see `links declare-outage`.\n"
                }
                MissingRule::Zero => "Unmeasured intervals are samples without traffic.\n",
            };
        }
        for usage in &self.usage {
            text.extend(
                usage
                    .unbillable_reason
                    .iter()
                    .map(|reason| format_line(&format!("NO BILLABLE RATE for {}: {reason}.", usage.name))),
            );
        }
        for usage in self.usage.iter().filter(|usage| usage.capacity_periods.len() > 1) {
            let periods = usage.capacity_periods.iter();
            let periods =
                periods.map(|period| format!("{} from {}", format_rate(period.bits_per_second.into()), period.from));
            let periods = Vec::from_iter(periods).join(", ");
            text += &format_line(&format!(
                "The utilisation of {} uses the capacity at each time: {periods}.",
                usage.name
            ));
        }
        text.extend(self.bill_notes.iter().map(|note| format_line(note)));
        text += &describe_periods(&self.checked_periods);
        text + &self.range.format_footer()
    }

    fn get_coverage(&self) -> Option<&Coverage> {
        Some(&self.range)
    }

    fn list_name_parts(&self) -> Vec<String> {
        let missing = (self.missing == MissingRule::Zero).then(|| "missing-zero".to_owned());
        let parts = self
            .link
            .iter()
            .cloned()
            .chain([format_variant(&self.direction_rule)])
            .chain(missing);
        parts.chain(self.range.list_name_parts()).collect()
    }
}

impl Statement {
    fn format_direction_rule(&self) -> String {
        format!(
            "{} ({})",
            format_variant(&self.direction_rule),
            self.direction_rule_description
        )
    }

    fn build_usage_sheet(&self, column_groups: &[&[UsageColumn]]) -> Sheet {
        self.build_columns(&[&NAME_COLUMNS, &column_groups.concat()])
    }

    fn build_columns(&self, column_groups: &[&[UsageColumn]]) -> Sheet {
        let (names, getters): (Vec<_>, Vec<_>) = column_groups.concat().into_iter().unzip();
        let rows = self
            .usage
            .iter()
            .map(|usage| getters.iter().map(|get_value| get_value(usage)).collect());
        Sheet::new("Statement", &names, rows)
    }

    fn build_outcome_sheet(&self) -> Sheet {
        let rows = self
            .usage
            .iter()
            .map(|usage| list_outcome_values(&usage.outcomes, usage.bytes).into());
        Sheet::new("Outcomes", &OUTCOME_COLUMNS, rows)
    }

    fn build_application_sheet(&self, max_row_count: usize) -> Sheet {
        let rows = &self.applications[..self.applications.len().min(max_row_count)];
        build_traffic_sheet(
            rows,
            false,
            &[Dimension::Label, Dimension::Application],
            self.total_bytes,
        )
    }
}
