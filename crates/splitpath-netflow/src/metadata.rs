//! What options records say about an exporter: clocks, sampling, application names and its own losses.

use crate::element::{Element, Target};
use crate::evidence::{ApplicationNames, hash_application_id, trim_text};
use crate::rate_history::{ExpiredScopes, RateHistory};
use crate::sampling::{
    MAX_OPTIONS_INTERVAL_MS, Sampling, SamplingQuery, SamplingScope, SamplingTable, read_exporter,
    read_metering_interface,
};
use crate::template::Template;
use crate::values::Values;
use serde::{Deserialize, Serialize};
use splitpath_record::SourceQuality;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;

const MAX_APPLICATION_COUNT: usize = 16_384;
const MAX_APPLICATION_NAME_BYTES: usize = 64;
const MAX_LOSS_SCOPE_COUNT: usize = 256;
/// Further meters share the entry `OVERFLOW_METER_KEY`, which keeps a sampled rate or the longest timeout.
const MAX_METER_COUNT: usize = 32;
const OVERFLOW_METER_KEY: u64 = u64::MAX;
/// An exporter can report any 64-bit value, and a sum must not become negative.
const MAX_LOST_RECORD_COUNT: u128 = 1 << 40;
const LOSS_TARGETS: [Target; 6] = [
    Target::DroppedPackets,
    Target::IgnoredPackets,
    Target::UnsentPackets,
    Target::IgnoredBytes,
    Target::UnsentBytes,
    Target::UnsentRecords,
];

/// The options that an exporting process sends in one observation domain and uses in all of them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ProcessMetadata {
    pub sampling: SamplingTable,
    pub address: Option<IpAddr>,
    pub application_names: ApplicationNames,
    pub boot_ms: Option<u64>,
    active_timeout_ms: Option<u64>,
    /// The export time of the latest change of an application's name, or 0.
    #[serde(with = "splitpath_record::since_v4")]
    pub renamed_ms: u64,
    #[serde(with = "splitpath_record::since_v4")]
    pub expired_scopes: ExpiredScopes,
    /// The current message has announced a sampling rate.
    #[serde(skip)]
    pub has_new_rates: bool,
    /// The rates that it has changed, each with the export times since its last announcement, and whether the change
    /// also applies to the other domains.
    #[serde(skip)]
    pub replaced_rates: Vec<(Range<u64>, Sampling, bool)>,
}

impl ProcessMetadata {
    pub fn clone_without_names(&self) -> Self {
        Self {
            sampling: self.sampling.clone(),
            expired_scopes: self.expired_scopes.clone(),
            application_names: ApplicationNames::default(),
            replaced_rates: Vec::new(),
            ..*self
        }
    }
}

/// The sampling of an exporter before it restarted, reconnected or began a file with new sequence numbers.
#[derive(Clone, Serialize, Deserialize)]
struct PreviousSampling {
    table: SamplingTable,
    /// Records with one of these layouts are presumed to be sampled still, until `expiry_ms`.
    template_digests: Vec<u64>,
    expiry_ms: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LossTotals {
    export_ms: u64,
    totals: [u64; LOSS_TARGETS.len()],
}

/// By template id and scope values.
pub(crate) type LossTotalTable = BTreeMap<[u64; 4], LossTotals>;

/// The options of one observation domain.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Metadata {
    pub sampling: SamplingTable,
    pub boot_ms: Option<u64>,
    active_timeout_ms: Option<u64>,
    /// An options template has sampling fields, so the exporter may sample even if no such record has come.
    pub is_sampling_announced: bool,
    pub is_boot_time_announced: bool,
    previous_sampling: Option<PreviousSampling>,
    /// By template id and scope values.
    pub loss_totals: BTreeMap<[u64; 4], LossTotals>,
    /// The export time of the exporter's very first message, if that was seen. Its loss totals count from then.
    pub first_export_ms: Option<u64>,
    /// The rates of caches and line cards, by the hash of their scope. No field of a flow record selects among them.
    #[serde(with = "splitpath_record::since_v4")]
    meter_rates: BTreeMap<u64, Sampling>,
    /// By the hash of the meter and template scopes. `active_timeout_ms` is the longest.
    #[serde(with = "splitpath_record::since_v4")]
    meter_timeouts_ms: BTreeMap<u64, u64>,
    /// For each rate, the export time at the end of the first sequence gap since its announcement.
    #[serde(with = "splitpath_record::since_v4")]
    rate_gaps_ms: BTreeMap<(SamplingScope, Option<IpAddr>), u64>,
    /// The export times at the ends of the latest sequence gaps, in ascending order.
    #[serde(with = "splitpath_record::since_v4")]
    recent_gaps_ms: Vec<u64>,
    /// The same of the latest gap that is no longer listed, or 0.
    #[serde(with = "splitpath_record::since_v4")]
    unlisted_gap_ms: u64,
    /// The same of the oldest gap that is open at the current set.
    #[serde(skip)]
    pub open_gap_ms: Option<u64>,
    /// The export time of the latest message that has skipped sequence numbers, through loss or reordering, or 0.
    #[serde(with = "splitpath_record::since_v4")]
    pub latest_skip_ms: u64,
    /// Since this export time, records may have had a rate that the current options record has replaced.
    #[serde(skip)]
    pub stale_rate_since_ms: Option<u64>,
    /// Records no longer wait for unknown samplers, until a new one is announced.
    #[serde(with = "splitpath_record::since_v4")]
    pub has_sampler_timed_out: bool,
    #[serde(with = "splitpath_record::since_v4")]
    pub rate_history: RateHistory,
    /// The elements of each options template with sampling fields, by its id.
    #[serde(with = "splitpath_record::since_v4")]
    pub announcing_elements: BTreeMap<u16, Vec<Element>>,
    /// An options template has application ids and names.
    #[serde(with = "splitpath_record::since_v5")]
    pub has_application_table: bool,
    /// Records no longer wait for unknown application ids.
    #[serde(with = "splitpath_record::since_v5")]
    pub has_application_timed_out: bool,
}

fn hash_meter_scope(values: Values) -> u64 {
    hash_scopes(
        values.get_bytes(Target::MeterScope),
        values.get_or_zero(Target::TemplateScope),
    )
}

fn hash_scopes(meter: &[u8], template_id: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(meter, template_id)
}

impl Metadata {
    /// Returns the metadata with which the same exporter begins anew.
    pub fn create_successor(&self, process: &ProcessMetadata, template_digests: Vec<u64>, expiry_ms: u64) -> Self {
        let mut table = process.sampling.clone();
        table.0.extend(&self.sampling.0);
        table.1.extend(&self.sampling.1);
        if let Some(previous) = self.previous_sampling.as_ref().filter(|_| table.0.is_empty()) {
            table = previous.table.clone();
        }
        let is_sampled = table.0.values().any(|sampling| !sampling.is_exact());
        Self {
            loss_totals: if template_digests.is_empty() {
                BTreeMap::new()
            } else {
                self.loss_totals.clone()
            },
            previous_sampling: is_sampled.then_some(PreviousSampling {
                table,
                template_digests,
                expiry_ms,
            }),
            ..Self::default()
        }
    }

    /// If records are presumed to be sampled as those of an earlier session, makes `rates` their estimate.
    pub fn replace_presumed_rates(&mut self, rates: &SamplingTable) {
        if let Some(previous) = &mut self.previous_sampling {
            previous.table.clone_from(rates);
        }
    }

    /// Removes the announced and presumed rates of this domain.
    pub fn clear_rates(&mut self) {
        self.is_sampling_announced &= self.sampling.0.is_empty();
        (self.sampling, self.meter_rates, self.previous_sampling) = <_>::default();
    }

    /// Replaces all announced rates by 1.
    pub fn reset_rates(&mut self, process: &mut ProcessMetadata) {
        for SamplingTable(rates, exporter_rates) in [&mut self.sampling, &mut process.sampling] {
            rates
                .values_mut()
                .chain(exporter_rates.values_mut())
                .for_each(|rate| *rate = Sampling::NONE);
        }
        (self.meter_rates, self.previous_sampling, self.is_sampling_announced) = <_>::default();
        process.has_new_rates = true;
    }

    pub fn add_template(&mut self, template: &Template) {
        if template.is_options() {
            self.is_sampling_announced |= template.definition.announces_sampling();
            self.is_boot_time_announced |= template.has_target(Target::BootTime);
            self.has_application_table |=
                template.has_target(Target::ApplicationId) && template.has_target(Target::AppProtocol);
        }
    }

    /// Returns whether the records of `template` get their application's name from options records.
    #[inline]
    pub fn needs_application_names(&self, template: &Template) -> bool {
        self.has_application_table
            && template.has_target(Target::ApplicationId)
            && !template.has_target(Target::AppProtocol)
    }

    /// Takes the export times of the session's first message and of `values`.
    pub fn add_options_record(
        &mut self,
        values: Values,
        domain: u32,
        [first_export_ms, export_ms]: [u64; 2],
        process: &mut ProcessMetadata,
    ) {
        let get_positive = |target| values.get_integer(target).filter(|&value| value > 0);
        let scope_domain = values.get_integer(Target::DomainScope).map(|id| id as u32);
        let is_confined = scope_domain.is_some() || values.template.has_scope(Target::MeterScope);
        let is_process_wide = !is_confined
            && [Target::ProcessScope, Target::ExporterScope]
                .iter()
                .any(|&scope| values.template.has_scope(scope));

        let boot_ms = get_positive(Target::BootTime);
        let active_timeout_ms = get_positive(Target::ActiveTimeoutSeconds)
            .and_then(|seconds| self.insert_meter_timeout(hash_meter_scope(values), u64::from(seconds as u32) * 1000));
        process.address = values
            .get_address(Target::ExporterAddress)
            .map(IpAddr::from)
            .filter(|address| !address.is_unspecified())
            .or(process.address);
        self.boot_ms = boot_ms.or(self.boot_ms);
        self.active_timeout_ms = active_timeout_ms.or(self.active_timeout_ms);
        if is_process_wide {
            process.boot_ms = boot_ms.or(process.boot_ms);
            process.active_timeout_ms = active_timeout_ms.or(process.active_timeout_ms);
        }

        let has_sampling_fields = Sampling::TARGETS.iter().any(|&target| values.has_target(target));
        if let Some(sampling) = Sampling::from_values(values).or(has_sampling_fields.then_some(Sampling::NONE)) {
            self.is_sampling_announced = true;
            process.has_new_rates = true;
            let create_template_scope = |id| SamplingScope::Template {
                domain: scope_domain.unwrap_or(domain),
                template_id: id as u16,
            };
            let (interface, is_egress) = read_metering_interface(values);
            let create_interface_scope = if is_egress {
                SamplingScope::EgressInterface
            } else {
                SamplingScope::Interface
            };
            let narrow_scope = (values.get_integer(Target::SamplerId).map(SamplingScope::Sampler))
                .or(get_positive(Target::TemplateScope).map(create_template_scope))
                .or(interface.filter(|&index| index > 0).map(create_interface_scope));
            let scope = narrow_scope
                .or(scope_domain.map(SamplingScope::Domain))
                .unwrap_or(SamplingScope::All);
            let exporter = read_exporter(values, Target::ExporterScope);
            let meter_rate = self
                .meter_rates
                .get(&hash_meter_scope(values))
                .filter(|_| narrow_scope.is_none());
            let previous = meter_rate.copied().or(self.sampling.get_rate(scope, exporter));
            let is_repeated = previous.is_none_or(|previous| previous.has_same_ratio(sampling));
            self.stale_rate_since_ms = self.take_missed_change_ms((scope, exporter), previous, sampling, export_ms);
            let announced_ms = (self.rate_history).add_announcement((scope, exporter), is_repeated, export_ms);
            // Without a time, the rate is from an earlier file or another input.
            let since_ms = announced_ms.unwrap_or(first_export_ms);
            // Until its first announcement, a domain has had the rate that another one has announced for it.
            let borrowed = [scope, SamplingScope::Domain(domain), SamplingScope::All]
                .into_iter()
                .find_map(|scope| process.sampling.get_rate(scope, exporter))
                .filter(|_| self.sampling.0.is_empty());
            let replaced =
                (previous.or(borrowed)).filter(|rate| !rate.has_same_ratio(sampling) && since_ms < export_ms);
            let is_shared = is_process_wide
                || narrow_scope.is_some() && !is_confined
                || scope_domain.is_some_and(|id| id != domain);
            (process.replaced_rates).extend(replaced.map(|rate| (since_ms..export_ms, rate, is_shared)));
            process.expired_scopes.remove(&scope);
            self.has_sampler_timed_out &= previous.is_some();
            self.sampling.insert_exporter_rate(scope, exporter, sampling);
            if narrow_scope.is_none() && values.template.has_scope(Target::MeterScope) {
                self.insert_meter_rate(hash_meter_scope(values), sampling);
            }
            if is_shared {
                process.sampling.insert_exporter_rate(scope, exporter, sampling);
            }
        }

        let name = trim_text(values.get_bytes(Target::AppProtocol));
        let names = &mut process.application_names;
        let id = hash_application_id(values.get_bytes(Target::ApplicationId));
        if values.has_target(Target::ApplicationId)
            && (1..=MAX_APPLICATION_NAME_BYTES).contains(&name.len())
            && (names.len() < MAX_APPLICATION_COUNT || names.contains_key(&id))
        {
            let previous = names.insert(id, name.to_ascii_lowercase());
            if previous.is_some_and(|previous| !previous.eq_ignore_ascii_case(name)) {
                process.renamed_ms = process.renamed_ms.max(export_ms);
            }
        }
    }

    /// Records that a sequence gap, which may have had options, ends at `export_ms`.
    pub fn add_gap(&mut self, export_ms: u64) {
        let exporter_keys = self.sampling.1.keys().map(|&(scope, address)| (scope, Some(address)));
        for key in self.sampling.0.keys().map(|&scope| (scope, None)).chain(exporter_keys) {
            self.rate_gaps_ms.entry(key).or_insert(export_ms);
        }
        self.insert_recent_gaps(&[export_ms]);
    }

    fn insert_recent_gaps(&mut self, ends_ms: &[u64]) {
        const MAX_GAP_COUNT: usize = 16;
        let gaps_ms = &mut self.recent_gaps_ms;
        gaps_ms.extend(ends_ms);
        gaps_ms.sort_unstable();
        let excess = gaps_ms.drain(..gaps_ms.len().saturating_sub(MAX_GAP_COUNT));
        self.unlisted_gap_ms = excess.fold(self.unlisted_gap_ms, u64::max);
    }

    /// Replaces the gap that ends at `export_ms` by those that a late message has left of it, which end at `remaining_ms`.
    pub fn replace_gap(&mut self, export_ms: u64, remaining_ms: &[u64]) {
        if let Ok(index) = self.recent_gaps_ms.binary_search(&export_ms)
            && export_ms > self.unlisted_gap_ms
        {
            self.recent_gaps_ms.remove(index);
            let next_ms = remaining_ms
                .first()
                .or(self.recent_gaps_ms.iter().find(|&&gap_ms| gap_ms >= export_ms));
            self.rate_gaps_ms
                .retain(|_, gap_ms| *gap_ms != export_ms || next_ms.map(|next_ms| *gap_ms = *next_ms).is_some());
            self.insert_recent_gaps(remaining_ms);
        }
    }

    /// Returns the end of the latest sequence gap before a message of `export_ms`, or 0. A new gap can be reordering.
    pub fn find_loss_end_ms(&self, export_ms: u64) -> u64 {
        const MAX_REORDERING_MS: u64 = 10_000;
        let open_ms = self.open_gap_ms.filter(|gap_ms| gap_ms + MAX_REORDERING_MS < export_ms);
        open_ms.unwrap_or(0).max(self.get_latest_gap_ms())
    }

    fn get_latest_gap_ms(&self) -> u64 {
        self.recent_gaps_ms.last().copied().unwrap_or(self.unlisted_gap_ms)
    }

    /// If `sampling` changes the rate of the scope `key`, returns the end of a gap that may have had the same change.
    fn take_missed_change_ms(
        &mut self,
        key: (SamplingScope, Option<IpAddr>),
        previous: Option<Sampling>,
        sampling: Sampling,
        export_ms: u64,
    ) -> Option<u64> {
        let gap_ms = self.rate_gaps_ms.remove(&key).or(self.open_gap_ms);
        if let Some(previous) = previous {
            return gap_ms.filter(|_| !previous.has_same_ratio(sampling));
        }
        // The records of a new sampler have waited. Those of another new scope have had a wider scope's rate.
        let mut wider_rates = self.sampling.0.range(SamplingScope::Domain(0)..);
        let is_override = !matches!(key.0, SamplingScope::Sampler(_))
            && wider_rates.any(|(scope, rate)| *scope > key.0 && !rate.has_same_ratio(sampling));
        Some(self.get_latest_gap_ms())
            .filter(|gap_ms| export_ms <= gap_ms + MAX_OPTIONS_INTERVAL_MS)
            .or(self.open_gap_ms)
            .filter(|_| is_override)
    }

    /// Returns the longest active timeout of all meters.
    fn insert_meter_timeout(&mut self, key: u64, timeout_ms: u64) -> Option<u64> {
        let timeouts_ms = &mut self.meter_timeouts_ms;
        if timeouts_ms.len() < MAX_METER_COUNT || timeouts_ms.contains_key(&key) {
            timeouts_ms.insert(key, timeout_ms);
        } else if timeouts_ms.get(&OVERFLOW_METER_KEY) < Some(&timeout_ms) {
            timeouts_ms.insert(OVERFLOW_METER_KEY, timeout_ms);
        }
        timeouts_ms.values().copied().max()
    }

    fn insert_meter_rate(&mut self, key: u64, sampling: Sampling) {
        if self.meter_rates.len() < MAX_METER_COUNT || self.meter_rates.contains_key(&key) {
            self.meter_rates.insert(key, sampling);
        } else if !sampling.is_exact() {
            self.meter_rates.insert(OVERFLOW_METER_KEY, sampling);
        }
    }

    /// Returns whether a cache or line card of the domain has a rate other than `sampling`.
    #[inline]
    pub fn has_other_meter_rate(&self, sampling: Sampling) -> bool {
        self.meter_rates.values().any(|rate| !rate.has_same_ratio(sampling))
    }

    /// If the loss totals of the options record `values` have grown, returns the growth and the export time of the
    /// totals that it is measured from.
    pub fn update_loss_totals(
        &mut self,
        values: Values,
        template_id: u16,
        export_ms: u64,
    ) -> Option<(SourceQuality, u64)> {
        let get_value = |target| values.get_integer(target).unwrap_or(0);
        let meter = xxhash_rust::xxh3::xxh3_64(values.get_bytes(Target::MeterScope));
        let key = [
            template_id.into(),
            meter,
            get_value(Target::DomainScope),
            get_value(Target::IngressInterface),
        ];
        let previous = self.loss_totals.get(&key).copied();
        let is_storable = previous.map_or(self.loss_totals.len() < MAX_LOSS_SCOPE_COUNT, |previous| {
            previous.export_ms <= export_ms
        });
        if !is_storable || !LOSS_TARGETS.iter().any(|&target| values.has_target(target)) {
            return None;
        }
        let totals = LOSS_TARGETS.map(get_value);
        self.loss_totals.insert(key, LossTotals { export_ms, totals });
        let previous = previous.or(self.first_export_ms.map(|export_ms| LossTotals {
            export_ms,
            totals: [0; _],
        }))?;
        // A smaller total has restarted from 0.
        let [
            dropped_packets,
            ignored_packets,
            unsent_packets,
            ignored_bytes,
            unsent_bytes,
            unsent_records,
        ] = std::array::from_fn(|index| {
            u128::from(
                totals[index]
                    .checked_sub(previous.totals[index])
                    .unwrap_or(totals[index]),
            )
        });
        let quality = SourceQuality {
            lost_packets: dropped_packets + ignored_packets + unsent_packets,
            lost_bytes: ignored_bytes + unsent_bytes,
            lost_records: unsent_records.min(MAX_LOST_RECORD_COUNT) as u64,
            ..SourceQuality::default()
        };
        quality.has_loss().then_some((quality, previous.export_ms))
    }

    /// Takes the `totals` that another collector has received, and whose growth it has reported.
    pub fn add_newer_loss_totals(&mut self, totals: &LossTotalTable) {
        for (key, other) in totals {
            let own = self.loss_totals.entry(*key).or_insert(*other);
            *own = std::cmp::max_by_key(*other, *own, |totals| totals.export_ms);
        }
    }

    pub fn get_boot_ms(&self, process: &ProcessMetadata) -> Option<u64> {
        self.boot_ms
            .or(process.boot_ms.filter(|_| !self.is_boot_time_announced))
    }

    /// Returns the longest active timeout that was announced for any meter.
    #[inline]
    pub fn get_longest_timeout_ms(&self, process: &ProcessMetadata) -> Option<u64> {
        self.active_timeout_ms.or(process.active_timeout_ms)
    }

    /// Returns `None` also if the meters' timeouts differ, and none is that of the template `template_id`.
    pub fn get_active_timeout_ms(&self, template_id: u16, process: &ProcessMetadata) -> Option<u64> {
        let timeouts_ms = &self.meter_timeouts_ms;
        if timeouts_ms
            .values()
            .all(|&timeout_ms| Some(timeout_ms) == self.active_timeout_ms)
        {
            return self.get_longest_timeout_ms(process);
        }
        timeouts_ms.get(&hash_scopes(&[], template_id.into())).copied()
    }

    /// Returns a number that changes whenever waiting records may have become decodable.
    pub fn count_options(&self, process: &ProcessMetadata) -> usize {
        self.sampling.count_rates()
            + process.sampling.count_rates()
            + process.application_names.len()
            + usize::from(self.get_boot_ms(process).is_some())
    }

    /// Returns whether any options record affects, or is about to affect, how flow records are read.
    pub fn has_options(&self, process: &ProcessMetadata) -> bool {
        self.count_options(process) > 0
            || self.is_sampling_announced
            || self.previous_sampling.is_some()
            || self.get_longest_timeout_ms(process).is_some()
    }

    /// Returns whether the sampling of a record can depend on its interface.
    #[inline]
    pub fn has_interface_rates(&self, process: &ProcessMetadata) -> bool {
        self.sampling.has_interface_rates()
            || process.sampling.has_interface_rates()
            || self
                .previous_sampling
                .as_ref()
                .is_some_and(|previous| previous.table.has_interface_rates())
    }

    /// A domain that announces its own sampling never takes the rate of another, such as another line card's.
    fn select_table<'a>(&'a self, process: &'a ProcessMetadata) -> &'a SamplingTable {
        if self.is_sampling_announced {
            &self.sampling
        } else {
            &process.sampling
        }
    }

    #[inline]
    pub fn find_announced_rate(&self, query: SamplingQuery, process: &ProcessMetadata) -> Option<Sampling> {
        Some(self.select_table(process))
            .filter(|table| !table.0.is_empty())?
            .infer_rate(query)
    }

    /// If the rate of `query` is no longer announced, returns the export times in which it may have ended, and the rate of
    /// a wider scope that still is.
    #[inline]
    pub fn find_expiry(
        &self,
        query: SamplingQuery,
        process: &ProcessMetadata,
    ) -> Option<(Range<u64>, Option<Sampling>)> {
        let expired = match self.is_sampling_announced {
            true => &self.rate_history.expired_scopes,
            false => &process.expired_scopes,
        };
        if expired.is_empty() || query.sampler.unwrap_or(0) > 0 {
            return None;
        }
        let table = self.select_table(process);
        let mut rates = (query.iter_scopes()).filter_map(|scope| Some((scope, table.get_rate(scope, query.exporter)?)));
        let export_ms = expired.get(&rates.next()?.0)?.clone();
        Some((
            export_ms,
            rates
                .find(|(scope, _)| !expired.contains_key(scope))
                .map(|(_, rate)| rate),
        ))
    }

    /// Returns the rate whose scope covers `query`, or else a possible one that is not exact. A possible exact rate
    /// proves nothing, because the rate of another interface or sampler can follow.
    pub fn find_possible_rate(&self, query: SamplingQuery, process: &ProcessMetadata) -> Option<Sampling> {
        let table = self.select_table(process);
        let mut rates = table.iter_possible_rates(query);
        table
            .find_listed_rate(query)
            .or_else(|| rates.find(|rate| !rate.is_exact()))
    }

    /// Returns whether a sampled interface or sampler may override the rate whose scope covers `query`.
    pub fn may_override_rate(&self, query: SamplingQuery, process: &ProcessMetadata) -> bool {
        self.select_table(process)
            .iter_possible_rates(query)
            .any(|rate| !rate.is_exact())
    }

    /// Returns whether a flow record without an announced rate may be sampled at one that has not come.
    #[inline]
    pub fn may_be_sampled(
        &self,
        query: SamplingQuery,
        template: &Template,
        export_ms: u64,
        process: &ProcessMetadata,
    ) -> bool {
        let was_sampled = self.previous_sampling.as_ref().is_some_and(|previous| {
            export_ms < previous.expiry_ms && previous.template_digests.contains(&template.digest)
        });
        self.is_sampling_announced
            || was_sampled
            || !process.sampling.1.is_empty()
                && process.sampling.1.keys().any(|(scope, _)| *scope == SamplingScope::All)
            || query.sampler.is_some_and(|sampler| sampler > 0)
            || !process.sampling.0.is_empty() && process.sampling.iter_possible_rates(query).next().is_some()
    }

    pub fn remove_template(&mut self, template_id: u16) {
        self.loss_totals.retain(|key, _| key[0] != u64::from(template_id));
        self.sampling
            .0
            .retain(|scope, _| !matches!(scope, SamplingScope::Template { template_id: id, .. } if *id == template_id));
    }

    /// Returns the most probable rate of a record without an announced one.
    pub fn estimate_sampling(&self, query: SamplingQuery) -> Sampling {
        (self
            .previous_sampling
            .as_ref()
            .and_then(|previous| previous.table.infer_rate(query)))
        .or_else(|| self.sampling.find_rate(SamplingQuery { sampler: None, ..query }))
        .or_else(|| self.sampling.0.get(&SamplingScope::All).copied())
        .map_or(Sampling::NONE, |sampling| sampling.check_plausibility().0)
    }
}
