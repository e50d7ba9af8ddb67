//! Renderings of capacity plans.

use splitpath_report::output::{Report, Sheet, Value, format_line, format_variant};
use splitpath_report::range::Coverage;

use super::{build_sheet, convert_percent, convert_rate, convert_text, format_excerpt};
use crate::capacity::{CapacityPlan, LinkOutlook};

impl CapacityPlan {
    /// Returns the elements that `get_elements` selects from each outlook, with the outlook's name.
    fn iter_named<'a, T: 'a>(
        &'a self,
        get_elements: fn(&LinkOutlook) -> &[T],
    ) -> impl Iterator<Item = (&'a String, &'a T)> {
        self.outlooks
            .iter()
            .flat_map(move |outlook| get_elements(outlook).iter().map(|element| (&outlook.name, element)))
    }

    fn build_outlook_sheet(&self) -> Sheet {
        let sheet = build_sheet(
            "Capacity",
            &self.outlooks,
            &[
                ("kind", |outlook| format_variant(&outlook.kind).into()),
                ("name", |outlook| Value::from(&outlook.name)),
                ("capacity_bits_per_second", |outlook| {
                    convert_rate(outlook.capacity_bits_per_second)
                }),
                ("weekly_p95_bits_per_second", |outlook| {
                    convert_rate(outlook.p95_bits_per_second)
                }),
                ("utilisation_percent", |outlook| {
                    convert_percent(outlook.utilisation_percent)
                }),
                ("yearly_growth_percent", |outlook| {
                    convert_percent(outlook.trend.as_ref().map(|trend| trend.growth_percent_per_year))
                }),
                ("model", |outlook| {
                    convert_text(&outlook.trend.as_ref().map(|trend| format_variant(&trend.model)))
                }),
                ("upgrade_date", |outlook| convert_text(&outlook.upgrade.expected)),
                ("earliest", |outlook| convert_text(&outlook.upgrade.earliest)),
                ("latest", |outlook| convert_text(&outlook.upgrade.latest)),
                ("notes", |outlook| outlook.notes.join("; ").into()),
            ],
        );
        Sheet {
            csv_constants: vec![(
                "threshold_percent".to_owned(),
                Value::Count(self.threshold_percent.into()),
            )],
            ..sheet
        }
    }

    fn build_failure_sheet(&self) -> Sheet {
        build_sheet(
            "Failures",
            self.iter_named(|outlook| &outlook.failures),
            &[
                ("group", |(name, _)| Value::from(*name)),
                ("failed_link", |(_, failure)| Value::from(&failure.failed_link)),
                ("remaining_capacity_bits_per_second", |(_, failure)| {
                    convert_rate(failure.remaining_capacity_bits_per_second)
                }),
                ("utilisation_percent", |(_, failure)| {
                    convert_percent(failure.utilisation_percent)
                }),
                ("overload_date", |(_, failure)| convert_text(&failure.overload.expected)),
                ("earliest", |(_, failure)| convert_text(&failure.overload.earliest)),
                ("latest", |(_, failure)| convert_text(&failure.overload.latest)),
            ],
        )
    }
}

/// Sorts the rows by their `dates`, with the undated ones last.
fn sort_by_date<'a>(sheet: &mut Sheet, dates: impl Iterator<Item = &'a Option<String>>) {
    let mut rows: Vec<_> = dates.zip(sheet.rows.drain(..)).collect();
    rows.sort_by_key(|&(date, _)| (date.is_none(), date));
    sheet.rows.extend(rows.into_iter().map(|(_, row)| row));
}

impl Report for CapacityPlan {
    fn to_sheets(&self) -> Vec<Sheet> {
        let weeks = build_sheet(
            "Weeks",
            self.iter_named(|outlook| &outlook.weeks),
            &[
                ("name", |(name, _)| Value::from(*name)),
                ("start", |(_, week)| Value::from(&week.start)),
                ("p95_bits_per_second", |(_, week)| {
                    convert_rate(week.p95_bits_per_second)
                }),
                ("sample_count", |(_, week)| Value::Count(week.sample_count.into())),
                ("is_in_trend", |(_, week)| week.is_complete.to_string().into()),
            ],
        );
        let forecast = build_sheet(
            "Forecast",
            self.iter_named(|outlook| outlook.trend.as_ref().map_or(&[], |trend| &trend.forecast)),
            &[
                ("name", |(name, _)| Value::from(*name)),
                ("start", |(_, week)| Value::from(&week.start)),
                ("low_bits_per_second", |(_, week)| {
                    Value::Rate(week.low_bits_per_second.into())
                }),
                ("p95_bits_per_second", |(_, week)| {
                    Value::Rate(week.bits_per_second.into())
                }),
                ("high_bits_per_second", |(_, week)| {
                    Value::Rate(week.high_bits_per_second.into())
                }),
            ],
        );
        let properties = vec![
            ("link", convert_text(&self.link)),
            ("threshold_percent", Value::Count(self.threshold_percent.into())),
        ];
        let sheets = [self.build_outlook_sheet(), self.build_failure_sheet(), weeks, forecast];
        sheets.into_iter().chain(self.range.build_sheets(properties)).collect()
    }

    fn to_text(&self) -> String {
        let mut outlooks = self.build_outlook_sheet();
        let mut failures = self.build_failure_sheet();
        sort_by_date(
            &mut outlooks,
            self.outlooks.iter().map(|outlook| &outlook.upgrade.expected),
        );
        sort_by_date(
            &mut failures,
            self.iter_named(|outlook| &outlook.failures)
                .map(|(_, failure)| &failure.overload.expected),
        );
        let column_count = outlooks.columns.len() - 1;
        let mut text = format!(
            "Capacity trend from {}\n{}The upgrade date is when the trend of the weekly 95th percentile reaches {}% of the capacity.\n\
             Earliest and latest are when its 95% prediction bounds do. \
             A link whose latest week is there already is due now.\n",
            self.range.format_period(),
            format_excerpt(outlooks, usize::MAX, column_count),
            self.threshold_percent
        );
        text.extend(
            self.iter_named(|outlook| &outlook.notes)
                .map(|(name, note)| format_line(&format!("{name}: {note}."))),
        );
        if !failures.rows.is_empty() {
            text += &format!(
                "The rest of each group if one link fails, and when it would reach 100%:\n{}",
                failures.to_text()
            );
        }
        text + &self.range.format_footer()
    }

    fn get_coverage(&self) -> Option<&Coverage> {
        Some(&self.range)
    }

    fn list_name_parts(&self) -> Vec<String> {
        self.link.iter().cloned().chain(self.range.list_name_parts()).collect()
    }
}
