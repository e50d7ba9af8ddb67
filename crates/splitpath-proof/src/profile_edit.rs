//! Applies an edit to the dated profiles of a link, and keeps the values that are scheduled for later.

use crate::StreamPattern;
use crate::profile_file::check_profiles;
use crate::profile_keys::{ProfileValues, build_profile, is_selector_key, list_values};
use anyhow::{Context, Result};
use splitpath_record::time::format_time;
use splitpath_record::{EffectiveDates, ExporterProfile, ExporterProfiles, Timeline, select_profile};
use std::collections::BTreeSet;
use std::ops::Range;

/// Returns the values that `profiles` have for the exporter `name`, or else for the streams of its `profile`.
pub(crate) fn find_values(profiles: &ExporterProfiles, name: &str, profile: &ExporterProfile) -> ProfileValues {
    if let Some(named) = profiles.get(name) {
        return list_values(named);
    }
    let (address, domain) = (profile.addresses.first(), profile.domains.first());
    let described = select_profile(profiles, address.copied(), domain.copied());
    let mut values = described.map(|(_, other)| list_values(other)).unwrap_or_default();
    values.retain(|key, _| !is_selector_key(key));
    values.extend(list_values(profile).into_iter().filter(|(key, _)| is_selector_key(key)));
    values
}

/// Gives `edited`, the new profiles of a period, the `old` value of all that one of the `scheduled` changes has set.
fn restore_scheduled_values(
    edited: &mut ExporterProfiles,
    old: &ExporterProfiles,
    scheduled: &[[ExporterProfiles; 2]],
) -> Result<()> {
    for [before, after] in scheduled {
        edited.retain(|name, _| old.contains_key(name) || !before.contains_key(name) || after.contains_key(name));
        for (name, profile) in old {
            if after.contains_key(name) && !before.contains_key(name) {
                edited.entry(name.clone()).or_insert_with(|| profile.clone());
            }
        }
    }
    for (name, profile) in edited {
        let (mut values, old_values) = (list_values(profile), find_values(old, name, profile));
        for change in scheduled {
            let [before, after] = change.each_ref().map(|profiles| find_values(profiles, name, profile));
            for key in (before.keys().chain(after.keys())).filter(|key| before.get(*key) != after.get(*key)) {
                values.remove(key);
                values.extend(old_values.get(key).map(|value| (key.clone(), value.clone())));
            }
        }
        *profile = build_profile(values)?;
    }
    Ok(())
}

/// Calls `edit_profiles` for each period of `time_ms`. Without an end date, a value ends at its next scheduled change.
pub(crate) fn edit_timeline(
    timeline: &mut Timeline<ExporterProfiles>,
    time_ms: Range<u64>,
    dates: EffectiveDates,
    edit_profiles: impl Fn(&mut ExporterProfiles) -> Result<()>,
) -> Result<()> {
    let (mut previous, mut scheduled) = (None, Vec::new());
    for (period_ms, old) in timeline.list_all_periods(time_ms) {
        if let Some(before) = previous.replace(old.clone())
            && period_ms.start > dates.now_ms
            && dates.to_ms.is_none()
        {
            scheduled.push([before, old.clone()]);
        }
        let mut edited = old.clone();
        edit_profiles(&mut edited)?;
        restore_scheduled_values(&mut edited, &old, &scheduled)?;
        if check_profiles(&old).is_ok() {
            check_profiles(&edited).with_context(|| match period_ms.start {
                0 => "the changed profiles conflict".to_owned(),
                start_ms => format!("the changed profiles conflict from {} on", format_time(start_ms)),
            })?;
        }
        timeline.set_value(period_ms, edited);
    }
    Ok(())
}

/// How the tables of a file relate to the stored profiles.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FileMode {
    /// The profiles and keys that the file omits are removed.
    Replace,
    /// They stay.
    Merge,
}

/// Gives `profiles` the `values` of the exporter `name`. The copies that `--exporter` has made of that profile follow it
/// in each key that they have not changed.
fn merge_values(profiles: &mut ExporterProfiles, name: &str, values: &ProfileValues) -> Result<()> {
    let old = profiles.get(name).cloned().unwrap_or_default();
    let old_values = list_values(&old);
    if profiles.contains_key(name) {
        for (copy_name, copy) in profiles.iter_mut() {
            if copy_name.trim_end_matches('_').parse::<StreamPattern>().is_ok() && old.encloses_profile(copy) {
                let mut copy_values = list_values(copy);
                for (key, value) in values.iter().filter(|(key, _)| !is_selector_key(key)) {
                    if copy_values.get(key) == old_values.get(key) {
                        copy_values.insert(key.clone(), value.clone());
                    }
                }
                *copy = build_profile(copy_values)?;
            }
        }
    }
    let merged = old_values.into_iter().chain(values.clone());
    profiles.insert(name.to_owned(), build_profile(merged.collect())?);
    Ok(())
}

/// Applies the profiles of a `file`. Without a start date, the first profiles of a link cover the past, and so does the
/// first value of a stored profile's key.
pub fn apply_profile_file(
    timeline: &mut Timeline<ExporterProfiles>,
    file: &ExporterProfiles,
    mode: FileMode,
    dates: EffectiveDates,
) -> Result<()> {
    let earlier = Vec::from_iter((timeline.iter_periods(0..dates.now_ms + 1)).map(|(_, profiles)| profiles.clone()));
    let time_ms = dates.resolve_period(!earlier.is_empty())?;
    let mut first_values = Vec::new();
    edit_timeline(timeline, time_ms.clone(), dates, |profiles| {
        if mode == FileMode::Replace {
            profiles.clone_from(file);
            return Ok(());
        }
        // The file's own value for a copy overrides the one that it gets from its original.
        (file.iter().chain(file)).try_for_each(|(name, profile)| merge_values(profiles, name, &list_values(profile)))
    })?;
    for (name, profile) in file.iter().filter(|_| dates.from_ms.is_none()) {
        let stored = earlier.iter().filter_map(|profiles| profiles.get(name));
        let declared_keys = BTreeSet::from_iter(stored.flat_map(|stored| list_values(stored).into_keys()));
        let mut values = list_values(profile);
        values.retain(|key, _| !declared_keys.contains(key));
        first_values.push((name, profile, values));
    }
    edit_timeline(timeline, 0..time_ms.start, dates, |profiles| {
        for (name, profile, values) in &first_values {
            if (profiles.get(*name)).is_some_and(|stored| stored.addresses == profile.addresses) {
                merge_values(profiles, name, values)?;
            }
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Amendment, parse_profiles};
    use splitpath_record::time::{HOUR_MS, MIN_TIME_MS};

    const NOW_MS: u64 = MIN_TIME_MS + 100 * HOUR_MS;
    const LATER_MS: u64 = NOW_MS + 10 * HOUR_MS;
    const EDGE: &str = "[exporter.edge]\naddresses = ['192.0.2.1']\ndomains = [1, 2]\n";

    fn create_dates(from_ms: Option<u64>) -> EffectiveDates {
        EffectiveDates {
            from_ms,
            to_ms: None,
            now_ms: NOW_MS,
        }
    }

    fn apply_keys(timeline: &mut Timeline<ExporterProfiles>, keys: &str, mode: FileMode) {
        let file = parse_profiles(&format!("{EDGE}{keys}")).unwrap();
        apply_profile_file(timeline, &file, mode, create_dates(None)).unwrap();
    }

    fn set_value(timeline: &mut Timeline<ExporterProfiles>, streams: &str, setting: &str, from_ms: Option<u64>) {
        let amendment = Amendment {
            streams: streams.parse().unwrap(),
            settings: vec![setting.parse().unwrap()],
        };
        amendment.apply_to_timeline(timeline, create_dates(from_ms)).unwrap();
    }

    /// Returns the sampling interval and the active timeout of `domain` in the past, now, and at `LATER_MS`.
    fn list_keys(timeline: &Timeline<ExporterProfiles>, domain: u32) -> [(u32, u64); 3] {
        [0, NOW_MS, LATER_MS].map(|time_ms| {
            let profiles = timeline.get_value(time_ms).unwrap();
            let (_, profile) = select_profile(profiles, Some([192, 0, 2, 1].into()), Some(domain)).unwrap();
            let timeout_seconds = profile.active_timeout_ms.unwrap_or(0) / 1000;
            (profile.sampling_interval.unwrap_or(0), timeout_seconds)
        })
    }

    #[test]
    fn scheduled_value_survives_each_kind_of_edit() {
        for mode in [Some(FileMode::Replace), Some(FileMode::Merge), None] {
            let mut timeline = Timeline::default();
            apply_keys(&mut timeline, "sampling_interval = 1", FileMode::Replace);
            set_value(&mut timeline, "192.0.2.1", "sampling_interval=100", Some(LATER_MS));
            match mode {
                Some(mode) => apply_keys(&mut timeline, "sampling_interval = 10\nactive_timeout = 60", mode),
                None => (["sampling_interval=10", "active_timeout=60"].iter())
                    .for_each(|setting| set_value(&mut timeline, "192.0.2.1", setting, None)),
            }
            assert_eq!(list_keys(&timeline, 1), [(1, 60), (10, 60), (100, 60)]);
        }
    }

    #[test]
    fn merged_file_keeps_omitted_keys_and_reaches_the_copy_of_a_domain() {
        let mut timeline = Timeline::default();
        apply_keys(&mut timeline, "active_timeout = 60", FileMode::Merge);
        set_value(&mut timeline, "192.0.2.1/2", "sampling_interval=100", None);
        let previous = timeline.clone();
        apply_keys(&mut timeline, "active_timeout = 60", FileMode::Merge);
        assert_eq!(timeline, previous);
        apply_keys(&mut timeline, "active_timeout = 30", FileMode::Merge);
        assert_eq!(list_keys(&timeline, 1), [(0, 60), (0, 30), (0, 30)]);
        assert_eq!(list_keys(&timeline, 2), [(100, 60), (100, 30), (100, 30)]);
        apply_keys(&mut timeline, "", FileMode::Replace);
        assert_eq!(list_keys(&timeline, 2), [(100, 60), (0, 0), (0, 0)]);
    }
}
