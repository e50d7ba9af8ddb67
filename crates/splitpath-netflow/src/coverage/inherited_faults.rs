//! Continues the marks of renamed interfaces when a link changes between live input and files, and those of silent domains
//! if one of the two has another collector's rows.

use super::findings::AnnouncedName;
use super::mark_set::MarkSet;
use super::monitor::{DomainCoverage, MIN_INITIAL_STEADY_COUNT, MIN_SILENT_COUNT, MIN_STEADY_COUNT};
use super::options::CoverageOptions;
use crate::ExportDomain;
use serde::{Deserialize, Serialize};
use splitpath_record::time::{INTERVAL_MS, format_time};
use splitpath_record::{AlarmKind, DatedQuality, SequenceSet};
use std::collections::BTreeMap;

/// The marks of older changes of input are not made again after a withdrawal.
const MAX_CHANGE_COUNT: usize = 8;

type Domains = BTreeMap<ExportDomain, DomainCoverage>;

/// One entry for each change of input, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct InheritedFaults(Vec<(PreviousInput, Vec<InheritedFault>)>);

#[derive(Clone, Serialize, Deserialize)]
struct PreviousInput {
    /// Those that were exporting at its end, or were marked as silent.
    domains: Vec<ExportDomain>,
    /// The first interval after it.
    next_interval: u64,
    /// The first interval of the following change, or `u64::MAX`.
    resumed_interval: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct InheritedFault {
    domain: ExportDomain,
    cause: FaultCause,
    /// The domain was steady, and the previous input has ended before a silence could count.
    is_unconfirmed: bool,
    /// The interval in which a silent domain has returned.
    return_interval: Option<u64>,
    /// See `RecordSpans::count_unexported_intervals`.
    unexported_count: u64,
    marks: MarkSet,
}

/// Compares the domains of two inputs by the fields that both state. IPFIX files state no exporter, and all of
/// nfdump's rows have the id 0.
struct DomainMatcher<'a> {
    previous: &'a PreviousInput,
    /// Those that the current input has had since the change.
    domains: Vec<(ExportDomain, &'a DomainCoverage)>,
    /// For the current domains without and with an exporter, which come from different formats.
    has_ids: [bool; 2],
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum FaultCause {
    Silence {
        since_interval: u64,
    },
    Renaming {
        index: u32,
        expected: AnnouncedName,
        current: AnnouncedName,
    },
}

impl FaultCause {
    pub fn create_alarm(&self, key: ExportDomain, silence_kind: AlarmKind) -> (AlarmKind, String) {
        match self {
            Self::Silence { since_interval } => {
                let message = format!(
                    "{key} has been silent since {} while others continue, so the link's intervals are partial; restore \
                     its export, or give --retired-exporter {}/{} if it carries no traffic any more",
                    format_time(since_interval * INTERVAL_MS),
                    key.exporter.map(|address| address.to_string()).unwrap_or_default(),
                    key.id
                );
                (silence_kind, message)
            }
            Self::Renaming {
                index,
                expected,
                current,
            } => {
                let message = format!(
                    "{key} has renamed interface {index} from \"{}\" to \"{}\", so the link's intervals are partial; \
                     correct --interface if the indexes were renumbered, or else give --confirm-interface {index}=NAME \
                     with the new name",
                    expected.name, current.name
                );
                (AlarmKind::AmbiguousInput, message)
            }
        }
    }
}

impl<'a> DomainMatcher<'a> {
    fn new(previous: &'a PreviousInput, domains: &'a Domains) -> Self {
        let domains = (domains.iter().map(|(key, domain)| (*key, domain)))
            // A new domain may have announced only its interface names.
            .filter(|(_, domain)| !(1..previous.next_interval).contains(&domain.received_intervals.get_bounds().end));
        let domains = Vec::from_iter(domains);
        Self {
            previous,
            has_ids: [false, true].map(|has_exporter| {
                previous.domains.iter().any(|key| key.id != 0)
                    && domains
                        .iter()
                        .any(|(key, _)| key.id != 0 && key.exporter.is_some() == has_exporter)
            }),
            domains,
        }
    }

    fn has_rows(&self) -> bool {
        self.domains.iter().any(|(key, domain)| domain.may_have_rows(*key))
    }

    fn may_be_equal(&self, previous: ExportDomain, current: ExportDomain) -> bool {
        (!self.has_ids[usize::from(current.exporter.is_some())] || previous.id == current.id)
            && (previous.exporter.zip(current.exporter)).is_none_or(|(left, right)| left == right)
    }

    fn iter_matches(&self, key: ExportDomain) -> impl Iterator<Item = (ExportDomain, &'a DomainCoverage)> {
        (self.domains.iter().copied()).filter(move |(other, _)| self.may_be_equal(key, *other))
    }

    /// Returns the number of previous domains that the current domain `key` may be.
    fn count_origins(&self, key: ExportDomain) -> usize {
        let origins = self.previous.domains.iter();
        origins.filter(|other| self.may_be_equal(**other, key)).count()
    }

    /// Returns the intervals in which the current input has the previous domain `key`. If it cannot be told from other
    /// previous domains, that needs one exporting process for each of them.
    fn find_received_intervals(&self, key: ExportDomain) -> SequenceSet {
        let mut processes = BTreeMap::<u16, SequenceSet>::new();
        let mut origin_count = 1;
        for (other, domain) in self.iter_matches(key) {
            let intervals = processes.entry(other.process_index).or_default();
            *intervals = intervals.union(&domain.received_intervals);
            origin_count = origin_count.max(self.count_origins(other));
        }
        // Index n has the intervals with at least n processes.
        let mut by_count = vec![SequenceSet::default(); origin_count + 1];
        by_count[0] = (0..u64::MAX).into();
        for intervals in processes.values() {
            for count in (1..=origin_count).rev() {
                by_count[count] = by_count[count].union(&by_count[count - 1].intersection(intervals));
            }
        }
        by_count.swap_remove(origin_count)
    }

    /// Returns whether a previous domain that cannot be `key` has carried the link in one of `intervals`, and no
    /// current domain can combine `key` with another one.
    fn has_continuing_peer(&self, key: ExportDomain, intervals: &SequenceSet) -> bool {
        self.iter_matches(key).all(|(other, _)| self.count_origins(other) == 1)
            && self.domains.iter().any(|&(other, domain)| {
                !self.may_be_equal(key, other)
                    && !domain.carried_intervals.is_disjoint(intervals)
                    && self.count_origins(other) > 0
            })
    }
}

impl InheritedFault {
    /// Returns the intervals that a silence from `since_interval` marks, or `None` if it will never mark any.
    fn find_silence_marks(
        &mut self,
        since_interval: u64,
        matcher: &DomainMatcher,
        link_intervals: &SequenceSet,
    ) -> Option<SequenceSet> {
        let next_interval = matcher.previous.next_interval;
        let mut received = matcher.find_received_intervals(self.domain);
        let first_missing = link_intervals.difference(&received).iter().next();
        let start = match first_missing {
            _ if !self.is_unconfirmed => next_interval,
            Some(interval) => interval,
            None => link_intervals.get_bounds().end,
        };
        let earlier = received.take_before(start);
        let return_interval = received.iter().next().into_iter().chain(self.return_interval).min();
        let missing = link_intervals.intersection(&(start..return_interval.unwrap_or(u64::MAX)).into());
        // The interval of the return is whole only if it is this input's first.
        let end = return_interval.map_or(u64::MAX, |interval| interval + u64::from(!missing.is_empty()));
        if !self.is_unconfirmed {
            self.return_interval = return_interval;
            return (end > start).then(|| link_intervals.intersection(&(start..end).into()));
        }
        if missing.len() < MIN_SILENT_COUNT
            || !matcher.has_continuing_peer(self.domain, &missing.difference(&(0..start + 1).into()))
        {
            // The domain's own history then suffices for `CoverageMonitor::find_silences`.
            let is_steady = earlier.union(&received).intersection(link_intervals).len() >= MIN_STEADY_COUNT;
            return (!is_steady).then(SequenceSet::default);
        }
        let since_interval = since_interval.max(earlier.get_bounds().end);
        let candidates = link_intervals.union(&(0..next_interval).into());
        Some(candidates.intersection(&(since_interval.saturating_sub(self.unexported_count)..end).into()))
    }
}

impl InheritedFaults {
    /// Takes over the open faults and the steady domains of `other`, if it has later records than `own`.
    pub fn add_change(&mut self, own: &Domains, other: &Domains) {
        let get_end = |domain: &DomainCoverage| domain.carried_intervals.get_bounds().end;
        let own_end = own.values().map(get_end).max().unwrap_or(0);
        let other_ends = (other.values()).map(|domain| get_end(domain).min(domain.current_interval + 1));
        let next_interval = other_ends.max().unwrap_or(0);
        let is_known = (self.0.last()).is_some_and(|(previous, _)| previous.next_interval == next_interval);
        if next_interval <= own_end || is_known {
            return;
        }
        let (mut domains, mut faults) = (Vec::new(), Vec::new());
        for (&key, domain) in other {
            let create_fault = |cause, is_unconfirmed| InheritedFault {
                domain: key,
                cause,
                is_unconfirmed,
                return_interval: None,
                unexported_count: (domain.record_spans)
                    .count_unexported_intervals(domain.received_intervals.get_bounds().end),
                marks: MarkSet::default(),
            };
            faults.extend(domain.iter_faults().map(|cause| create_fault(cause, false)));
            let since_interval = domain.received_intervals.get_bounds().end.min(next_interval);
            let is_exporting = since_interval + MIN_SILENT_COUNT > next_interval;
            if is_exporting || domain.iter_faults().next().is_some() {
                domains.push(key);
            }
            // Two inputs that have carried the link together can have different exporters.
            if is_exporting
                && domain.silent_since.is_none()
                && own_end + MIN_INITIAL_STEADY_COUNT <= since_interval
                && domain.find_steady_range(since_interval).is_some()
            {
                faults.push(create_fault(FaultCause::Silence { since_interval }, true));
            }
        }
        faults.retain(|fault| !fault.is_unconfirmed || domains.len() > 1);
        self.0.retain_mut(|(previous, faults)| {
            previous.resumed_interval = previous.resumed_interval.min(own_end);
            faults.retain(|fault| !fault.marks.intervals.is_empty());
            !faults.is_empty()
        });
        let previous = PreviousInput {
            domains,
            next_interval,
            resumed_interval: u64::MAX,
        };
        self.0.extend((!faults.is_empty()).then_some((previous, faults)));
        self.0.drain(..self.0.len().saturating_sub(MAX_CHANGE_COUNT));
    }

    pub fn update_marks(
        &mut self,
        (domains, link_intervals): (&Domains, &SequenceSet),
        options: &CoverageOptions,
        is_mapped: impl Fn(ExportDomain, u32) -> bool,
        changes: &mut Vec<DatedQuality>,
    ) {
        self.0.retain_mut(|(previous, faults)| {
            let matcher = DomainMatcher::new(previous, domains);
            let start = previous.next_interval;
            let link_intervals = link_intervals.intersection(&(start..previous.resumed_interval).into());
            faults.retain_mut(|fault| {
                let key = fault.domain;
                let iter_unique = || (matcher.iter_matches(key)).filter(|(key, _)| matcher.count_origins(*key) == 1);
                let intervals = match fault.cause {
                    // The proof follows a stream from one input with messages to the next.
                    FaultCause::Silence { .. }
                        if key.id != 0 && fault.marks.intervals.is_empty() && !matcher.has_rows() =>
                    {
                        link_intervals.is_empty().then(SequenceSet::default)
                    }
                    FaultCause::Silence { since_interval } => fault
                        .find_silence_marks(since_interval, &matcher, &link_intervals)
                        .filter(|_| fault.return_interval.is_some() || !options.is_retired(key)),
                    FaultCause::Renaming { index, ref current, .. } => {
                        // Once this input announces a name, its `InterfaceIdentity` has the marks.
                        let is_announced = iter_unique().any(|(_, domain)| domain.has_name_since(index, start - 1));
                        let has_mapping = matcher.iter_matches(key).map(|(key, _)| is_mapped(key, index)).max();
                        (!is_announced && has_mapping != Some(false) && !options.is_confirmed(index, &current.name))
                            .then(|| link_intervals.clone())
                    }
                };
                let is_kept = intervals.is_some();
                fault.marks.replace_intervals(intervals.unwrap_or_default(), changes);
                is_kept
            });
            !faults.is_empty()
        });
    }

    pub fn remove_intervals(&mut self, withdrawn: &SequenceSet) {
        for fault in self.0.iter_mut().flat_map(|(_, faults)| faults) {
            fault.marks.intervals = fault.marks.intervals.difference(withdrawn);
        }
    }

    /// Returns the former name of each renamed interface, by the current domain and the interface index.
    pub fn list_expected_names(&self, domains: &Domains) -> BTreeMap<(ExportDomain, u32), AnnouncedName> {
        let mut names = BTreeMap::new();
        for (previous, faults) in &self.0 {
            let matcher = DomainMatcher::new(previous, domains);
            for fault in faults {
                if let FaultCause::Renaming { index, expected, .. } = &fault.cause {
                    let keys = (domains.keys().copied())
                        .filter(|&key| matcher.may_be_equal(fault.domain, key) && matcher.count_origins(key) == 1);
                    names.extend(keys.map(|key| ((key, *index), expected.clone())));
                }
            }
        }
        names
    }

    /// Returns the alarms of the faults that keep marking the link.
    pub fn list_alarms(&self, domains: &Domains, silence_kind: AlarmKind) -> Vec<(AlarmKind, String)> {
        let Some((previous, faults)) = (self.0.last()).filter(|(previous, _)| previous.resumed_interval == u64::MAX)
        else {
            return Vec::new();
        };
        let matcher = DomainMatcher::new(previous, domains);
        let is_open = |fault: &&InheritedFault| {
            let marked_end = fault.marks.intervals.get_bounds().end;
            let received_end = match fault.cause {
                FaultCause::Silence { .. } => matcher.find_received_intervals(fault.domain).get_bounds().end,
                FaultCause::Renaming { .. } => 0,
            };
            fault.return_interval.is_none() && received_end < marked_end
        };
        (faults.iter().filter(is_open))
            .map(|fault| fault.cause.create_alarm(fault.domain, silence_kind))
            .collect()
    }
}
