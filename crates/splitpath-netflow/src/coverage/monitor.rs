//! Marks a link's intervals for unknown interfaces, renamed interfaces and the silent exporters of another collector's rows,
//! and lifts those marks. The proof marks the silence of IPFIX and NetFlow.
//!
//! It compares sets of intervals and has no clock, so a backlog, or files in any order, give the same marks as live
//! input. See journal/design/silent-exporters.md for the thresholds.

use super::findings::{AnnouncedName, CoverageFindings, DomainTraffic, merge_last_intervals};
use super::inherited_faults::{FaultCause, InheritedFaults};
use super::mark_set::{MarkSet, remove_old_ranges};
use super::missing_directions::MissingDirections;
use super::options::CoverageOptions;
use super::record_spans::RecordSpans;
use super::withdrawn_silences::WithdrawnSilences;
use crate::ExportDomain;
use serde::{Deserialize, Serialize};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{AlarmKind, DatedQuality, ExportStream, SequenceSet, SourceQuality};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;

/// Beyond this, the domains that have concerned the link longest ago are not monitored.
const MAX_DOMAIN_COUNT: usize = 128;
/// A domain carries the link in an interval if it has this percentage of the link's bytes.
const MIN_CARRIED_PERCENT: u128 = 1;
/// A domain is steady once it has carried the link for this many consecutive intervals, from its first one to that of
/// its last message. At least one of them is then whole.
pub(super) const MIN_INITIAL_STEADY_COUNT: u64 = 3;
/// The same for a domain that has paused before. It may have been nearly idle in one of them.
pub(super) const MIN_STEADY_COUNT: u64 = 6;
/// A silence counts once other domains have carried the link in this many of its first `SILENCE_WINDOW_COUNT` intervals.
pub(super) const MIN_SILENT_COUNT: u64 = 2;
const SILENCE_WINDOW_COUNT: u64 = 12;
/// A domain with less than this percentage of a silent one's bytes has not replaced it.
const MIN_REPLACEMENT_PERCENT: u128 = 10;
/// Routers also give interface 0 to their own and to discarded packets, which stay below this percentage of the bytes.
const MAX_UNKNOWN_PERCENT: u128 = 2;
/// The number of intervals whose traffic is kept, because further records are expected for them.
const RECENT_COUNT: usize = 3;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct RecentInterval {
    traffic: DomainTraffic,
    /// It is marked for its unknown interfaces.
    is_marked: bool,
    /// `traffic` lacks earlier records, with which the domain has carried the link.
    #[serde(with = "splitpath_record::since_v4")]
    is_reopened: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct InterfaceIdentity {
    expected: AnnouncedName,
    current: AnnouncedName,
    marks: MarkSet,
    /// The last two intervals in which an unmapped index had the expected name, or 0.
    #[serde(with = "splitpath_record::since_v4")]
    moved_intervals: [u64; 2],
    /// The other domain of the exporter that `expected` is from, and the interval of this domain's first announcement.
    #[serde(with = "splitpath_record::since_v4")]
    predecessor: Option<(ExportDomain, u64)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct DomainCoverage {
    /// The intervals with records of the domain, or with proof that it had none.
    pub received_intervals: SequenceSet,
    pub carried_intervals: SequenceSet,
    silence_marks: MarkSet,
    /// The first interval of a marked silence that has not ended.
    pub silent_since: Option<u64>,
    /// The interval that the latest records end with, apart from isolated ones with wrong times.
    pub current_interval: u64,
    /// Those nearest to `current_interval`.
    recent_intervals: BTreeMap<u64, RecentInterval>,
    interfaces: BTreeMap<u32, InterfaceIdentity>,
    #[serde(with = "splitpath_record::since_v4")]
    pub record_spans: RecordSpans,
    /// Its latest records have come in messages with sequence numbers.
    #[serde(with = "splitpath_record::since_v5")]
    has_messages: bool,
}

/// The state of one link. It must be saved together with the marks that `apply_findings` returns.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CoverageMonitor {
    domains: BTreeMap<ExportDomain, DomainCoverage>,
    #[serde(with = "splitpath_record::since_v4")]
    missing_directions: MissingDirections,
    #[serde(with = "splitpath_record::since_v4")]
    withdrawn_silences: WithdrawnSilences,
    #[serde(with = "splitpath_record::since_v4")]
    inherited_faults: InheritedFaults,
}

impl CoverageMonitor {
    pub fn is_empty(&self) -> bool {
        self.domains.is_empty()
    }

    /// Whether a domain of `exporter` has announced a name for the mapped `index`.
    pub(super) fn has_interface_name(&self, exporter: Option<IpAddr>, index: u32) -> bool {
        (self.domains.iter()).any(|(key, domain)| key.exporter == exporter && domain.interfaces.contains_key(&index))
    }

    fn iter_stream_domains(&self, stream: ExportStream) -> impl Iterator<Item = &DomainCoverage> {
        let has_stream = move |key: &ExportDomain| (key.exporter, key.id) == (stream.exporter, stream.domain);
        (self.domains.iter()).filter_map(move |(key, domain)| has_stream(key).then_some(domain))
    }

    pub(crate) fn marks_silence(&self, stream: ExportStream) -> bool {
        (self.iter_stream_domains(stream))
            .any(|domain| domain.silent_since.is_some() && !domain.silence_marks.intervals.is_empty())
    }

    pub(crate) fn has_link_traffic(&self, stream: ExportStream) -> bool {
        (self.iter_stream_domains(stream)).any(|domain| domain.find_peak_bytes(0..u64::MAX) > 0)
    }

    /// Whether a domain of the exporter at `address` has had records of the link.
    pub(crate) fn has_carried_link(&self, address: IpAddr) -> bool {
        let mut domains = self.domains.iter().filter(|(key, _)| key.exporter == Some(address));
        domains.any(|(_, domain)| !domain.carried_intervals.is_empty() || domain.find_peak_bytes(0..u64::MAX) > 0)
    }

    /// Removes the senders that `scope` omits from this and from `findings`, unless they have a history on the link.
    pub fn remove_omitted_senders(&mut self, scope: &crate::ExporterScope, findings: &mut CoverageFindings) {
        self.domains.retain(|key, domain| {
            !scope.is_omitted(key.exporter) || !domain.carried_intervals.is_empty() || !domain.interfaces.is_empty()
        });
        (findings.0).retain(|key, _| !scope.is_omitted(key.exporter) || self.domains.contains_key(key));
    }

    /// Returns the new marks and retractions. `is_mapped` says whether an interface index belongs to the link.
    pub(crate) fn apply_findings(
        &mut self,
        mut findings: CoverageFindings,
        options: &CoverageOptions,
        is_mapped: impl Fn(ExportDomain, u32) -> bool,
    ) -> Vec<DatedQuality> {
        let mut changes = Vec::new();
        self.add_traffic(&findings, &mut changes);
        self.missing_directions.update_marks(&mut changes);
        self.withdrawn_silences.update_marks(options, &mut changes);
        let carried_ranges = self
            .domains
            .values()
            .flat_map(|domain| domain.carried_intervals.ranges());
        let link_intervals: SequenceSet = carried_ranges.cloned().collect();
        let inherited_names = self.inherited_faults.list_expected_names(&self.domains);
        // A domain can continue the interface names of one that has announced them earlier in the same findings.
        let mut keys = Vec::from_iter(self.domains.keys().copied());
        keys.sort_by_cached_key(|key| {
            let names = findings.0.get(key)?.interface_names.values().flatten();
            names.map(|name| name.interval).max()
        });
        let has_rows = findings.0.values().any(|domain| domain.has_rows);
        for key in keys {
            let (mut intervals, silent_since) = self.find_silences(key, &link_intervals, options.is_retired(key));
            // Only the marks of an earlier release remain to be lifted.
            if !has_rows || !self.domains[&key].may_have_rows(key) {
                intervals = intervals.intersection(&self.domains[&key].silence_marks.intervals);
            }
            let own_findings = findings.0.remove(&key).unwrap_or_default();
            self.continue_interface_names(key, &own_findings.interface_names);
            let domain = self.domains.entry(key).or_default();
            domain.silence_marks.replace_intervals(intervals, &mut changes);
            domain.silent_since = silent_since;
            for (index, names) in own_findings.interface_names {
                for name in names {
                    let identity = (domain.interfaces.entry(index))
                        .or_insert_with(|| InterfaceIdentity::new(inherited_names.get(&(key, index)).unwrap_or(&name)));
                    identity.set_name(name, &link_intervals, &mut changes);
                }
            }
            // The marks of an index that is no longer mapped stay: its records were those of another interface.
            domain.interfaces.retain(|&index, _| is_mapped(key, index));
            for (&index, identity) in &mut domain.interfaces {
                if let Some(&announcements) = own_findings.unmapped_names.get(&identity.expected.name) {
                    identity.add_unmapped_announcements(announcements);
                }
                if options.is_confirmed(index, &identity.current.name) {
                    identity.expected = identity.current.clone();
                }
                identity.update_marks(&link_intervals, &mut changes);
            }
            domain.remove_old_intervals();
        }
        (self.inherited_faults).update_marks((&self.domains, &link_intervals), options, is_mapped, &mut changes);
        while self.domains.len() > MAX_DOMAIN_COUNT
            && let Some((&key, _)) = self.domains.iter().min_by_key(|(_, domain)| {
                let name_ends = domain
                    .interfaces
                    .values()
                    .map(|identity| identity.current.interval + SILENCE_WINDOW_COUNT);
                (
                    domain.iter_faults().next().is_some(),
                    name_ends.fold(domain.carried_intervals.get_bounds().end, u64::max),
                )
            })
        {
            self.domains.remove(&key);
        }
        changes
    }

    /// Makes the domain `key`, which announces `names`, expect those of a domain of its exporter that has ended. That is
    /// undone if the other one continues, because two concurrent domains can name an interface differently.
    fn continue_interface_names(&mut self, key: ExportDomain, names: &BTreeMap<u32, Vec<AnnouncedName>>) {
        let mut interfaces = std::mem::take(&mut self.domains.entry(key).or_default().interfaces);
        for (&index, identity) in &mut interfaces {
            let has_continued = |(other, interval): &mut (ExportDomain, u64)| {
                (self.domains.get(other)).is_some_and(|other| !other.precedes_domain(index, *interval))
            };
            if identity.predecessor.take_if(has_continued).is_some() {
                identity.expected = identity.current.clone();
            }
        }
        for (&index, first) in names.iter().filter_map(|(index, names)| Some((index, names.first()?))) {
            let others = (self.domains.iter())
                .filter(|(other_key, _)| other_key.exporter == key.exporter)
                .filter(|(_, other)| other.precedes_domain(index, first.interval))
                .filter_map(|(other_key, other)| Some((*other_key, other.interfaces.get(&index)?)));
            if !interfaces.contains_key(&index)
                && let Some((other_key, other)) = others.max_by_key(|(_, other)| other.current.interval)
            {
                let predecessor = Some((other_key, first.interval));
                interfaces.insert(
                    index,
                    InterfaceIdentity {
                        predecessor,
                        ..InterfaceIdentity::new(&other.expected)
                    },
                );
            }
        }
        self.domains.entry(key).or_default().interfaces = interfaces;
    }

    /// Takes over the open faults of `other`, the monitor of the link's other kind of input, if that has later records.
    pub fn inherit_faults(&mut self, other: &Self) {
        self.inherited_faults.add_change(&self.domains, &other.domains);
    }

    /// Removes the traffic and the marks of `withdrawn_ms`, so that those marks are not retracted, and can be made again.
    /// `live` is the monitor of the link's live input.
    pub(crate) fn remove_withdrawn_intervals(&mut self, withdrawn_ms: &SequenceSet, live: &Self) {
        let to_intervals = |time_ms: &Range<u64>| time_ms.start / INTERVAL_MS..time_ms.end.div_ceil(INTERVAL_MS);
        let withdrawn: SequenceSet = withdrawn_ms.ranges().iter().map(to_intervals).collect();
        for domain in self.domains.values_mut() {
            domain.carried_intervals = domain.carried_intervals.difference(&withdrawn);
            domain
                .recent_intervals
                .retain(|&interval, _| !withdrawn.contains(interval));
            let rename_marks = domain.interfaces.values_mut().map(|identity| &mut identity.marks);
            for marks in rename_marks.chain([&mut domain.silence_marks]) {
                marks.intervals = marks.intervals.difference(&withdrawn);
            }
        }
        self.missing_directions.remove_intervals(&withdrawn);
        self.inherited_faults.remove_intervals(&withdrawn);
        // The files of withdrawn silences inherit the history itself.
        if !self.inherit_silences(live, &withdrawn) {
            self.inherit_faults(live);
        }
        let live_marks = live
            .domains
            .iter()
            .map(|(key, domain)| (*key, &domain.silence_marks.intervals));
        self.withdrawn_silences
            .add_withdrawal(&withdrawn, &Vec::from_iter(live_marks));
    }

    /// If a silence of `live` has marked one of the `withdrawn` intervals, takes over the history that led to it. The files
    /// that replace those intervals are then marked unless they have the silent domain. Returns whether it did.
    fn inherit_silences(&mut self, live: &Self, withdrawn: &SequenceSet) -> bool {
        let find_first_mark =
            |domain: &DomainCoverage| domain.silence_marks.intervals.intersection(withdrawn).iter().next();
        let Some(first_interval) = live.domains.values().filter_map(find_first_mark).min() else {
            return false;
        };
        for (key, inherited) in &live.domains {
            // Files do not state their exporter.
            let domain = self
                .domains
                .entry(ExportDomain {
                    exporter: None,
                    process_index: 0,
                    ..*key
                })
                .or_default();
            let end = find_first_mark(inherited).map_or(first_interval, |interval| {
                let ranges = inherited.received_intervals.ranges();
                let silent_since = ranges.iter().map(|range| range.end).find(|&end| end > interval);
                interval + (inherited.record_spans).count_unexported_intervals(silent_since.unwrap_or(interval))
            });
            domain.record_spans.merge_with(&inherited.record_spans);
            domain.carried_intervals = domain
                .carried_intervals
                .union(&inherited.carried_intervals.clone().take_before(end));
            domain.received_intervals = domain.received_intervals.union(&inherited.received_intervals);
            // The live tap's own marks of earlier intervals remain.
            if domain.silence_marks.intervals.is_empty() {
                domain.silence_marks.finalize_before(first_interval);
            }
        }
        true
    }

    /// Continues the domains of `old_address` under the address from which another tap receives them.
    pub fn replace_address(&mut self, old_address: IpAddr, new_address: IpAddr) {
        for key in Vec::from_iter(
            self.domains
                .keys()
                .copied()
                .filter(|key| key.exporter == Some(old_address)),
        ) {
            let new_key = ExportDomain {
                exporter: Some(new_address),
                ..key
            };
            // A domain with marks must stay, so that they can be lifted.
            if self
                .domains
                .get(&new_key)
                .is_none_or(|stale| stale.silence_marks.intervals.is_empty())
                && let Some(domain) = self.domains.remove(&key)
            {
                self.domains.insert(new_key, domain);
            }
        }
    }

    /// Adds the intervals that `resent`, the monitor of files that were sent again, has received.
    pub fn add_resent_intervals(&mut self, resent: &Self) {
        for (key, domain) in &mut self.domains {
            if let Some(resent) = resent.domains.get(key) {
                self.withdrawn_silences
                    .add_received_intervals(key.id, &resent.received_intervals);
                domain.received_intervals = domain.received_intervals.union(&resent.received_intervals);
                domain.carried_intervals = domain.carried_intervals.union(&resent.carried_intervals);
                domain.record_spans.merge_with(&resent.record_spans);
            }
        }
    }

    fn add_traffic(&mut self, findings: &CoverageFindings, changes: &mut Vec<DatedQuality>) {
        let mut changed_intervals = SequenceSet::default();
        for (key, findings) in &findings.0 {
            let domain = self.domains.entry(*key).or_default();
            let intervals = findings
                .traffic
                .keys()
                .map(|&interval| interval..interval + 1)
                .collect();
            let received_intervals = findings.continuous_intervals.union(&intervals);
            domain.received_intervals = domain.received_intervals.union(&received_intervals);
            self.withdrawn_silences
                .add_received_intervals(key.id, &received_intervals);
            domain.record_spans.merge_with(&findings.record_spans);
            if !findings.traffic.is_empty() {
                domain.has_messages = !findings.has_rows;
            }
            let directions = &mut self.missing_directions;
            domain.add_traffic(&findings.traffic, &mut directions.unstated_intervals, changes);
            for (known, added) in directions
                .direction_intervals
                .iter_mut()
                .zip(&findings.direction_intervals)
            {
                *known = known.union(added);
            }
            changed_intervals = changed_intervals.union(&intervals);
        }
        for interval in changed_intervals.iter() {
            let get_bytes = |domain: &DomainCoverage| Some(domain.recent_intervals.get(&interval)?.traffic.link_bytes);
            let link_bytes: u128 = self.domains.values().filter_map(get_bytes).sum();
            for domain in self.domains.values_mut() {
                let range = interval..interval + 1;
                match get_bytes(domain).map(|byte_count| byte_count * 100 > link_bytes * MIN_CARRIED_PERCENT) {
                    Some(true) => domain.carried_intervals.insert_range(range),
                    Some(false) if domain.recent_intervals[&interval].is_reopened => {}
                    Some(false) => domain.carried_intervals = domain.carried_intervals.difference(&range.into()),
                    None => {}
                }
            }
        }
    }

    /// Returns the intervals that the silences of the domain `key` make partial, and the start of one that continues.
    fn find_silences(
        &self,
        key: ExportDomain,
        link_intervals: &SequenceSet,
        is_retired: bool,
    ) -> (SequenceSet, Option<u64>) {
        let domain = &self.domains[&key];
        let marked = &domain.silence_marks.intervals;
        let candidates = link_intervals.union(marked);
        let received = domain.received_intervals.ranges();
        let mut intervals = SequenceSet::default();
        let mut silent_since = None;
        for (index, previous) in received.iter().enumerate() {
            let start = previous.end;
            let end = received.get(index + 1).map_or(u64::MAX - 1, |next| next.start);
            // An outage of the whole link says nothing about this domain.
            let window_start = candidates
                .intersection(&(start..end).into())
                .iter()
                .next()
                .unwrap_or(start);
            let window = window_start..end.min(window_start + SILENCE_WINDOW_COUNT);
            let min_count = MIN_SILENT_COUNT.min(end - start);
            let is_loss = marked.intersection(&(start..end).into()).len() >= min_count
                || candidates.intersection(&window.into()).len() >= min_count
                    && domain
                        .find_steady_range(start)
                        .is_some_and(|range| self.has_continuing_peer(key, range));
            let has_ended = candidates.contains(end - 1);
            if is_loss && (has_ended || !is_retired) {
                let range = start.saturating_sub(domain.record_spans.count_unexported_intervals(start))..end + 1;
                intervals = intervals.union(&candidates.intersection(&range.into()));
                silent_since = (!has_ended).then_some(start);
            }
        }
        (intervals, silent_since)
    }

    /// Returns whether another domain than `key` carried the link both before the last of `intervals` and after it. One
    /// that only begins then has replaced `key`, as after a failover or a change of address, unless it was already
    /// exporting and has stayed far smaller than `key` was.
    fn has_continuing_peer(&self, key: ExportDomain, intervals: Range<u64>) -> bool {
        let earlier = (intervals.start..intervals.end - 1).into();
        let silent_bytes = self.domains[&key].find_peak_bytes(intervals.clone());
        let mut others = self.domains.iter().filter(|(other_key, _)| **other_key != key);
        others.any(|(_, other)| {
            let is_too_small = !other.received_intervals.is_disjoint(&earlier)
                && (1..silent_bytes * MIN_REPLACEMENT_PERCENT / 100)
                    .contains(&other.find_peak_bytes(intervals.end..u64::MAX));
            (is_too_small || !other.carried_intervals.is_disjoint(&earlier))
                && other.carried_intervals.get_bounds().end > intervals.end + 1
        })
    }

    /// Returns the causes that keep marking the link, each with its remedy. A silent domain has `silence_kind`.
    pub fn list_alarms(&self, silence_kind: AlarmKind) -> Vec<(AlarmKind, String)> {
        let mut alarms = Vec::new();
        for (key, domain) in &self.domains {
            let is_marking = |cause: &FaultCause| {
                !matches!(cause, FaultCause::Silence { .. }) || !domain.silence_marks.intervals.is_empty()
            };
            alarms.extend(
                domain
                    .iter_faults()
                    .filter(is_marking)
                    .map(|cause| cause.create_alarm(*key, silence_kind)),
            );
            if domain.recent_intervals.values().any(|recent| recent.is_marked) {
                let message = format!(
                    "{key} gives 0 (unknown) as the ingress or egress interface of over {MAX_UNKNOWN_PERCENT}% of its \
                     bytes, so the link's intervals are partial; make it export both interfaces (Juniper: \
                     nexthop-learning) and the forwarding status, or map that index (0, or all bits set) to a link of its own"
                );
                alarms.push((AlarmKind::AmbiguousInput, message));
            }
        }
        alarms.extend(self.inherited_faults.list_alarms(&self.domains, silence_kind));
        alarms.extend(
            self.withdrawn_silences
                .iter_alarms()
                .map(|message| (silence_kind, message)),
        );
        let current_interval = self.domains.values().map(|domain| domain.current_interval).max();
        let message = current_interval.and_then(|interval| self.missing_directions.find_alarm(interval));
        alarms.extend(message.map(|message| (AlarmKind::AmbiguousInput, message)));
        alarms
    }
}

impl DomainCoverage {
    /// Rows have the domain id 0. The state of 0.4.0 does not tell more.
    pub fn may_have_rows(&self, key: ExportDomain) -> bool {
        key.id == 0 && !self.has_messages
    }

    pub fn has_name_since(&self, index: u32, interval: u64) -> bool {
        (self.interfaces.get(&index)).is_some_and(|identity| identity.current.interval >= interval)
    }

    /// Returns whether this domain has begun before `interval` and has ended by it. Another domain has first named the
    /// interface `index` in it. The records of both can overlap, because a restarted export has cached flows.
    fn precedes_domain(&self, index: u32, interval: u64) -> bool {
        let has_earlier_name =
            (self.interfaces.get(&index)).is_some_and(|identity| identity.expected.interval < interval);
        (has_earlier_name || !self.received_intervals.is_disjoint(&(0..interval).into()))
            && !self.has_name_since(index, interval + 1)
            && !self.received_intervals.contains(interval + 1)
    }

    pub fn iter_faults(&self) -> impl Iterator<Item = FaultCause> {
        let renamed = self.interfaces.iter().filter(|(_, identity)| identity.is_renamed());
        let renamings = renamed.map(|(&index, identity)| FaultCause::Renaming {
            index,
            expected: identity.expected.clone(),
            current: identity.current.clone(),
        });
        let silence = self
            .silent_since
            .map(|since_interval| FaultCause::Silence { since_interval });
        silence.into_iter().chain(renamings)
    }

    fn add_traffic(
        &mut self,
        traffic: &BTreeMap<u64, DomainTraffic>,
        unstated_intervals: &mut [SequenceSet; 2],
        changes: &mut Vec<DatedQuality>,
    ) {
        let intervals: SequenceSet = traffic.keys().map(|&interval| interval..interval + 1).collect();
        let sum_bytes = |range: &&Range<u64>| -> u128 {
            traffic
                .range((*range).clone())
                .map(|(_, added)| added.total_bytes)
                .sum()
        };
        if let Some(busiest) = intervals.ranges().iter().max_by_key(sum_bytes) {
            self.current_interval = busiest.end - 1;
        }
        // The first records of an interval, or a few late ones, are no sample of it.
        let mut totals = Vec::from_iter(self.recent_intervals.values().map(|recent| recent.traffic.total_bytes));
        totals.sort_unstable();
        let median_bytes = totals.get(totals.len() / 2).copied().unwrap_or(0);
        for (&interval, &added) in traffic {
            let is_reopened = self.carried_intervals.contains(interval);
            let RecentInterval { traffic, is_marked, .. } =
                (self.recent_intervals.entry(interval)).or_insert(RecentInterval {
                    is_reopened,
                    ..<_>::default()
                });
            *traffic += added;
            let exceeds_limit =
                |byte_count: u128| byte_count * 100 > traffic.total_bytes.max(median_bytes) * MAX_UNKNOWN_PERCENT;
            for side in (0..2).filter(|&side| exceeds_limit(traffic.unstated_bytes[side])) {
                unstated_intervals[side].insert_range(interval..interval + 1);
            }
            let is_material = exceeds_limit(traffic.unknown_bytes);
            if std::mem::replace(is_marked, is_material) != is_material {
                let mark = SourceQuality::new_mark();
                changes.push(DatedQuality {
                    time_ms: interval * INTERVAL_MS..(interval + 1) * INTERVAL_MS,
                    quality: if is_material { mark } else { mark.to_retraction() },
                });
            }
        }
    }

    /// Returns the most bytes on the link in any recent one of `intervals`.
    fn find_peak_bytes(&self, intervals: Range<u64>) -> u128 {
        let recent = self.recent_intervals.range(intervals);
        recent.map(|(_, recent)| recent.traffic.link_bytes).max().unwrap_or(0)
    }

    /// Returns the intervals in which the domain steadily carried the link just before a silence from `silent_since`.
    pub fn find_steady_range(&self, silent_since: u64) -> Option<Range<u64>> {
        let intervals = self
            .carried_intervals
            .union(&self.silence_marks.intervals)
            .take_before(silent_since);
        let (last, earlier) = intervals.ranges().split_last()?;
        let min_count = if earlier.is_empty() {
            MIN_INITIAL_STEADY_COUNT - u64::from(last.end < silent_since)
        } else {
            MIN_STEADY_COUNT
        };
        // The last message can be exported in the interval after that of its records.
        let has_dip =
            |previous: &&Range<u64>| previous.end + 1 == last.start && self.received_intervals.contains(previous.end);
        let range = earlier.last().filter(has_dip).unwrap_or(last).start..last.end;
        (last.end + 1 >= silent_since && range.end - range.start >= min_count).then_some(range)
    }

    fn remove_old_intervals(&mut self) {
        remove_old_ranges(&mut self.carried_intervals);
        if remove_old_ranges(&mut self.received_intervals) > 0 {
            self.silence_marks
                .finalize_before(self.received_intervals.get_bounds().start + 1);
        }
        self.record_spans.remove_old_hours(&self.received_intervals);
        let mut intervals = Vec::from_iter(self.recent_intervals.keys().copied());
        intervals.sort_by_key(|interval| interval.abs_diff(self.current_interval));
        intervals.truncate(RECENT_COUNT);
        self.recent_intervals.retain(|interval, _| intervals.contains(interval));
    }
}

impl InterfaceIdentity {
    fn new(name: &AnnouncedName) -> Self {
        Self {
            expected: name.clone(),
            current: name.clone(),
            moved_intervals: [0; 2],
            predecessor: None,
            marks: MarkSet::default(),
        }
    }

    fn is_renamed(&self) -> bool {
        self.current.name != self.expected.name
    }

    /// Takes the announcements of the expected name under the unmapped `index`. Two interfaces can have one name, so
    /// the name has moved only if the mapped index is missing from two tables.
    fn add_unmapped_announcements(&mut self, (index, intervals): (u32, [u64; 2])) {
        self.moved_intervals = merge_last_intervals(self.moved_intervals, intervals);
        if !self.is_renamed() && self.moved_intervals[0] > self.current.interval {
            self.current = AnnouncedName {
                name: format!("moved-to-{index}"),
                interval: self.moved_intervals[1],
            };
        }
    }

    fn set_name(&mut self, announced: AnnouncedName, link_intervals: &SequenceSet, changes: &mut Vec<DatedQuality>) {
        if announced.name != self.expected.name {
            self.current = announced;
        } else if announced.interval >= self.current.interval {
            // The intervals in which it had another name stay marked.
            self.update_marks(&link_intervals.clone().take_before(announced.interval + 1), changes);
            *self = Self::new(&announced);
        }
    }

    fn update_marks(&mut self, link_intervals: &SequenceSet, changes: &mut Vec<DatedQuality>) {
        let end = if self.is_renamed() { u64::MAX } else { 0 };
        let range = self.expected.interval.min(self.current.interval)..end;
        self.marks
            .replace_intervals(link_intervals.intersection(&range.into()), changes);
    }
}
