//! Changes single keys of the profile that describes a stream, and keeps all other declarations.

use crate::profile_keys::Setting;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_record::{
    ALL_TIME_MS, EffectiveDates, ExportStream, ExporterProfile, ExporterProfiles, SequenceSet, Timeline, select_profile,
};
use std::fmt;
use std::net::IpAddr;
use std::ops::Range;
use std::str::FromStr;

/// Selects streams. A part that is `None` matches any value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamPattern {
    pub address: Option<IpAddr>,
    pub domain: Option<u32>,
}

impl StreamPattern {
    pub(crate) fn matches_stream(self, stream: ExportStream) -> bool {
        self.address.is_none_or(|address| Some(address) == stream.exporter)
            && self.domain.is_none_or(|domain| domain == stream.domain)
    }
}

impl From<ExportStream> for StreamPattern {
    fn from(stream: ExportStream) -> Self {
        Self {
            address: stream.exporter,
            domain: crate::doubts::get_domain(stream),
        }
    }
}

impl FromStr for StreamPattern {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        ensure!(!text.is_empty(), "expected ADDRESS, ADDRESS/DOMAIN or /DOMAIN");
        let mut parts = text.splitn(2, '/');
        let address = parts.next().filter(|part| !part.is_empty()).map(IpAddr::from_str);
        Ok(Self {
            address: address.transpose()?.map(|address| address.to_canonical()),
            domain: (parts.next().map(str::parse).transpose()).context("expected an observation domain id after /")?,
        })
    }
}

impl fmt::Display for StreamPattern {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.address.iter().try_for_each(|address| address.fmt(formatter))?;
        self.domain.iter().try_for_each(|domain| write!(formatter, "/{domain}"))
    }
}

/// New values for the profile of `streams`.
#[derive(Clone, Debug, PartialEq)]
pub struct Amendment {
    pub streams: StreamPattern,
    pub settings: Vec<Setting>,
}

impl Amendment {
    /// Returns the export times that it has changed. Without a start date, the first value of a key covers the past.
    pub fn apply_to_timeline(
        &self,
        timeline: &mut Timeline<ExporterProfiles>,
        dates: EffectiveDates,
    ) -> Result<Range<u64>> {
        let time_ms = dates.resolve_period(self.has_earlier_value(timeline))?;
        let mut periods = Vec::from_iter(
            (timeline.iter_periods(time_ms.clone())).map(|(period_ms, profiles)| (period_ms, profiles.clone())),
        );
        let declared_ms = SequenceSet::from_iter(periods.iter().map(|(period_ms, _)| period_ms.clone()));
        let undeclared_ms = SequenceSet::from(time_ms.clone()).difference(&declared_ms);
        periods.extend((undeclared_ms.ranges().iter()).map(|period_ms| (period_ms.clone(), ExporterProfiles::new())));
        for (period_ms, mut profiles) in periods {
            self.apply_to_profiles(&mut profiles)?;
            timeline.set_value(period_ms, profiles);
        }
        Ok(time_ms)
    }

    /// Whether it replaces a value at any time.
    pub(crate) fn has_earlier_value(&self, timeline: &Timeline<ExporterProfiles>) -> bool {
        (timeline.iter_periods(ALL_TIME_MS))
            .filter_map(|(_, profiles)| select_profile(profiles, self.streams.address, self.streams.domain))
            .any(|(_, profile)| self.replaces_value(profile))
    }

    /// Whether a setting gives a key of `profile` another value.
    fn replaces_value(&self, profile: &ExporterProfile) -> bool {
        // The keys of `meter` are compared one by one, and the others are unique.
        let list_values = |profile: &ExporterProfile| {
            let meters = Default::default();
            crate::profile_keys::list_settings(&ExporterProfile {
                meters,
                ..profile.clone()
            })
        };
        let mut changed = profile.clone();
        let is_valid = self
            .settings
            .iter()
            .all(|setting| setting.apply_to(&mut changed).is_ok());
        let mut meters = profile.meters.as_flattened().iter().zip(changed.meters.as_flattened());
        let new_values = list_values(&changed);
        is_valid
            && (meters.any(|(old, new)| old.is_some() && old != new)
                || list_values(profile).iter().any(|old| !new_values.contains(old)))
    }

    /// A profile that also describes other exporters stays as it is, and `streams` get a changed copy.
    pub(crate) fn apply_to_profiles(&self, profiles: &mut ExporterProfiles) -> Result<()> {
        let StreamPattern { address, domain } = self.streams;
        let is_selected = |profile: &ExporterProfile| {
            address.is_none_or(|address| profile.addresses.contains(&address))
                && domain.is_none_or(|domain| profile.domains.contains(&domain))
        };
        // Input that names no exporter needs a profile that is not ambiguous for it.
        let is_ambiguous = self.streams == StreamPattern::default() && select_profile(profiles, None, None).is_none();
        if is_ambiguous || !profiles.values().any(is_selected) {
            let mut profile =
                select_profile(profiles, address, domain).map_or_else(Default::default, |found| found.1.clone());
            if let Some(address) = address {
                profile.addresses = [address].into();
            }
            if let Some(domain) = domain {
                profile.domains = [domain].into();
            }
            let name = Some(self.streams.to_string()).filter(|name| !name.is_empty());
            let mut name = name.unwrap_or_else(|| "any".to_owned());
            while profiles.contains_key(&name) {
                name.push('_');
            }
            profiles.insert(name, profile);
        }
        let mut selected = profiles.values_mut().filter(|profile| is_selected(profile));
        selected.try_for_each(|profile| self.settings.iter().try_for_each(|setting| setting.apply_to(profile)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parse_profiles;
    use splitpath_record::time::{HOUR_MS, MIN_TIME_MS};

    const NOW_MS: u64 = MIN_TIME_MS + 100 * HOUR_MS;

    fn amend_timeline(timeline: &mut Timeline<ExporterProfiles>, streams: &str, setting: &str) -> Range<u64> {
        let amendment = Amendment {
            streams: streams.parse().unwrap(),
            settings: vec![setting.parse().unwrap()],
        };
        let dates = EffectiveDates {
            now_ms: NOW_MS,
            ..EffectiveDates::default()
        };
        amendment.apply_to_timeline(timeline, dates).unwrap()
    }

    #[test]
    fn first_value_of_a_key_covers_the_past_and_keeps_other_declarations() {
        let mut timeline = Timeline::default();
        timeline.set_value(
            NOW_MS..u64::MAX,
            parse_profiles("[exporter.all]\ncounters = 'totals'").unwrap(),
        );
        assert_eq!(
            amend_timeline(&mut timeline, "192.0.2.1", "meter_in=egress"),
            ALL_TIME_MS
        );
        assert_eq!(
            amend_timeline(&mut timeline, "192.0.2.1", "meter_out=both"),
            ALL_TIME_MS
        );
        assert_eq!(
            amend_timeline(&mut timeline, "192.0.2.1", "meter=ingress"),
            NOW_MS..u64::MAX
        );
        let exporter = "[exporter.'192.0.2.1']\naddresses = ['192.0.2.1']\n";
        let expected = [
            format!("{exporter}meter_in = 'egress'\nmeter_out = 'both'"),
            format!("{exporter}meter = 'ingress'\ncounters = 'totals'\n[exporter.all]\ncounters = 'totals'"),
        ];
        let actual = Vec::from_iter(timeline.iter_periods(ALL_TIME_MS).map(|(_, profiles)| profiles.clone()));
        assert_eq!(actual, expected.map(|text| parse_profiles(&text).unwrap()));
    }
}
