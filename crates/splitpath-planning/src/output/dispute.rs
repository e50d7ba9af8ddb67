//! Renderings of disputes.

use splitpath_report::output::{Report, Sheet, Value, format_line, format_rate, format_variant};
use splitpath_report::range::Coverage;

use super::{build_sheet, convert_rate, format_excerpt};
use crate::dispute::Dispute;

const TEXT_RANGE_COUNT: usize = 10;

impl Dispute {
    /// Our rate, followed by the amounts that lead from it to the peer's.
    fn build_cause_sheet(&self) -> Sheet {
        let create_row = |name: &str, rate, percent: f64, description: &str| {
            vec![
                name.into(),
                Value::Rate(rate),
                Value::Decimal(format!("{percent:.3}")),
                description.into(),
            ]
        };
        let own = create_row("own_rate", self.own_bits_per_second, 100.0, "");
        let causes = self.causes.iter().map(|cause| {
            create_row(
                &format_variant(&cause.cause),
                cause.bits_per_second,
                cause.percent,
                &cause.description,
            )
        });
        let rest = [
            create_row(
                "unexplained",
                self.unexplained_bits_per_second,
                self.unexplained_percent,
                self.unexplained_description.as_deref().unwrap_or_default(),
            ),
            create_row(
                "peer_rate",
                self.peer_bits_per_second,
                100.0 + self.difference_percent,
                "",
            ),
        ];
        Sheet::new(
            "Causes",
            &["item", "rate_bits_per_second", "percent_of_own_rate", "description"],
            [own].into_iter().chain(causes).chain(rest),
        )
    }

    fn build_difference_sheet(&self) -> Sheet {
        build_sheet(
            "Differences",
            &self.differing_ranges,
            &[
                ("from", |range| Value::from(&range.from)),
                ("to", |range| Value::from(&range.to)),
                ("agreement", |range| format_variant(&range.agreement).into()),
                ("interval_count", |range| Value::Count(range.interval_count.into())),
            ],
        )
    }
}

impl Report for Dispute {
    fn to_sheets(&self) -> Vec<Sheet> {
        let samples = build_sheet(
            "Samples",
            &self.samples,
            &[
                ("time", |sample| Value::from(&sample.time)),
                ("agreement", |sample| format_variant(&sample.agreement).into()),
                ("own_in_bits_per_second", |sample| {
                    convert_rate(sample.own.map(|rates| rates[0]))
                }),
                ("own_out_bits_per_second", |sample| {
                    convert_rate(sample.own.map(|rates| rates[1]))
                }),
                ("peer_in_bits_per_second", |sample| {
                    convert_rate(sample.peer.map(|rates| rates[0]))
                }),
                ("peer_out_bits_per_second", |sample| {
                    convert_rate(sample.peer.map(|rates| rates[1]))
                }),
                ("adjusted_in_bits_per_second", |sample| {
                    convert_rate(sample.adjusted.map(|rates| rates[0]))
                }),
                ("adjusted_out_bits_per_second", |sample| {
                    convert_rate(sample.adjusted.map(|rates| rates[1]))
                }),
            ],
        );
        let notes = self.notes.iter().map(|note| ("note", Value::from(note)));
        let coverage_sheets = self
            .range
            .build_sheets([("link", Value::from(&self.link))].into_iter().chain(notes).collect());
        let causes = Sheet {
            csv_constants: vec![("link".to_owned(), Value::from(&self.link))],
            ..self.build_cause_sheet()
        };
        [causes, self.build_difference_sheet(), samples]
            .into_iter()
            .chain(coverage_sheets)
            .collect()
    }

    fn to_text(&self) -> String {
        let mut text = format_line(&format!("Dispute of {} from {}", self.link, self.range.format_period()));
        text += &format!(
            "The peer's billable rate differs from ours by {} ({:+.3}%).\n",
            format_rate(self.difference_bits_per_second),
            self.difference_percent
        );
        text += &self.build_cause_sheet().to_text();
        text += &match self.differing_ranges.is_empty() {
            true => format_line("With these causes, all samples agree within 1%."),
            false => {
                "Intervals that are missing, or still differ by more than 1%:\n".to_owned()
                    + &format_excerpt(self.build_difference_sheet(), TEXT_RANGE_COUNT, usize::MAX)
            }
        };
        text.extend(self.notes.iter().map(|note| format_line(note)));
        text + &self.range.format_footer()
    }

    fn get_coverage(&self) -> Option<&Coverage> {
        Some(&self.range)
    }

    fn list_name_parts(&self) -> Vec<String> {
        [vec![self.link.clone()], self.range.list_name_parts()].concat()
    }
}
