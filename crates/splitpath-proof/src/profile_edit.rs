//! Applies an edit to the dated profiles of a link, and keeps the values that are scheduled for later.

use crate::StreamPattern;
use crate::profile_file::check_profiles;
use crate::profile_keys::{ProfileValues, build_profile, is_selector_key, list_values};
use anyhow::{Context, Result};
use splitpath_record::time::format_time;
use splitpath_record::{EffectiveDates, ExporterProfile, ExporterProfiles, Timeline, select_profile};
use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::ops::Range;

/// Returns the one of `profiles` that applies to the streams of `profile`.
fn find_original<'a>(
    profiles: &'a ExporterProfiles,
    profile: &ExporterProfile,
) -> Option<(&'a String, &'a ExporterProfile)> {
    // These stand for a value that no profile lists.
    let address = profile
        .addresses
        .first()
        .copied()
        .unwrap_or(Ipv4Addr::UNSPECIFIED.into());
    select_profile(
        profiles,
        Some(address),
        Some(profile.domains.first().copied().unwrap_or(u32::MAX)),
    )
}

/// Returns the names of the copies that `--exporter` has made of the profile `name`, and of their own copies.
fn list_copies(profiles: &ExporterProfiles, name: &str) -> Vec<String> {
    let is_within = |inner: &ExporterProfile, outer: &ExporterProfile| {
        (outer.addresses.is_empty() || !inner.addresses.is_empty() && inner.addresses.is_subset(&outer.addresses))
            && (outer.domains.is_empty() || !inner.domains.is_empty() && inner.domains.is_subset(&outer.domains))
    };
    let is_copy = |other: &str| other != name && other.trim_end_matches('_').parse::<StreamPattern>().is_ok();
    let Some(original) = profiles.get(name) else {
        return Vec::new();
    };
    let (copies, others): (ExporterProfiles, ExporterProfiles) =
        (profiles.clone().into_iter()).partition(|(other, profile)| is_copy(other) && is_within(profile, original));
    let own = copies
        .into_iter()
        .filter(|(_, copy)| find_original(&others, copy).is_some_and(|(found, _)| found == name));
    own.map(|(copy_name, _)| copy_name).collect()
}

/// Returns the values that `profiles` have for the exporter `name`, or else for the streams of its `profile`.
pub(crate) fn find_values(profiles: &ExporterProfiles, name: &str, profile: &ExporterProfile) -> ProfileValues {
    if let Some(named) = profiles.get(name) {
        return list_values(named);
    }
    let described = find_original(profiles, profile);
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
    let unscheduled = edited.clone();
    for [before, after] in scheduled {
        edited.retain(|name, _| old.contains_key(name) || !before.contains_key(name) || after.contains_key(name));
        for (name, profile) in old {
            if after.contains_key(name) && !before.contains_key(name) {
                // Its other keys are those that its streams have without that change.
                edited.insert(name.clone(), build_profile(find_values(&unscheduled, name, profile))?);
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
/// in each key that they have not changed, unless `file` has them too.
fn merge_values(
    profiles: &mut ExporterProfiles,
    name: &str,
    values: &ProfileValues,
    file: &ExporterProfiles,
) -> Result<()> {
    let old_values = profiles.get(name).map(list_values).unwrap_or_default();
    for copy_name in list_copies(profiles, name)
        .into_iter()
        .filter(|copy_name| !file.contains_key(copy_name))
    {
        let mut copy_values = list_values(&profiles[&copy_name]);
        for (key, value) in values.iter().filter(|(key, _)| !is_selector_key(key)) {
            if copy_values.get(key) == old_values.get(key) {
                copy_values.insert(key.clone(), value.clone());
            }
        }
        profiles.insert(copy_name, build_profile(copy_values)?);
    }
    let merged = old_values.into_iter().chain(values.clone());
    profiles.insert(name.to_owned(), build_profile(merged.collect())?);
    Ok(())
}

/// Gives each new name of `file` to the stored profile that `file` omits, and that has the same addresses and domains.
fn rename_profiles(profiles: &mut ExporterProfiles, file: &ExporterProfiles) {
    for (name, profile) in file {
        let same = profiles.iter().find(|(stored_name, stored)| {
            !file.contains_key(*stored_name)
                && (&stored.addresses, &stored.domains) == (&profile.addresses, &profile.domains)
        });
        if let Some(stored_name) = same.map(|(stored_name, _)| stored_name.clone())
            && !profiles.contains_key(name)
            && let Some(renamed) = profiles.remove(&stored_name)
        {
            profiles.insert(name.clone(), renamed);
        }
    }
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
        rename_profiles(profiles, file);
        (file.iter()).try_for_each(|(name, profile)| merge_values(profiles, name, &list_values(profile), file))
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
                merge_values(profiles, name, values, file)?;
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
