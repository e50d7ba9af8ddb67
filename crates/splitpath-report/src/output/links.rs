//! Renderings of the link settings.

use std::collections::BTreeSet;

use splitpath_record::LinkSettings;

use super::{Report, Sheet, Value};

impl Report for LinkSettings {
    fn to_sheets(&self) -> Vec<Sheet> {
        let links: BTreeSet<_> = self.capacities.keys().chain(self.groups.values().flatten()).collect();
        let rows = links.into_iter().map(|link| {
            let capacity = self.capacities.get(link).map_or(Value::Empty, |&capacity| Value::Rate(capacity.into()));
            let groups = self.groups.iter().filter(|(_, members)| members.contains(link));
            let group_names: Vec<_> = groups.map(|(name, _)| name.as_str()).collect();
            vec![Value::from(link), capacity, Value::from(group_names.join(", "))]
        });
        vec![Sheet::new("Links", &["link", "capacity_bits_per_second", "groups"], rows)]
    }

    fn to_text(&self) -> String {
        format!("Link settings, version {}\n{}", self.version, self.to_sheets()[0].to_text())
    }
}
