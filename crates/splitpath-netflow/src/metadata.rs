//! What options records say about an exporter: boot time, sampling and application names.

use crate::element::Target;
use crate::evidence::trim_text;
use crate::template::{Template, Values};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The limit on each table. A record that needs a missing sampler is marked as an estimate.
const MAX_TABLE_ENTRY_COUNT: usize = 4096;
const MAX_APPLICATION_NAME_BYTES: usize = 64;

/// The exporter counts `sampled` of every `population` packets. Both are at least 1.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sampling {
    sampled: u32,
    population: u32,
}

impl Sampling {
    pub fn from_interval(interval: u32) -> Self {
        Self { sampled: 1, population: interval.max(1) }
    }

    #[inline]
    fn from_values(values: &Values) -> Option<Self> {
        let get_count = |target| values.get_integer(target).map(|count| u32::try_from(count).unwrap_or(u32::MAX));
        if let Some(interval) = get_count(Target::SamplingInterval) {
            return Some(Self::from_interval(interval));
        }
        let sampled = get_count(Target::SampledPackets)?.max(1);
        let cycle = get_count(Target::SkippedPackets).map(|skipped| skipped.saturating_add(sampled));
        Some(match cycle.or(get_count(Target::SamplingPopulation)) {
            Some(population) => Self { sampled, population: population.max(sampled) },
            // Alone, element 305 is used like element 34.
            None => Self::from_interval(sampled),
        })
    }

    #[inline]
    pub fn is_exact(self) -> bool {
        self.sampled == self.population
    }

    #[inline]
    pub fn scale_count(self, count: u64) -> u128 {
        if self.is_exact() {
            count.into()
        } else {
            u128::from(count) * u128::from(self.population) / u128::from(self.sampled)
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Metadata {
    pub boot_ms: Option<u64>,
    /// Applies to records that name no sampler and whose interface has no entry.
    pub latest_sampling: Option<Sampling>,
    sampling_by_sampler: BTreeMap<u64, Sampling>,
    sampling_by_interface: BTreeMap<u64, Sampling>,
    /// An options template has sampling fields, so the exporter may sample even if no such record has come.
    is_sampling_announced: bool,
    application_names: BTreeMap<u64, Vec<u8>>,
}

fn insert_bounded<T>(table: &mut BTreeMap<u64, T>, key: u64, value: T) {
    if table.len() < MAX_TABLE_ENTRY_COUNT || table.contains_key(&key) {
        table.insert(key, value);
    }
}

impl Metadata {
    pub fn add_template(&mut self, template: &Template) {
        let has_sampling = template.has_target(Target::SamplingInterval) || template.has_target(Target::SampledPackets);
        self.is_sampling_announced |= template.is_options && has_sampling;
    }

    pub fn add_options_record(&mut self, values: &Values) {
        self.boot_ms = values.get_integer(Target::BootTime).filter(|&boot_ms| boot_ms > 0).or(self.boot_ms);
        if let Some(sampling) = Sampling::from_values(values) {
            self.latest_sampling = Some(sampling);
            if let Some(sampler) = values.get_integer(Target::SamplerId) {
                insert_bounded(&mut self.sampling_by_sampler, sampler, sampling);
            } else if let Some(interface) = values.get_integer(Target::IngressInterface) {
                insert_bounded(&mut self.sampling_by_interface, interface, sampling);
            }
        }
        let name = trim_text(values.get_bytes(Target::AppProtocol));
        if let (Some(id), 1..=MAX_APPLICATION_NAME_BYTES) = (values.get_integer(Target::ApplicationId), name.len()) {
            insert_bounded(&mut self.application_names, id, name.to_vec());
        }
    }

    /// Returns a number that grows whenever `find_sampling` can answer for more records.
    pub fn count_samplers(&self) -> usize {
        self.sampling_by_sampler.len() + usize::from(self.latest_sampling.is_some())
    }

    /// Returns `None` if the flow record may be sampled at an interval that has not come.
    #[inline]
    pub fn find_sampling(&self, values: &Values) -> Option<Sampling> {
        let unsampled = Sampling::from_interval(1);
        let find_by_scope = || {
            let interface = values.get_integer(Target::IngressInterface);
            let by_interface = interface.and_then(|interface| self.sampling_by_interface.get(&interface));
            by_interface.copied().or(self.latest_sampling).or((!self.is_sampling_announced).then_some(unsampled))
        };
        Sampling::from_values(values).or_else(|| match values.get_integer(Target::SamplerId) {
            None => find_by_scope(),
            Some(0) if self.sampling_by_sampler.is_empty() => find_by_scope(),
            // Unless it is listed, sampler 0 means that no sampler applies.
            Some(sampler) => self.sampling_by_sampler.get(&sampler).copied().or((sampler == 0).then_some(unsampled)),
        })
    }

    pub fn find_application_name(&self, id: u64) -> Option<&[u8]> {
        self.application_names.get(&id).map(Vec::as_slice)
    }
}
