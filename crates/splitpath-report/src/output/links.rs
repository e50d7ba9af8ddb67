//! Renderings of the link settings.

use super::{Report, Sheet, Value, format_variant};
use crate::LinkOverview;
use std::collections::BTreeSet;

impl Report for LinkOverview {
    fn to_sheets(&self) -> Vec<Sheet> {
        let links: BTreeSet<_> = self.capacities.keys().chain(self.groups.values().flatten()).collect();
        let rows = links.into_iter().map(|link| {
            let capacity = self
                .capacities
                .get(link)
                .map_or(Value::Empty, |&capacity| Value::Rate(capacity.into()));
            let groups = self.groups.iter().filter(|(_, members)| members.contains(link));
            let group_names: Vec<_> = groups.map(|(name, _)| name.as_str()).collect();
            vec![Value::from(link), capacity, Value::from(group_names.join(", "))]
        });
        let history = self.history.iter().map(|setting| {
            vec![
                format_variant(&setting.kind).into(),
                Value::from(&setting.name),
                setting.period.from.as_ref().map_or(Value::Empty, Value::from),
                setting.period.to.as_ref().map_or(Value::Empty, Value::from),
                setting
                    .capacity_bits_per_second
                    .map_or(Value::Empty, |capacity| Value::Rate(capacity.into())),
                Vec::from_iter(setting.links.iter().cloned()).join(", ").into(),
                setting.counter_tolerance_percent.map_or(Value::Empty, Value::Percent),
            ]
        });
        vec![
            Sheet::new("Links", &["link", "capacity_bits_per_second", "groups"], rows),
            Sheet::new(
                "History",
                &[
                    "kind",
                    "name",
                    "from",
                    "to",
                    "capacity_bits_per_second",
                    "links",
                    "counter_tolerance_percent",
                ],
                history,
            ),
        ]
    }

    fn to_text(&self) -> String {
        let sheets = self.to_sheets();
        format!(
            "Link settings, version {}\n{}Effective dates:\n{}",
            self.version,
            sheets[0].to_text(),
            sheets[1].to_text()
        )
    }
}
