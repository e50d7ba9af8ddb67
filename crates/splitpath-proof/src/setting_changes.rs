//! Compares two versions of the link settings value by value, and refuses a file that would undo a later change.

use crate::profile_keys::{Setting, list_settings};
use anyhow::{Result, bail};
use splitpath_record::time::format_time;
use splitpath_record::{ALL_TIME_MS, LinkInput, LinkSettings, Timeline};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const ORIGIN_PREFIX: &str = "# Version ";
const ORIGIN_INFIX: &str = " of the link settings, at Unix time ";

/// One value that differs between two versions. An empty text means that it is not set.
#[derive(Debug, PartialEq, Eq)]
pub struct ValueChange {
    /// Such as `the capacity of link "a"`.
    pub subject: String,
    pub time_ms: Range<u64>,
    pub old_value: String,
    pub new_value: String,
}

impl ValueChange {
    /// Returns a text such as `100 -> 400`.
    pub fn format_values(&self) -> String {
        let [old, new] = [&self.old_value, &self.new_value].map(|text| if text.is_empty() { "unset" } else { text });
        format!("{old} -> {new}")
    }
}

fn format_input(LinkInput { tap, interfaces }: &LinkInput) -> String {
    let items = interfaces.iter().map(|interface| {
        let exporter = interface.exporter.map(|address| format!("{address}/"));
        let vlan = interface.vlan.map(|id| format!(".{id}"));
        let name = interface.name.as_ref().map(|name| format!(" {name:?}"));
        let [exporter, vlan, name] = [exporter, vlan, name].map(Option::unwrap_or_default);
        format!("{exporter}{}{vlan}{name}", interface.index)
    });
    format!("[{}] on tap {tap:?}", Vec::from_iter(items).join(", "))
}

/// Returns each value that a file or `exporters set` can change, as text, by its subject.
fn list_dated_values(settings: &LinkSettings) -> BTreeMap<String, Timeline<String>> {
    let mut values = BTreeMap::<_, Timeline<_>>::new();
    let mut add_value = |subject, time_ms, text| values.entry(subject).or_default().set_value(time_ms, text);
    for (link, timeline) in &settings.inputs {
        for (time_ms, input) in timeline.iter_periods(ALL_TIME_MS) {
            add_value(format!("the interfaces of link {link:?}"), time_ms, format_input(input));
        }
    }
    for (link, timeline) in &settings.capacities {
        for (time_ms, rate) in timeline.iter_periods(ALL_TIME_MS) {
            add_value(
                format!("the capacity of link {link:?}"),
                time_ms,
                format!("{rate} bit/s"),
            );
        }
    }
    for (link, timeline) in &settings.counter_tolerances {
        for (time_ms, hundredths) in timeline.iter_periods(ALL_TIME_MS) {
            let text = format!("{}%", f64::from(hundredths.unwrap_or(0)) / 100.0);
            add_value(format!("the counter tolerance of link {link:?}"), time_ms, text);
        }
    }
    for (name, timeline) in &settings.groups {
        for (time_ms, links) in timeline.iter_periods(ALL_TIME_MS) {
            let text = format!("{:?}", Vec::from_iter(links));
            add_value(format!("the members of group {name:?}"), time_ms, text);
        }
    }
    for (link, exporters) in &settings.exporters {
        for (time_ms, profiles) in exporters.profiles.iter_periods(ALL_TIME_MS) {
            for (name, profile) in profiles {
                let subject = format!("exporter {name:?} of link {link:?}");
                for Setting { key, value } in list_settings(profile) {
                    add_value(format!("{subject}, {key}"), time_ms.clone(), value.to_string());
                }
                add_value(subject, time_ms.clone(), "declared".to_owned());
            }
        }
    }
    values
}

/// Returns the values that differ, by subject and time.
pub fn list_value_changes(old: &LinkSettings, new: &LinkSettings) -> Vec<ValueChange> {
    let [mut old, mut new] = [old.compute_difference(new), new.compute_difference(old)]
        .each_ref()
        .map(list_dated_values);
    let mut changes = Vec::new();
    for subject in BTreeSet::from_iter(old.keys().chain(new.keys()).cloned()) {
        let [old, new] = [&mut old, &mut new].map(|values| values.remove(&subject).unwrap_or_default());
        for (period_ms, old_value) in old.list_all_periods(ALL_TIME_MS) {
            let periods = new.list_all_periods(period_ms).into_iter();
            changes.extend(
                (periods.filter(|(_, new_value)| *new_value != old_value)).map(|(time_ms, new_value)| ValueChange {
                    subject: subject.clone(),
                    time_ms,
                    old_value: old_value.clone(),
                    new_value,
                }),
            );
        }
    }
    changes
}

/// The version and the time of the link settings from which a file was printed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileOrigin {
    pub version: u32,
    /// `None` in a file of 0.5.0.
    pub time_ms: Option<u64>,
}

impl FileOrigin {
    /// Returns the first line of an exported file.
    pub fn format_header(version: u32, time_ms: u64) -> String {
        format!("{ORIGIN_PREFIX}{version}{ORIGIN_INFIX}{time_ms} ms.")
    }

    /// Returns `None` if the file `text` has no such line.
    pub fn parse_header(text: &str) -> Option<Self> {
        text.trim_start_matches('\u{feff}').lines().find_map(|line| {
            let line = line.strip_prefix(ORIGIN_PREFIX)?.trim_end();
            let (version, time_ms) = match line.strip_suffix(" of the link settings.") {
                Some(version) => (version, None),
                None => {
                    let (version, time) = line.strip_suffix(" ms.")?.split_once(ORIGIN_INFIX)?;
                    (version, Some(time.parse().ok()?))
                }
            };
            let version = version.parse().ok()?;
            Some(Self { version, time_ms })
        })
    }

    /// Fails if one of the file's `changes` gives a value of `now_ms` or later the one that it had in `exported`, the
    /// settings of this origin.
    pub fn check_changes(self, exported: &LinkSettings, changes: &[ValueChange], now_ms: u64) -> Result<()> {
        let exported_values = list_dated_values(exported);
        let exported_ms = self.time_ms.unwrap_or(now_ms);
        let is_undone = |change: &&ValueChange| {
            let timeline = exported_values.get(&change.subject);
            let value = timeline.and_then(|timeline| timeline.get_value(exported_ms));
            change.time_ms.contains(&now_ms) && value.map_or("", String::as_str) == change.new_value
        };
        if let Some(change) = changes.iter().find(is_undone) {
            let time = self.time_ms.map(|time_ms| format!(" at {}", format_time(time_ms)));
            bail!(
                "the file is from version {} of the link settings{}, and would undo a later change of {}: {}; nothing was \
                 stored. Print the file again and repeat your edit, or delete its line \"{ORIGIN_PREFIX}...\" to undo that change",
                self.version,
                time.unwrap_or_default(),
                change.subject,
                change.format_values()
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_settings(capacities: &[(u64, u64)]) -> LinkSettings {
        let mut settings = LinkSettings::default();
        for &(from_ms, rate) in capacities {
            (settings.capacities.entry("a".into()).or_default()).set_value(from_ms..u64::MAX, rate);
        }
        settings
    }

    #[test]
    fn file_is_refused_only_if_it_restores_its_exported_value() {
        // The change at 50 was scheduled when the file was exported at 10.
        let current = create_settings(&[(0, 100), (50, 400)]);
        let origin = FileOrigin::parse_header(&FileOrigin::format_header(3, 10)).unwrap();
        for (rate, is_accepted) in [(100, false), (200, true), (400, true)] {
            let changes = list_value_changes(&current, &create_settings(&[(0, 100), (50, 400), (60, rate)]));
            let values = Vec::from_iter(changes.iter().map(ValueChange::format_values));
            assert_eq!(
                values,
                Vec::from_iter((rate != 400).then(|| format!("400 bit/s -> {rate} bit/s")))
            );
            assert_eq!(origin.check_changes(&current, &changes, 60).is_ok(), is_accepted);
        }
        let previous_release = FileOrigin::parse_header("# Version 7 of the link settings.\n").unwrap();
        assert_eq!((previous_release.version, previous_release.time_ms), (7, None));
    }
}
