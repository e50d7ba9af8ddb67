//! Renderings of the comparison with interface counters.

use super::{Report, Sheet, Value, format_line};
use crate::range::{CheckedPeriod, Reconciliation};

/// A terminal names this many periods.
const TEXT_PERIOD_COUNT: usize = 5;

impl std::fmt::Display for CheckedPeriod {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} from {} to {}", self.link, self.from, self.to)
    }
}

fn build_period_sheet(periods: &[CheckedPeriod]) -> Sheet {
    let rows = (periods.iter()).map(|period| [&period.link, &period.from, &period.to].map(Value::from).into());
    Sheet::new("Checked against counters", &["link", "from", "to"], rows)
}

pub(super) fn describe_periods(periods: &[CheckedPeriod]) -> String {
    let named = periods.iter().take(TEXT_PERIOD_COUNT);
    let mut parts = Vec::from_iter(named.map(CheckedPeriod::to_string));
    if periods.len() > TEXT_PERIOD_COUNT {
        parts.push(format!("and {} more periods", periods.len() - TEXT_PERIOD_COUNT));
    }
    let text = if parts.is_empty() {
        "nothing".to_owned()
    } else {
        parts.join(", ")
    };
    format_line(&format!("Checked against interface counters: {text}."))
}

impl Report for Reconciliation {
    fn to_sheets(&self) -> Vec<Sheet> {
        let rows = self.rows.iter().map(|row| {
            vec![
                Value::from(&row.link),
                Value::from(&row.direction),
                Value::from(&row.hour),
                Value::Count(row.interval_count as i128),
                Value::Bytes(row.counter_bytes),
                Value::Bytes(row.flow_bytes),
                Value::Bytes(row.framing_bytes),
                row.difference_percent.map_or(Value::Empty, Value::Percent),
                Value::Count(row.partial_interval_count as i128),
            ]
        });
        let columns = [
            "link",
            "direction",
            "hour",
            "interval_count",
            "counter_bytes",
            "flow_bytes",
            "framing_bytes",
            "difference_percent",
            "partial_interval_count",
        ];
        vec![
            Sheet::new("Reconciliation", &columns, rows),
            build_period_sheet(&self.checked_periods),
        ]
    }

    fn estimate_cell_count(&self) -> usize {
        self.rows.len() * 9
    }

    fn to_text(&self) -> String {
        format!(
            "Flows and interface counters, {} to {}\n{}{}",
            self.from,
            self.to,
            self.to_sheets()[0].to_text(),
            describe_periods(&self.checked_periods)
        )
    }
}
