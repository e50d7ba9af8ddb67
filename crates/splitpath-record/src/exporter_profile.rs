//! What an operator declares about a link's exporters, because their messages allow several readings.

use crate::time::INTERVAL_MS;
use crate::{ALL_TIME_MS, MappingDigest, Timeline};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::RangeInclusive;
use strum::{Display, EnumString, VariantArray};

/// Applies to a profile that declares only the active timeout.
const DEFAULT_EXPORT_DELAY_MS: u64 = 60_000;
/// The least duration in [`Assumption::LongRecord`]. An active timeout of 60 s gives shorter records.
pub const MIN_LONG_RECORD_MS: u64 = 128_000;

/// Returns how long a record can last under `active_timeout_ms`. Exporters look for expired flows only periodically:
/// softflowd and pmacct do so every 60 s by default, and a scan takes up to 10 s.
pub const fn compute_max_record_duration_ms(active_timeout_ms: u64) -> u64 {
    let half_ms = active_timeout_ms / 2;
    active_timeout_ms + if half_ms > 60_000 { half_ms } else { 60_000 } + 10_000
}

/// What the sequence numbers of an exporter count.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display, EnumString, VariantArray,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Numbering {
    /// What the protocol specifies.
    Standard,
    /// An IPFIX number includes the records of its own message.
    OwnRecords,
    /// An IPFIX number counts messages.
    Messages,
    /// Each file or run begins a new numbering.
    PerFile,
    /// The numbers prove nothing, and the operator answers for completeness.
    None,
}

/// Which records count, if a router meters packets both where they enter and where they leave.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display, EnumString, VariantArray,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Meter {
    Ingress,
    Egress,
    /// The meters see different packets, so all records count.
    Both,
    /// Each meter sees all packets of an interface pair, so one of them counts.
    Either,
}

impl Meter {
    /// Returns its bit in [`Assumption::Meter`].
    pub const fn to_bit(self) -> u8 {
        1 << self as u8
    }
}

/// The meaning of the elements 1 and 2.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display, EnumString, VariantArray,
)]
#[strum(serialize_all = "kebab-case")]
pub enum CounterKind {
    Deltas,
    /// Running totals since the start of the flow.
    Totals,
}

/// Whether all destinations of an export get the same template under one id.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display, EnumString, VariantArray,
)]
#[strum(serialize_all = "kebab-case")]
pub enum TemplateIds {
    Shared,
    PerDestination,
}

/// The declarations for one exporter. `None` means undeclared.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExporterProfile {
    /// Canonical. Empty for any address.
    pub addresses: BTreeSet<IpAddr>,
    /// The observation domains, each of which must be proven. Empty for any domain.
    pub domains: BTreeSet<u32>,
    pub numbering: Option<Numbering>,
    pub active_timeout_ms: Option<u64>,
    /// The longest time from the end of a record to its export.
    pub export_delay_ms: Option<u64>,
    pub sampling_interval: Option<u32>,
    pub counters: Option<CounterKind>,
    /// Indexed by `is_outbound`, then by `is_ipv6`.
    pub meters: [[Option<Meter>; 2]; 2],
    pub template_ids: Option<TemplateIds>,
    /// The time that each file of a series covers.
    pub file_period_ms: Option<u64>,
    /// Each piped run of rows repeats the last row of the previous one.
    pub is_continuous: Option<bool>,
    /// Rows of nfdump whose starts differ by less than a second are one flow.
    pub has_start_jitter: Option<bool>,
    /// The records have no reverse counters or events, so nfdump's CSV omits nothing.
    pub is_one_way: Option<bool>,
    /// A firewall exports no creation events, so the first update that nfdump prints of a connection is its first one.
    pub omits_creation_events: Option<bool>,
}

impl ExporterProfile {
    /// Returns the longest time from the start of a record to its export, if the active timeout is declared.
    pub fn get_max_age_ms(&self) -> Option<u64> {
        Some(self.active_timeout_ms? + self.export_delay_ms.unwrap_or(DEFAULT_EXPORT_DELAY_MS))
    }

    pub fn get_meter(&self, is_outbound: bool, is_ipv6: bool) -> Option<Meter> {
        self.meters[usize::from(is_outbound)][usize::from(is_ipv6)]
    }

    /// Whether `other` names only a part of this profile's addresses or domains, and is otherwise as specific.
    pub fn encloses_profile(&self, other: &Self) -> bool {
        fn is_superset<T: Ord>(outer: &BTreeSet<T>, inner: &BTreeSet<T>) -> bool {
            outer.is_empty() == inner.is_empty() && outer.is_superset(inner)
        }
        is_superset(&self.addresses, &other.addresses)
            && is_superset(&self.domains, &other.domains)
            && (&self.addresses, &self.domains) != (&other.addresses, &other.domains)
    }

    pub fn may_describe(&self, address: Option<IpAddr>, domain: Option<u32>) -> bool {
        address.is_none_or(|address| self.addresses.is_empty() || self.addresses.contains(&address))
            && domain.is_none_or(|domain| self.domains.is_empty() || self.domains.contains(&domain))
    }
}

/// A reading of ambiguous input that a decoder has chosen. Its records are partial until a profile confirms it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Assumption {
    /// `compatible` has the [`Meter::to_bit`] of each value under which the same records would have counted.
    Meter {
        is_outbound: bool,
        is_ipv6: bool,
        compatible: u8,
    },
    SamplingInterval(u32),
    Counters(CounterKind),
    /// The active timeout is at least this long.
    MinActiveTimeout {
        seconds: u32,
    },
    /// The messages have equal sequence numbers, and none is missing.
    Unnumbered,
    /// Records are exported at least this long after their end, and their clock is right.
    MinExportDelay {
        seconds: u32,
    },
    /// A record needed a message that its decoder had not read. No profile confirms this.
    Cold,
    StartJitter,
    OneWay,
    /// A piped run has ended with its writer's last row, although the next run does not repeat that row.
    CompleteRun,
    /// A connection had no updates before the first one that was read.
    NoCreationEvents,
    /// The records were scaled by this interval without a declaration, or by a fraction if it is 0. They are partial only
    /// while a profile declares another one.
    AppliedInterval {
        interval: u32,
        is_announced: bool,
    },
    /// A spool has read its input with this mapping. The export times of the statement are the arrival times.
    AppliedMapping {
        digest: MappingDigest,
        /// When the process that received the input began.
        started_ms: u64,
    },
    /// Replaces an `AppliedMapping` that the stored links contradict. No profile confirms this.
    OutdatedMapping,
    /// A record was spread over at least this time. It is partial only while a profile declares a timeout that rules it out.
    LongRecord {
        seconds: u32,
    },
    /// The records state uptimes without a boot time, so each was taken to end at its export. They are not partial.
    UnknownBootTime,
}

impl Assumption {
    /// Returns a `LongRecord` with the 3 highest bits of its seconds, so that a stream has few different values.
    pub fn from_record_duration(duration_ms: u64) -> Self {
        let seconds = u32::try_from(duration_ms / 1000).unwrap_or(u32::MAX);
        let shift = (u32::BITS - seconds.leading_zeros()).saturating_sub(3);
        Self::LongRecord {
            seconds: seconds >> shift << shift,
        }
    }

    /// Whether the records' bytes can be in other intervals than their packets, so that a bill needs an acceptance.
    pub fn distorts_rates(self) -> bool {
        match self {
            Self::LongRecord { seconds } => u64::from(seconds) * 1000 > compute_max_record_duration_ms(INTERVAL_MS),
            value => value == Self::UnknownBootTime,
        }
    }

    /// Whether it only says how unambiguous input was read. Batches have such statements from cluster version 6 on.
    pub fn is_applied_setting(self) -> bool {
        matches!(
            self,
            Self::AppliedInterval { .. }
                | Self::AppliedMapping { .. }
                | Self::LongRecord { .. }
                | Self::UnknownBootTime
        )
    }

    pub fn is_confirmed_by(self, profile: &ExporterProfile) -> bool {
        match self {
            Self::Meter {
                is_outbound,
                is_ipv6,
                compatible,
            } => (profile.get_meter(is_outbound, is_ipv6)).is_some_and(|meter| compatible & meter.to_bit() != 0),
            Self::SamplingInterval(interval) => profile.sampling_interval == Some(interval),
            Self::Counters(kind) => profile.counters == Some(kind),
            Self::MinActiveTimeout { seconds } => profile.active_timeout_ms >= Some(u64::from(seconds) * 1000),
            Self::Unnumbered => profile.numbering == Some(Numbering::None),
            Self::MinExportDelay { seconds } => profile.export_delay_ms >= Some(u64::from(seconds) * 1000),
            Self::AppliedInterval { interval, .. } => {
                profile.sampling_interval.is_none_or(|declared| declared == interval)
            }
            Self::LongRecord { seconds } => (profile.active_timeout_ms)
                .is_none_or(|timeout_ms| u64::from(seconds) * 1000 <= compute_max_record_duration_ms(timeout_ms)),
            Self::UnknownBootTime => true,
            Self::Cold | Self::AppliedMapping { .. } | Self::OutdatedMapping => false,
            Self::StartJitter => profile.has_start_jitter == Some(true),
            Self::CompleteRun => profile.is_continuous == Some(false),
            Self::OneWay => profile.is_one_way == Some(true),
            Self::NoCreationEvents => profile.omits_creation_events == Some(true),
        }
    }
}

/// The profiles of one link at one time, by the exporter's name.
pub type ExporterProfiles = BTreeMap<String, ExporterProfile>;

/// States that the streams of an exporter carry nothing of the link from `time_ms` on, unless they return.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Retirement {
    pub time_ms: u64,
    /// `None` for the input that names no exporter.
    pub address: Option<IpAddr>,
    /// `None` for any domain.
    pub domain: Option<u32>,
}

/// All declarations about the input of one link. Times are export times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkExporters {
    pub profiles: Timeline<ExporterProfiles>,
    pub retirements: BTreeSet<Retirement>,
}

impl LinkExporters {
    /// Returns the profile of a stream at `time_ms`. `address` and `domain` are `None` if the input does not state them.
    pub fn find_profile(&self, address: Option<IpAddr>, domain: Option<u32>, time_ms: u64) -> Option<&ExporterProfile> {
        select_profile(self.profiles.get_value(time_ms)?, address, domain).map(|(_, profile)| profile)
    }

    pub(crate) fn count_declarations(&self) -> usize {
        let profiles = (self.profiles.iter_periods(ALL_TIME_MS)).flat_map(|(_, profiles)| profiles.values());
        let counts = profiles.map(|profile| 1 + profile.addresses.len() + profile.domains.len());
        counts.sum::<usize>() + self.retirements.len()
    }

    /// Whether the profiles confirm `assumption` for a stream at every time of `time_ms`.
    pub fn confirms_assumption(
        &self,
        address: Option<IpAddr>,
        domain: Option<u32>,
        time_ms: RangeInclusive<u64>,
        assumption: Assumption,
    ) -> bool {
        let (start_ms, end_ms) = (*time_ms.start(), time_ms.end().saturating_add(1));
        let confirmed = self.profiles.iter_periods(start_ms..end_ms).filter(|(_, profiles)| {
            select_profile(profiles, address, domain).is_some_and(|(_, profile)| assumption.is_confirmed_by(profile))
        });
        confirmed
            .map(|(period_ms, _)| period_ms.end - period_ms.start)
            .sum::<u64>()
            == end_ms.saturating_sub(start_ms)
    }
}

/// Returns the profiles that can be the most specific one for a stream. There are several only if it lacks an address or
/// a domain.
///
/// A profile that names addresses precedes one that does not if the stream has an address, and follows it otherwise.
/// A profile also precedes those that enclose it, if the stream states the address or the domain in which they differ.
pub fn iter_candidate_profiles(
    profiles: &ExporterProfiles,
    address: Option<IpAddr>,
    domain: Option<u32>,
) -> impl Iterator<Item = (&String, &ExporterProfile)> + Clone {
    let rank_profile = move |profile: &ExporterProfile| {
        (
            address.is_some() && !profile.addresses.is_empty(),
            domain.is_some() != profile.domains.is_empty(),
            profile.addresses.is_empty(),
        )
    };
    let precedes = move |inner: &ExporterProfile, outer: &ExporterProfile| {
        outer.encloses_profile(inner)
            && (address.is_some() || inner.addresses == outer.addresses)
            && (domain.is_some() || inner.domains == outer.domains)
    };
    let described = (profiles.iter()).filter(move |(_, profile)| profile.may_describe(address, domain));
    let (best_rank, described_count) = (described.clone()).fold((None, 0), |(rank, count), (_, profile)| {
        (rank.max(Some(rank_profile(profile))), count + 1)
    });
    let others = described.clone();
    described.filter(move |(_, profile)| {
        described_count == 1
            || Some(rank_profile(profile)) == best_rank && !others.clone().any(|(_, inner)| precedes(inner, profile))
    })
}

/// Returns the only one of [`iter_candidate_profiles`], or else the one that encloses all others.
pub fn select_profile(
    profiles: &ExporterProfiles,
    address: Option<IpAddr>,
    domain: Option<u32>,
) -> Option<(&String, &ExporterProfile)> {
    let candidates = iter_candidate_profiles(profiles, address, domain);
    let mut others = candidates.clone();
    let first = others.next()?;
    let Some(second) = others.next() else {
        return Some(first);
    };
    ([first, second].into_iter().chain(others)).find(|&(name, outer)| {
        (candidates.clone()).all(|(other_name, inner)| name == other_name || outer.encloses_profile(inner))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_address(index: u8) -> IpAddr {
        [192, 0, 2, index].into()
    }

    fn create_profile(addresses: &[u8], domains: &[u32]) -> ExporterProfile {
        ExporterProfile {
            addresses: addresses.iter().copied().map(create_address).collect(),
            domains: domains.iter().copied().collect(),
            ..ExporterProfile::default()
        }
    }

    #[test]
    fn most_specific_profile_is_selected_unless_it_is_ambiguous() {
        let profiles = ExporterProfiles::from([
            ("any".into(), create_profile(&[], &[])),
            ("first".into(), create_profile(&[1], &[7, 8])),
            ("second".into(), create_profile(&[2], &[7])),
        ]);
        for (address, domain, expected) in [
            (Some(1), Some(7), Some("first")),
            (Some(1), Some(9), Some("any")),
            (Some(2), None, Some("second")),
            (Some(3), Some(7), Some("any")),
            (None, Some(8), Some("first")),
            (None, Some(7), None),
            (None, None, Some("any")),
        ] {
            let selected = select_profile(&profiles, address.map(create_address), domain);
            assert_eq!(selected.map(|(name, _)| &**name), expected, "{address:?}, {domain:?}");
        }
    }

    #[test]
    fn assumption_needs_its_value_at_all_its_times() {
        let mut exporters = LinkExporters::default();
        for (time_ms, interval) in [(100..200, 10), (200..300, 20)] {
            let profile = ExporterProfile {
                sampling_interval: Some(interval),
                ..ExporterProfile::default()
            };
            exporters.profiles.set_value(time_ms, [("a".into(), profile)].into());
        }
        let is_confirmed =
            |time_ms| exporters.confirms_assumption(None, Some(1), time_ms, Assumption::SamplingInterval(10));
        assert_eq!(
            [100..=199, 99..=150, 150..=200, 250..=250].map(is_confirmed),
            [true, false, false, false]
        );
    }
}
