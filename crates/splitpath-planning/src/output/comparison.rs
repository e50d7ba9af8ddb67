//! Renderings of comparisons.

use splitpath_report::output::{Report, Sheet, Value, format_line};
use splitpath_report::range::Coverage;

use super::{build_sheet, convert_percent, convert_text, format_excerpt};
use crate::comparison::{Comparison, RateChange};

/// A terminal shows this many changes of each kind, without their bytes.
const TEXT_CHANGE_COUNT: usize = 10;
const TEXT_COLUMN_COUNT: usize = 7;

impl Comparison {
    fn build_change_sheet(&self, max_count_per_kind: usize) -> Sheet {
        let kinds: [(&str, &[RateChange]); 4] = [
            ("total", std::slice::from_ref(&self.total)),
            ("application", &self.applications),
            ("link", &self.links),
            ("label", &self.labels),
        ];
        let rows = kinds.into_iter().flat_map(|(kind, changes)| {
            changes
                .iter()
                .take(max_count_per_kind)
                .map(move |change| (kind, change))
        });
        build_sheet(
            "Changes",
            rows,
            &[
                ("kind", |(kind, _)| Value::from(*kind)),
                ("name", |(_, change)| Value::from(&change.name)),
                ("label", |(_, change)| convert_text(&change.label)),
                ("baseline_bits_per_second", |(_, change)| {
                    Value::Rate(change.baseline_bits_per_second)
                }),
                ("mean_bits_per_second", |(_, change)| {
                    Value::Rate(change.bits_per_second)
                }),
                ("change_bits_per_second", |(_, change)| {
                    Value::Rate(change.change_bits_per_second)
                }),
                ("relative_change_percent", |(_, change)| {
                    convert_percent(change.change_percent)
                }),
                ("baseline_bytes", |(_, change)| Value::Bytes(change.baseline_bytes)),
                ("bytes", |(_, change)| Value::Bytes(change.bytes)),
            ],
        )
    }
}

impl Report for Comparison {
    fn to_sheets(&self) -> Vec<Sheet> {
        let properties = vec![
            ("link", convert_text(&self.link)),
            ("baseline_from", Value::from(&self.baseline.from)),
            ("baseline_to", Value::from(&self.baseline.to)),
            ("baseline_is_complete", self.baseline.is_complete.to_string().into()),
        ];
        let csv_constants = properties
            .iter()
            .map(|(name, value)| ((*name).to_owned(), value.clone()))
            .collect();
        [Sheet {
            csv_constants,
            ..self.build_change_sheet(usize::MAX)
        }]
        .into_iter()
        .chain(self.range.build_sheets(properties))
        .collect()
    }

    fn to_text(&self) -> String {
        let subject = self.link.as_deref().unwrap_or("all links");
        let baseline_warnings = self
            .baseline
            .format_warnings()
            .lines()
            .map(|line| format!("Baseline: {line}\n"))
            .collect();
        [
            format_line(&format!("Mean rates of {subject} from {}", self.range.format_period())),
            format_line(&format!("Baseline: {}", self.baseline.format_period())),
            format_excerpt(
                self.build_change_sheet(TEXT_CHANGE_COUNT),
                usize::MAX,
                TEXT_COLUMN_COUNT,
            ),
            format!("At most the {TEXT_CHANGE_COUNT} largest changes of each kind are shown.\n"),
            self.range.format_footer(),
            baseline_warnings,
        ]
        .concat()
    }

    fn get_coverage(&self) -> Option<&Coverage> {
        Some(&self.range)
    }

    fn list_name_parts(&self) -> Vec<String> {
        let baseline = self.baseline.list_name_parts().into_iter().take(2);
        self.link
            .iter()
            .cloned()
            .chain(self.range.list_name_parts())
            .chain(["versus".to_owned()])
            .chain(baseline)
            .collect()
    }
}
