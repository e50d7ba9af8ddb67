//! Counts packets once although a router meters them both as they enter and as they leave.
//!
//! All packets of one address family between one pair of interfaces pass the same meters. So for each pair and family,
//! the metering point that reports first is counted, and the records of the other are copies. Records on no link have
//! their own choice, so that they displace none on the link. So have the reverse halves of two-way records, because the
//! forward records of their pair are those of connections that the other side has begun.

use super::class_merge::MeteredRecord;
use super::class_samples::ClassSamples;
use super::findings::LinkFindings;
use super::held_copies::{HeldCopy, MAX_HELD_BYTES};
use super::meter_history::METER_TIMEOUT_MS;
use super::meter_schedule::MeterSchedule;
use super::pair_state::{PairState, PairSummary};
use super::row_group::RowGroup;
use crate::{MeteringPoint, Observation};
use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use splitpath_record::{Address, Record};
use std::net::IpAddr;
use std::ops::Range;

/// Beyond this, the pairs that have been idle longest are forgotten.
const MAX_PAIR_COUNT: usize = 1 << 16;
/// Bounds the size of a position.
const MAX_COUNTED_POINT_COUNT: usize = 1024;

/// Flags in the first word of a `PairKey`. Keys of 0.3.0 and earlier have none, and apply to every class of traffic.
const IS_IPV4: u64 = 1 << 50;
const IS_IPV6: u64 = 1 << 51;
const IS_FILTERED: u64 = 1 << 52;
const IS_REVERSE: u64 = 1 << 53;
const IS_DROPPED: u64 = 1 << 54;
const CLASS_MASK: u64 = IS_IPV4 | IS_IPV6 | IS_FILTERED | IS_REVERSE | IS_DROPPED;
const TRAFFIC_CLASSES: [u64; 9] = [
    IS_IPV4,
    IS_IPV6,
    IS_IPV4 | IS_REVERSE,
    IS_IPV6 | IS_REVERSE,
    0,
    IS_IPV4 | IS_FILTERED,
    IS_IPV6 | IS_FILTERED,
    IS_IPV4 | IS_FILTERED | IS_REVERSE,
    IS_IPV6 | IS_FILTERED | IS_REVERSE,
];

/// Each interface with its VLAN, and the exporter.
type PairKey = (u64, u64, Option<u128>);

#[inline]
fn pack_interface(index: Option<u32>, vlan: Option<u16>) -> u64 {
    index.map_or(0, |index| u64::from(index) + 1) << 17 | vlan.map_or(0, |id| u64::from(id) + 1)
}

fn pack_address(address: IpAddr) -> Option<u128> {
    Some(u128::from_be_bytes(Address::from(address).0))
}

/// The counted point of the pairs that have copies. A tap that chose the other one would count some packets twice.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CountedPoints {
    listed: Vec<(PairKey, MeterSchedule)>,
    /// The latest end of a counted record whose pair is not listed although it may have copies, or 0.
    #[serde(with = "splitpath_record::since_v4")]
    unlisted_until_ms: u64,
    /// Identifies all choices if a position cannot list them, and is otherwise 0.
    #[serde(with = "splitpath_record::since_v4")]
    pub(crate) digest: u64,
    /// One for each of the first pairs of `listed`. Only a position has them.
    #[serde(with = "splitpath_record::since_v4")]
    summaries: Vec<PairSummary>,
    /// The pairs on the link whose first copy can still arrive. Only a position has them.
    #[serde(with = "splitpath_record::since_v4")]
    new_pairs: Vec<(PairKey, MeterSchedule)>,
}

impl CountedPoints {
    /// Returns those of a tap that has counted records up to `end_ms`, and has stored no choice.
    pub fn from_unlisted_end(end_ms: u64) -> Self {
        Self {
            unlisted_until_ms: end_ms,
            ..Self::default()
        }
    }

    /// Returns these points of a position with the choices of `all_points`, which has the same `digest`.
    pub(crate) fn add_unlisted_points(&self, all_points: Self) -> Self {
        Self {
            summaries: self.summaries.clone(),
            new_pairs: self.new_pairs.clone(),
            ..all_points
        }
    }

    fn find_recent_schedule(&self, key: PairKey, start_ms: u64) -> Option<MeterSchedule> {
        let ((_, schedule), _) = self
            .listed
            .iter()
            .zip(&self.summaries)
            .find(|((own_key, _), summary)| {
                [key, (key.0, key.1, None)].contains(own_key) && start_ms < summary.latest_end_ms + METER_TIMEOUT_MS
            })?;
        Some(schedule.clone())
    }

    /// Returns only what `find_recent_schedule` needs.
    pub fn remove_histories(self) -> Self {
        Self {
            listed: self.listed,
            summaries: self.summaries.iter().map(PairSummary::clone_without_history).collect(),
            ..Self::default()
        }
    }

    pub fn count_pairs(&self) -> usize {
        self.listed.len() + self.new_pairs.len()
    }

    pub fn replace_address(&mut self, old_address: IpAddr, new_address: IpAddr) {
        let [old_key, new_key] = [old_address, new_address].map(pack_address);
        let entries = self.listed.iter_mut().chain(&mut self.new_pairs);
        for (key, _) in entries.filter(|(key, _)| key.2 == old_key) {
            key.2 = new_key;
        }
    }
}

impl CountedPoints {
    /// Returns the pairs of `file_points` for which any exporter has the other choice, with that choice, if there are any.
    pub fn select_differing(&self, file_points: &Self) -> Option<Self> {
        let find_other = |(key, schedule): &(PairKey, MeterSchedule)| {
            let is_other = |(own_key, own): &&(PairKey, _)| (own_key.0, own_key.1) == (key.0, key.1) && own != schedule;
            Some((*key, self.listed.iter().find(is_other)?.1.clone()))
        };
        let listed = Vec::from_iter(file_points.listed.iter().filter_map(find_other));
        (!listed.is_empty()).then(|| Self {
            listed,
            ..Self::default()
        })
    }

    /// Returns the choices for the pairs that `file_points` lacks. Files seldom state their exporter, so a choice on which
    /// all exporters agree applies without one too.
    pub fn select_for_files(&self, file_points: &Self) -> Self {
        let mut points = IndexMap::new();
        for (key, point) in &self.listed {
            for key in [*key, (key.0, key.1, None)] {
                points
                    .entry(key)
                    .or_insert(Some(point))
                    .take_if(|other| *other != point);
            }
        }
        for (key, _) in &file_points.listed {
            points.insert(*key, None);
        }
        Self {
            listed: points
                .into_iter()
                .filter_map(|(key, point)| Some((key, point?.clone())))
                .collect(),
            ..Self::default()
        }
    }
}

/// One metering point of one pair of interfaces.
#[derive(Clone, Copy)]
pub(super) struct Meter {
    pub pair_index: u32,
    pub point: MeteringPoint,
    /// Its records are on no link.
    pub is_filtered: bool,
    /// Another tap has already selected its current record.
    pub is_followed: bool,
    pub is_reverse: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct CopyFilter {
    pairs: IndexMap<PairKey, PairState>,
    /// The latest end of a counted record whose pair's choice is forgotten, or 0.
    #[serde(with = "splitpath_record::since_v4")]
    forgotten_until_ms: u64,
    /// The size of the held copies of all pairs.
    #[serde(with = "splitpath_record::since_v4")]
    held_bytes: usize,
    /// The held copies that have turned out to be originals, until they are emitted.
    #[serde(skip)]
    pub restored: Vec<HeldCopy>,
    /// The choices of the files that have preceded the link's first live input.
    #[serde(skip)]
    pub file_points: CountedPoints,
}

impl CopyFilter {
    pub fn is_empty(&self) -> bool {
        self.pairs.is_empty()
    }

    /// Returns the meter of the records with `observation`, or `None` if they state none. It is valid until
    /// `evict_idle_pairs` evicts. A new pair takes the choice of files that have records near or after `start_ms`.
    pub fn find_meter(
        &mut self,
        observation: &Observation,
        is_ipv6: bool,
        is_filtered: bool,
        start_ms: u64,
    ) -> Option<Meter> {
        let point = observation.metering_point?;
        // A lone VLAN id may be that of the metering interface, and then differs between the two copies.
        let (ingress_vlan, egress_vlan) = observation.ingress_vlan.zip(observation.egress_vlan).unzip();
        let mut key = (
            pack_interface(observation.ingress_interface, ingress_vlan),
            pack_interface(observation.egress_interface, egress_vlan),
            observation.exporter.map(|address| u128::from_be_bytes(address.0)),
        );
        let mut schedule = self
            .pairs
            .get(&key)
            .map_or(point.into(), |legacy| legacy.schedule.clone());
        key.0 |= if is_ipv6 { IS_IPV6 } else { IS_IPV4 } | (IS_FILTERED * u64::from(is_filtered));
        key.0 |= IS_REVERSE * u64::from(observation.is_reverse);
        // Discarded packets may reach no egress meter, so they have their own choice. A counted ingress meter has them all.
        if observation.is_dropped
            && (point == MeteringPoint::Ingress
                || self
                    .pairs
                    .entry(key)
                    .or_insert(PairState::new(schedule.clone()))
                    .schedule
                    .latest_point
                    == point)
        {
            (key.0, schedule) = (key.0 | IS_DROPPED, point.into());
        }
        let schedule = self.file_points.find_recent_schedule(key, start_ms).unwrap_or(schedule);
        let entry = self.pairs.entry(key);
        let pair_index = entry.index() as u32;
        entry.or_insert(PairState::new(schedule)).initialize_history();
        Some(Meter {
            pair_index,
            point,
            is_filtered,
            is_followed: false,
            is_reverse: observation.is_reverse,
        })
    }

    /// Returns the meter under which `metered` is selected.
    #[inline(always)]
    pub fn merge_classes(
        &mut self,
        metered: &MeteredRecord,
        class_samples: &ClassSamples,
        findings: &mut LinkFindings,
    ) -> Meter {
        let mut meter = metered.meter;
        let index = meter.pair_index as usize;
        let (&key, state) = self.pairs.get_index(index).expect("the meter's pair exists");
        let other_key = (key.0 ^ IS_REVERSE, key.1, key.2);
        let is_unconfirmed = state.unconfirmed_merge.is_some() || state.has_unconfirmed_copies;
        let needs_comparison = !state.schedule.is_merged && state.needs_comparison(meter, metered.record.start_ms);
        if is_unconfirmed && let [Some(own), Some(other)] = self.pairs.get_disjoint_mut([&key, &other_key]) {
            metered.verify_merge(own, other, findings);
        }
        if needs_comparison {
            let other_index = self.pairs.get_index_of(&other_key);
            let [own, other] = self.pairs.get_disjoint_mut([&key, &other_key]);
            metered.compare_classes(
                own.expect("the meter's pair exists"),
                other_index.zip(other),
                class_samples,
                findings,
            );
        }
        let state = &self.pairs[index];
        // A record that has counted before the merge still does when it is sent again.
        if state.schedule.is_merged && state.first_record.signature != Some(metered.create_signature()) {
            let entry = self.pairs.entry(other_key);
            meter.pair_index = entry.index() as u32;
            entry.or_insert_with(|| PairState::new(meter.point.into()));
        }
        meter
    }

    /// Takes all records of `group` at once, and returns whether they are originals. Returns `None`, and changes no
    /// state, if each of them must be taken on its own.
    #[inline(always)]
    pub fn try_add_group(&mut self, group: &RowGroup, meter: Meter, findings: &mut LinkFindings) -> Option<bool> {
        // Copies in counted time change nothing, and originals only the bounds that one record with these has too.
        let time_ms = group.time_ms.end - group.max_duration_ms..group.time_ms.end;
        Some(
            self.pairs[meter.pair_index as usize].judge_group(group, meter)?
                && self.try_add_original(time_ms, group.min_packet_count, meter, findings),
        )
    }

    /// Returns false, and changes no state, unless `meter` is the counted one of its pair at `time_ms`.
    #[inline(always)]
    pub fn try_add_original(
        &mut self,
        time_ms: Range<u64>,
        packet_count: u64,
        meter: Meter,
        findings: &mut LinkFindings,
    ) -> bool {
        let state = &mut self.pairs[meter.pair_index as usize];
        if !state.schedule.is_counted(meter.point, time_ms.end) {
            return false;
        }
        if state.latest_end_ms == 0
            && !state.has_copies
            && !meter.is_filtered
            && self.forgotten_until_ms > 0
            && time_ms.start < self.forgotten_until_ms + METER_TIMEOUT_MS
        {
            // The forgotten choice may have been the other meter, which leads or lags this one.
            findings.add_mark(
                time_ms.start.min(self.forgotten_until_ms)
                    ..time_ms
                        .end
                        .max(self.forgotten_until_ms.min(time_ms.end + METER_TIMEOUT_MS)),
            );
        }
        self.update_pair(meter, |state| {
            state.add_original(time_ms, packet_count, meter, findings)
        });
        true
    }

    #[inline(always)]
    fn update_pair<T>(&mut self, meter: Meter, update_state: impl FnOnce(&mut PairState) -> T) -> T {
        let state = &mut self.pairs[meter.pair_index as usize];
        let other_bytes = self.held_bytes.saturating_sub(state.history.held_bytes);
        let result = update_state(state);
        self.held_bytes = other_bytes + state.history.held_bytes;
        result
    }

    fn update_all_pairs(&mut self, mut update_state: impl FnMut(&PairKey, &mut PairState)) {
        self.held_bytes = 0;
        for (key, state) in &mut self.pairs {
            update_state(key, state);
            self.held_bytes += state.history.held_bytes;
        }
    }

    /// Takes a record that `try_add_original` has refused. Returns true if it is an original after all, because `meter`
    /// replaces the counted one.
    #[inline(always)]
    pub fn add_copy(&mut self, record: &Record, meter: Meter, findings: &mut LinkFindings) -> bool {
        let can_hold = self.held_bytes < MAX_HELD_BYTES;
        let restored = self.update_pair(meter, |state| {
            let gap = state.add_copy(record, meter, can_hold, findings)?;
            Some(state.assign_gap(gap, meter, findings))
        });
        restored.is_some_and(|mut copies| {
            self.restored.append(&mut copies);
            self.try_add_original(record.start_ms..record.end_ms, record.packet_count, meter, findings)
        })
    }

    pub fn discard_held_copies(&mut self) {
        self.update_all_pairs(|_, state| state.discard_held_copies());
    }

    pub fn report_pauses(&mut self, findings: &mut LinkFindings) {
        self.update_all_pairs(|_, state| state.report_pauses(state.history.get_end_ms(), findings));
    }

    pub fn follow_gap(&mut self) {
        self.update_all_pairs(|_, state| state.follow_gap());
    }

    pub fn list_counted_points(&self) -> CountedPoints {
        let latest_end_ms = self.pairs.values().map(|state| state.latest_end_ms).max().unwrap_or(0);
        let listed = self.pairs.values().filter(|state| state.has_copies);
        let new_pairs = (self.pairs.iter().rev())
            .filter(|(key, state)| key.0 & IS_FILTERED == 0 && state.is_awaiting_first_copy(latest_end_ms))
            .map(|(key, state)| (*key, state.schedule.clone()));
        CountedPoints {
            summaries: listed
                .take(MAX_COUNTED_POINT_COUNT)
                .map(PairState::create_summary)
                .collect(),
            new_pairs: new_pairs.take(MAX_COUNTED_POINT_COUNT).collect(),
            ..self.list_first_points(MAX_COUNTED_POINT_COUNT)
        }
    }

    /// Returns `None` if `list_counted_points` lists all.
    pub fn list_all_counted_points(&self) -> Option<CountedPoints> {
        Some(self.list_first_points(usize::MAX)).filter(|points| points.digest != 0)
    }

    /// See `CountedPoints::digest`.
    fn digest_counted_points(&self) -> u64 {
        let pairs = self.pairs.iter().filter(|(_, state)| state.has_copies);
        if pairs.clone().nth(MAX_COUNTED_POINT_COUNT).is_none() {
            return 0;
        }
        pairs.fold(self.forgotten_until_ms, |digest, (key, state)| {
            let address = key.2.unwrap_or(0);
            let words = [
                key.0,
                key.1,
                address as u64,
                (address >> 64) as u64,
                state.schedule.latest_point as u64,
                state.schedule.iter_changes().fold(0, u64::wrapping_add),
            ];
            xxhash_rust::xxh3::xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), digest)
        })
    }

    fn list_first_points(&self, max_count: usize) -> CountedPoints {
        let mut pairs = self.pairs.iter().filter(|(_, state)| state.has_copies);
        let listed = pairs
            .by_ref()
            .take(max_count)
            .map(|(key, state)| (*key, state.schedule.clone()))
            .collect();
        CountedPoints {
            listed,
            digest: self.digest_counted_points(),
            unlisted_until_ms: pairs
                .map(|(_, state)| state.latest_end_ms)
                .fold(self.forgotten_until_ms, u64::max),
            ..CountedPoints::default()
        }
    }

    pub fn set_counted_points(&mut self, points: &CountedPoints) {
        if points.unlisted_until_ms > self.forgotten_until_ms {
            // This spool's own choices can be older than the unlisted ones.
            self.forgotten_until_ms = points.unlisted_until_ms;
            self.update_all_pairs(|_, state| *state = PairState::new(state.schedule.clone()));
        }
        for (key, schedule) in &points.new_pairs {
            let state = self.pairs.entry(*key).or_insert(PairState::new(schedule.clone()));
            state.set_schedule(schedule);
        }
        self.set_listed_points(points);
        let summaries = IndexMap::<_, _>::from_iter(points.listed.iter().map(|(key, _)| key).zip(&points.summaries));
        self.update_all_pairs(|key, state| state.apply_summary(summaries.get(key).copied()));
    }

    pub fn set_listed_points(&mut self, points: &CountedPoints) {
        // A legacy key only sets the default for the classes that have no choice of their own.
        let (legacy, current): (Vec<_>, Vec<_>) = points.listed.iter().partition(|(key, _)| key.0 & CLASS_MASK == 0);
        for (key, schedule) in legacy.into_iter().chain(current) {
            self.pairs.entry(*key).or_insert(PairState::new(schedule.clone()));
            let is_legacy = key.0 & CLASS_MASK == 0;
            for flags in TRAFFIC_CLASSES.into_iter().filter(|&flags| is_legacy || flags == 0) {
                if let Some(state) = self.pairs.get_mut(&(key.0 | flags, key.1, key.2)) {
                    self.held_bytes = self.held_bytes.saturating_sub(state.history.held_bytes);
                    state.set_schedule(schedule);
                    state.has_copies = true;
                    self.held_bytes += state.history.held_bytes;
                }
            }
        }
    }

    pub fn copy_counted_points(&mut self, old_address: IpAddr, new_address: IpAddr) {
        let old_pairs = self.pairs.iter().filter(|(key, _)| key.2 == pack_address(old_address));
        let new_pairs = old_pairs.map(|(key, state)| ((key.0, key.1, pack_address(new_address)), state.clone()));
        for (key, state) in Vec::from_iter(new_pairs) {
            self.pairs.entry(key).or_insert(state);
        }
    }

    /// Returns whether it has evicted any.
    pub fn evict_idle_pairs(&mut self) -> bool {
        let is_full = self.pairs.len() >= MAX_PAIR_COUNT;
        if is_full {
            self.discard_held_copies();
            self.pairs.sort_by_cached_key(|key, state| (state.latest_end_ms, *key));
            let evicted = self.pairs.drain(..MAX_PAIR_COUNT / 2);
            self.forgotten_until_ms = evicted
                .map(|(_, state)| state.latest_end_ms)
                .fold(self.forgotten_until_ms, u64::max);
        }
        is_full
    }
}
