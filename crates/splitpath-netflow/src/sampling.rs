//! Packet sampling: its many encodings, and the scopes to which options records apply it.

use crate::element::Target;
use crate::values::Values;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A record that needs an entry beyond this limit is marked as an estimate.
const MAX_SCOPE_COUNT: usize = 4096;
/// A probability is rounded to a multiple of the inverse of this.
const PROBABILITY_DENOMINATOR: u32 = 4_096_000_000;
/// Values of element 304 (selectorAlgorithm).
const SYSTEMATIC_COUNT: u64 = 1;
const SYSTEMATIC_TIME: u64 = 2;
const UNIFORM_PROBABILITY: u64 = 4;

/// The exporter counts `sampled` of every `population` packets. Both are at least 1.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sampling {
    sampled: u32,
    population: u32,
}

impl Sampling {
    pub const NONE: Self = Self {
        sampled: 1,
        population: 1,
    };
    /// A template with one of these can state a sampling rate.
    pub const TARGETS: [Target; 5] = [
        Target::SamplingInterval,
        Target::SampledPackets,
        Target::SamplingSize,
        Target::SampledTime,
        Target::SamplingProbability,
    ];

    pub fn from_interval(interval: u32) -> Self {
        Self::from_ratio(1, interval)
    }

    fn from_ratio(sampled: u32, population: u32) -> Self {
        Self {
            sampled,
            population: population.max(sampled),
        }
    }

    /// Returns `None` if `values` has no sampling fields, or only zeros in them.
    pub fn from_values(values: Values) -> Option<Self> {
        let get_count = |target| {
            values
                .get_integer(target)
                .map(|count| u32::try_from(count).unwrap_or(u32::MAX))
        };
        let get_positive = |target| get_count(target).filter(|&count| count > 0);
        let read_cycle = |sampled_target, skipped_target| {
            let (sampled, skipped): (u32, u32) = (get_count(sampled_target)?, get_count(skipped_target)?);
            (sampled | skipped != 0).then(|| Self::from_ratio(sampled.max(1), skipped.saturating_add(sampled.max(1))))
        };
        let by_count = read_cycle(Target::SampledPackets, Target::SkippedPackets);
        let by_time = read_cycle(Target::SampledTime, Target::SkippedTime);
        let by_probability = Self::from_probability(values.get_bytes(Target::SamplingProbability));
        let size = get_positive(Target::SamplingSize).or(get_positive(Target::SampledPackets));
        let by_population = size
            .zip(get_positive(Target::SamplingPopulation))
            .map(|(size, total)| Self::from_ratio(size, total));
        // Each algorithm is defined by its own parameters alone (RFC 5476 section 6.5.2).
        let by_algorithm = values
            .get_integer(Target::SamplingAlgorithm)
            .and_then(|algorithm| match algorithm {
                SYSTEMATIC_COUNT => by_count,
                SYSTEMATIC_TIME => by_time,
                UNIFORM_PROBABILITY => by_probability,
                _ => by_population,
            });
        let by_interval = get_positive(Target::SamplingInterval).map(Self::from_interval);
        // Alone, element 305 or 309 is used like element 34.
        [
            by_algorithm,
            by_interval,
            by_population,
            by_count,
            by_time,
            by_probability,
            size.map(Self::from_interval),
        ]
        .into_iter()
        .flatten()
        .next()
    }

    fn from_probability(field: &[u8]) -> Option<Self> {
        let probability = match field.try_into() {
            Ok(single_precision) => f32::from_be_bytes(single_precision).into(),
            Err(_) => f64::from_be_bytes(field.try_into().ok()?),
        };
        let interval = probability.recip().round();
        if interval >= 1.0 && (interval * probability - 1.0).abs() < 1e-6 {
            return Some(Self::from_interval(interval as u32));
        }
        let sampled = (probability * f64::from(PROBABILITY_DENOMINATOR)).round() as u32;
        (sampled > 0).then(|| Self::from_ratio(sampled, PROBABILITY_DENOMINATOR))
    }

    #[inline]
    pub fn is_exact(self) -> bool {
        self.sampled == self.population
    }

    #[inline]
    pub fn scale_count(self, count: u64) -> u128 {
        let product = u128::from(count) * u128::from(self.population);
        if self.sampled <= 1 {
            product
        } else {
            product / u128::from(self.sampled)
        }
    }
}

/// The flow records to which a sampling rate applies.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum SamplingScope {
    Sampler(u64),
    Template {
        domain: u32,
        template_id: u16,
    },
    Interface(u64),
    /// Overrides `Interface` for packets that are metered as they leave.
    EgressInterface(u64),
    Domain(u32),
    All,
}

/// What selects the sampling rate of a flow record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct SamplingQuery {
    pub domain: u32,
    pub template_id: u16,
    pub sampler: Option<u64>,
    /// The interface at which the packets were metered.
    pub interface: Option<u64>,
    pub is_egress: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SamplingTable(pub BTreeMap<SamplingScope, Sampling>);

impl SamplingTable {
    pub fn insert_rate(&mut self, scope: SamplingScope, sampling: Sampling) {
        if self.0.len() < MAX_SCOPE_COUNT || self.0.contains_key(&scope) {
            self.0.insert(scope, sampling);
        }
    }

    pub fn has_interface_rates(&self) -> bool {
        self.0
            .range(SamplingScope::Interface(0)..=SamplingScope::EgressInterface(u64::MAX))
            .next()
            .is_some()
    }

    /// Returns the rate with the narrowest scope that covers `query`.
    pub fn find_rate(&self, query: SamplingQuery) -> Option<Sampling> {
        let SamplingQuery {
            domain,
            template_id,
            sampler,
            interface,
            is_egress,
        } = query;
        let get_rate = |scope| self.0.get(&scope).copied();
        let has_samplers = matches!(self.0.keys().next(), Some(SamplingScope::Sampler(_)));
        match sampler {
            // Unless it is listed, sampler 0 means that no sampler applies.
            Some(0) if has_samplers => get_rate(SamplingScope::Sampler(0)).or(Some(Sampling::NONE)),
            Some(sampler @ 1..) => get_rate(SamplingScope::Sampler(sampler)),
            _ => get_rate(SamplingScope::Template { domain, template_id })
                .or_else(|| get_rate(SamplingScope::EgressInterface(interface.filter(|_| is_egress)?)))
                .or_else(|| get_rate(SamplingScope::Interface(interface?)))
                .or_else(|| get_rate(SamplingScope::Domain(domain)))
                .or_else(|| get_rate(SamplingScope::All)),
        }
    }

    /// Returns the rates that may apply to `query`, because it lacks the field that would select or exclude them.
    pub fn iter_possible_rates(&self, query: SamplingQuery) -> impl Iterator<Item = Sampling> {
        let is_possible = move |scope: &SamplingScope| match scope {
            SamplingScope::Sampler(_) => query.sampler.is_none(),
            SamplingScope::Interface(_) | SamplingScope::EgressInterface(_) => {
                query.interface.unwrap_or(0) == 0 && query.sampler.unwrap_or(0) == 0
            }
            _ => false,
        };
        self.0
            .iter()
            .filter(move |(scope, _)| is_possible(scope))
            .map(|(_, sampling)| *sampling)
    }

    /// Like `find_rate`, but also accepts a rate on which all the possible ones agree.
    pub fn infer_rate(&self, query: SamplingQuery) -> Option<Sampling> {
        self.find_rate(query).or_else(|| {
            let mut rates = self.iter_possible_rates(query);
            rates.next().filter(|&first| rates.all(|other| other == first))
        })
    }
}

/// Returns the interface at which `values` says that packets are metered, and whether they are metered on egress.
#[inline(always)]
pub(crate) fn read_metering_interface(values: Values) -> (Option<u64>, bool) {
    let (ingress, egress) = (
        values.get_integer(Target::IngressInterface),
        values.get_integer(Target::EgressInterface),
    );
    // An interface scope has the ingress interface's element in both directions.
    let is_egress = values.get_integer(Target::MeteringPoint) == Some(1) || ingress.is_none();
    (if is_egress { egress.or(ingress) } else { ingress }, is_egress)
}
