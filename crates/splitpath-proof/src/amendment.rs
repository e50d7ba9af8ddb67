//! Changes single keys of the profile that describes a stream, and keeps all other declarations.

use crate::profile_edit::edit_timeline;
use crate::profile_keys::{Setting, list_values};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_record::{EffectiveDates, ExportStream, ExporterProfile, ExporterProfiles, Timeline, select_profile};
use std::fmt;
use std::net::{IpAddr, Ipv4Addr};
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
    /// Without a start date, the first value of a key covers the past.
    pub fn apply_to_timeline(&self, timeline: &mut Timeline<ExporterProfiles>, dates: EffectiveDates) -> Result<()> {
        let (mut first, mut later) = (self.clone(), self.clone());
        (later.settings, first.settings) = self.settings.iter().cloned().partition(|setting| {
            let amendment = Self {
                streams: self.streams,
                settings: vec![setting.clone()],
            };
            dates.from_ms.is_some() || amendment.replaces_value(timeline, 0..dates.now_ms + 1)
        });
        let later_ms = dates.resolve_period(!later.settings.is_empty())?;
        if !first.settings.is_empty() {
            edit_timeline(timeline, 0..later_ms.start, dates, |profiles| {
                first.apply_to_profiles(profiles)
            })?;
        }
        edit_timeline(timeline, later_ms, dates, |profiles| self.apply_to_profiles(profiles))
    }

    /// Whether it gives a declared key of its streams another value within `time_ms`.
    pub(crate) fn replaces_value(&self, timeline: &Timeline<ExporterProfiles>, time_ms: Range<u64>) -> bool {
        timeline.iter_periods(time_ms).any(|(_, profiles)| {
            let mut profiles = profiles.clone();
            self.add_copies(&mut profiles);
            profiles
                .into_values()
                .filter(|profile| self.is_selected(profile))
                .any(|mut profile| {
                    let old_values = list_values(&profile);
                    let is_valid = (self.settings.iter()).all(|setting| setting.apply_to(&mut profile).is_ok());
                    let new_values = list_values(&profile);
                    is_valid && old_values.iter().any(|(key, value)| new_values.get(key) != Some(value))
                })
        })
    }

    /// Whether `profile` describes only streams of the pattern.
    fn is_selected(&self, profile: &ExporterProfile) -> bool {
        let StreamPattern { address, domain } = self.streams;
        address.is_none_or(|address| profile.addresses.iter().eq([&address]))
            && domain.is_none_or(|domain| profile.domains.iter().eq([&domain]))
    }

    /// Returns `profile` for only the streams of the pattern.
    fn narrow_profile(&self, profile: &ExporterProfile) -> ExporterProfile {
        let StreamPattern { address, domain } = self.streams;
        ExporterProfile {
            addresses: address.map_or_else(|| profile.addresses.clone(), |address| [address].into()),
            domains: domain.map_or_else(|| profile.domains.clone(), |domain| [domain].into()),
            ..profile.clone()
        }
    }

    /// Adds a narrower copy of each profile that applies both to streams of the pattern and to others.
    fn add_copies(&self, profiles: &mut ExporterProfiles) {
        /// A set without items describes any value, for which `unlisted` stands.
        fn list_items<T: Copy>(items: impl IntoIterator<Item = T>, unlisted: T) -> Vec<T> {
            Some(Vec::from_iter(items))
                .filter(|items| !items.is_empty())
                .unwrap_or(vec![unlisted])
        }
        let mut copies = Vec::new();
        for (name, profile) in profiles.iter().filter(|(_, profile)| !self.is_selected(profile)) {
            let copy = self.narrow_profile(profile);
            let domains = list_items(copy.domains.clone(), u32::MAX);
            let is_applied = list_items(copy.addresses.clone(), Ipv4Addr::UNSPECIFIED.into())
                .into_iter()
                .any(|address| {
                    let mut selected =
                        (domains.iter()).filter_map(|&domain| select_profile(profiles, Some(address), Some(domain)));
                    selected.any(|(selected_name, _)| selected_name == name)
                });
            copies.extend(is_applied.then_some(copy));
        }
        // Input that names no exporter needs a profile that is not ambiguous for it.
        let is_ambiguous = self.streams == StreamPattern::default() && select_profile(profiles, None, None).is_none();
        if is_ambiguous || copies.is_empty() && !profiles.values().any(|profile| self.is_selected(profile)) {
            copies.push(self.narrow_profile(&ExporterProfile::default()));
        }
        for copy in copies {
            if (profiles.values()).all(|other| (&other.addresses, &other.domains) != (&copy.addresses, &copy.domains)) {
                let pattern = StreamPattern {
                    address: copy.addresses.first().copied().filter(|_| copy.addresses.len() == 1),
                    ..self.streams
                };
                let mut name = Some(pattern.to_string())
                    .filter(|name| !name.is_empty())
                    .unwrap_or("any".to_owned());
                while profiles.contains_key(&name) {
                    name.push('_');
                }
                profiles.insert(name, copy);
            }
        }
    }

    /// A profile that also describes other streams stays as it is, and `streams` get a changed copy.
    pub(crate) fn apply_to_profiles(&self, profiles: &mut ExporterProfiles) -> Result<()> {
        self.add_copies(profiles);
        let mut selected = profiles.values_mut().filter(|profile| self.is_selected(profile));
        selected.try_for_each(|profile| self.settings.iter().try_for_each(|setting| setting.apply_to(profile)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parse_profiles;
    use splitpath_record::ALL_TIME_MS;
    use splitpath_record::time::{HOUR_MS, MIN_TIME_MS};

    const NOW_MS: u64 = MIN_TIME_MS + 100 * HOUR_MS;

    fn amend_timeline(timeline: &mut Timeline<ExporterProfiles>, streams: &str, setting: &str) {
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
        for setting in ["meter_in=egress", "meter_out=both", "meter=ingress"] {
            amend_timeline(&mut timeline, "192.0.2.1", setting);
        }
        let exporter = "[exporter.'192.0.2.1']\naddresses = ['192.0.2.1']\n";
        let expected = [
            format!("{exporter}meter_in = 'egress'\nmeter_out = 'both'"),
            format!("{exporter}meter = 'ingress'\ncounters = 'totals'\n[exporter.all]\ncounters = 'totals'"),
        ];
        let periods_ms = [0..NOW_MS, NOW_MS..u64::MAX].into_iter();
        let expected = Vec::from_iter(periods_ms.zip(expected.map(|text| parse_profiles(&text).unwrap())));
        assert_eq!(timeline.list_all_periods(ALL_TIME_MS), expected);
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(55),
            ..<_>::default()
        })]

        /// The octet and the domain 0 stand for any.
        #[test]
        fn value_changes_exactly_the_described_streams_of_its_pattern(
            file_index in 0..4usize,
            patterns in proptest::collection::vec((0..3u8, 0..3u32), 1..6),
        ) {
            let files = [
                "[exporter.a]",
                "[exporter.a]\ndomains = [1, 2]",
                "[exporter.a]\naddresses = ['192.0.2.1', '192.0.2.2']",
                "[exporter.a]\naddresses = ['192.0.2.1', '192.0.2.2']\ndomains = [1, 2]",
            ];
            let mut profiles = parse_profiles(files[file_index]).unwrap();
            let mut expected = [[None; 2]; 2];
            for (interval, (octet, domain)) in (1u32..).zip(patterns) {
                let streams = StreamPattern {
                    address: (octet > 0).then(|| [192, 0, 2, octet].into()),
                    domain: (domain > 0).then_some(domain),
                };
                let settings = vec![Setting::new("sampling_interval", interval)];
                Amendment { streams, settings }.apply_to_profiles(&mut profiles).unwrap();
                crate::profile_file::check_profiles(&profiles).unwrap();
                for (stream_octet, stream_domain) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
                    let value = &mut expected[usize::from(stream_octet) - 1][stream_domain as usize - 1];
                    if [0, stream_octet].contains(&octet) && [0, stream_domain].contains(&domain) {
                        *value = Some(interval);
                    }
                    let selected = select_profile(&profiles, Some([192, 0, 2, stream_octet].into()), Some(stream_domain));
                    assert_eq!(selected.unwrap().1.sampling_interval, *value, "{profiles:?}");
                }
            }
        }
    }
}
