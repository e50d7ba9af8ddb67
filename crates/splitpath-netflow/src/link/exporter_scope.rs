//! Which of a live tap's senders a link keeps state for. The others have no interface on it, and never had its records.
//!
//! Otherwise each batch, position and proof would grow with all exporters of the tap, and their gaps would mark the link.

use super::LinkOptions;
use crate::{Collector, CoverageMonitor, ExportProgress, ExportedRun, Handover};
use serde::{Deserialize, Serialize};
use splitpath_record::{
    ALL_TIME_MS, Closure, CoverageEvidence, ExportStream, LinkExporters, MessageRange, StatedAssumption,
};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

/// Bounds the size of a position. The link keeps the state of any further sender.
const MAX_SENDER_COUNT: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum SenderRole {
    /// It has had records of the link. The proof follows it for ever, also after the link has moved to another router.
    Feeding,
    /// The link has saved its ranges, none of them with records.
    Listed,
    /// The link saves neither its ranges nor its sessions.
    Omitted,
}

/// The role of each sender for one link. It is a part of the link's position.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ExporterScope(BTreeMap<IpAddr, SenderRole>);

impl ExporterScope {
    pub fn is_omitted(&self, address: Option<IpAddr>) -> bool {
        address.is_some_and(|address| self.0.get(&address) == Some(&SenderRole::Omitted))
    }

    pub fn iter_omitted(&self) -> impl Iterator<Item = IpAddr> + '_ {
        (self.0.iter()).filter_map(|(&address, &role)| (role == SenderRole::Omitted).then_some(address))
    }

    /// Adds the senders of a position that was written without a scope, and so has the ranges of all of them.
    pub fn add_saved_senders(&mut self, progress: &ExportProgress, monitor: &CoverageMonitor) {
        for address in progress
            .iter_exporters()
            .filter_map(|(exporter, _)| exporter.get_address())
        {
            if !self.0.contains_key(&address) {
                let role = match monitor.has_carried_link(address) {
                    true => SenderRole::Feeding,
                    false => SenderRole::Listed,
                };
                self.set_role(address, role);
            }
        }
    }

    /// Returns whether a standby's message from `address` can be one that the link has omitted. A router can send that
    /// copy from another address than the one which `collector`, the standby's, then never sees.
    pub fn may_omit_copy(&self, options: &LinkOptions, collector: &Collector, address: Option<IpAddr>) -> bool {
        let is_unseen = |omitted| (collector.sessions.entries.keys()).all(|key| key.address != Some(omitted));
        address.is_some_and(|address| {
            !may_feed_link(options, address)
                && match self.0.get(&address) {
                    Some(&role) => role == SenderRole::Omitted,
                    None => self.iter_omitted().any(is_unseen),
                }
        })
    }

    /// Returns false if the scope is full.
    fn set_role(&mut self, address: IpAddr, role: SenderRole) -> bool {
        let has_space = self.0.len() < MAX_SENDER_COUNT || self.0.contains_key(&address);
        self.0.extend(has_space.then_some((address, role)));
        has_space
    }
}

/// Whether the mappings or the profiles of the link that `options` select expect input from `address`.
fn may_feed_link(options: &LinkOptions, address: IpAddr) -> bool {
    let mut profiles =
        (options.exporters.profiles.iter_periods(ALL_TIME_MS)).flat_map(|(_, profiles)| profiles.values());
    options.mappings().is_empty()
        || options.has_interface(Some(address))
        || profiles.any(|profile| profile.addresses.contains(&address))
}

/// The newest range of each stream, without the times of records.
#[derive(Default)]
pub struct LastRanges(BTreeMap<ExportStream, MessageRange>);

impl LastRanges {
    pub fn add_range(&mut self, range: &MessageRange) {
        let range = MessageRange {
            record_time_ms: None,
            max_age_ms: 0,
            ..range.clone()
        };
        let last = self.0.entry(range.stream).or_insert_with(|| range.clone());
        let get_end = |range: &MessageRange| *range.export_time_ms.end();
        let is_ahead = range.sequence.end.wrapping_sub(last.sequence.end).cast_signed() >= 0;
        if get_end(&range) > get_end(last) || is_ahead {
            *last = range;
        }
    }
}

/// Maintains a link's scope, and removes the ranges of its omitted senders.
pub struct ScopeFilter {
    pub scope: ExporterScope,
    /// False until the cluster version allows positions with a scope.
    pub may_omit: bool,
    /// The newest omitted range of each stream. It begins the run if the link needs that stream later, so that a gap
    /// across the change of the mapping is marked.
    last_ranges: LastRanges,
    /// The digest of the options for which `add_expected_ranges` has stated `last_ranges`.
    stated_digest: Option<u64>,
    /// See `Handover::iter_unread_marks`. One applies if the link needs the next message of its stream.
    unread_marks: BTreeMap<ExportStream, StatedAssumption>,
    /// For each sender, the result of `may_feed_link` under `cached_options`.
    cached_results: BTreeMap<IpAddr, bool>,
    /// The domains that the profiles of `cached_options` expect from any address.
    cached_domains: BTreeSet<u32>,
    cached_options: (u64, Arc<LinkExporters>),
}

impl ScopeFilter {
    /// `collector` and `handover` have decoded the messages up to the position with `scope`.
    pub fn new(scope: ExporterScope, collector: &Collector, handover: Option<&Handover>, may_omit: bool) -> Self {
        let mut filter = Self {
            scope,
            may_omit,
            last_ranges: LastRanges::default(),
            stated_digest: None,
            unread_marks: BTreeMap::new(),
            cached_results: BTreeMap::new(),
            cached_domains: BTreeSet::new(),
            cached_options: <_>::default(),
        };
        for (key, entry) in &collector.sessions.entries {
            let sequence = &entry.session.sequence;
            if filter.scope.is_omitted(key.address)
                && let Some(newest) = sequence.get_newest().filter(|newest| !newest.counts.is_incomplete)
            {
                let (stream, end) = (
                    key.to_stream(&collector.settings.options),
                    sequence.compute_numbers(newest).end,
                );
                let range = MessageRange::from_message(stream, end..end, newest.time.unix_ms, <_>::default());
                filter.last_ranges.add_range(&range);
            }
        }
        if let Some(handover) = handover {
            filter.add_inherited_ranges(handover);
        }
        filter
    }

    /// Takes the last ranges of the omitted senders from the sessions that another spool has saved.
    pub fn add_inherited_ranges(&mut self, handover: &Handover) {
        let omitted = (handover.iter_last_ranges()).filter(|range| self.scope.is_omitted(range.stream.exporter));
        omitted.for_each(|range| self.last_ranges.add_range(&range));
        let marks = (handover.iter_unread_marks()).filter(|mark| self.scope.is_omitted(mark.stream.exporter));
        self.unread_marks.extend(marks.map(|mark| (mark.stream, mark)));
        self.stated_digest = None;
    }

    /// Returns whether the link needs nothing of the messages from `address` but their last ranges. The link with the
    /// tap's name counts the filtered bytes of all senders.
    pub fn ignores_sender(&mut self, options: &LinkOptions, address: IpAddr) -> bool {
        options.extra_link_name().is_some()
            && self.scope.is_omitted(Some(address))
            && !self.may_feed_link(options, address)
            && self.cached_domains.is_empty()
    }

    /// Returns whether the link needs `run`. Notes a sender that relays the records of one of the link's routers, which
    /// state that router's address.
    #[inline]
    pub fn add_run(&mut self, options: &LinkOptions, run: &ExportedRun) -> bool {
        let Some(sender) = run.stream.exporter else {
            return true;
        };
        if let Some(stated) = run.stated_exporter.filter(|&stated| stated != sender.into())
            && self.scope.0.get(&sender) != Some(&SenderRole::Feeding)
            && self.may_feed_link(options, stated.into())
        {
            self.scope.set_role(sender, SenderRole::Feeding);
        }
        run.exporter.is_none() || !self.ignores_sender(options, sender)
    }

    /// Follows each message of `stream`. The ranges of `evidence` from `first_index` on are those of that message.
    pub fn filter_message(
        &mut self,
        options: &LinkOptions,
        stream: ExportStream,
        evidence: &mut CoverageEvidence,
        first_index: usize,
    ) {
        self.update_role(options, stream, evidence, first_index);
        if self.stated_digest != Some(options.get_digest()) {
            self.add_expected_ranges(options, evidence);
        }
    }

    /// States the last ranges of the omitted senders that `options` map to the link. Their next message can come after
    /// their sessions have expired, and another spool would then lack the start of that gap.
    #[cold]
    fn add_expected_ranges(&mut self, options: &LinkOptions, evidence: &mut CoverageEvidence) {
        self.stated_digest = Some(options.get_digest());
        let is_expected = |range: &&MessageRange| options.has_input() && options.has_interface(range.stream.exporter);
        (evidence.ranges).extend(self.last_ranges.0.values().filter(is_expected).cloned());
    }

    #[inline]
    fn update_role(
        &mut self,
        options: &LinkOptions,
        stream: ExportStream,
        evidence: &mut CoverageEvidence,
        first_index: usize,
    ) {
        let Some(address) = stream.exporter.filter(|_| options.has_input()) else {
            return;
        };
        let previous_role = self.scope.0.get(&address).copied();
        let range = evidence.ranges.get(first_index);
        let has_records = range.is_some_and(|range| range.record_time_ms.is_some());
        let role = if has_records || previous_role == Some(SenderRole::Feeding) {
            SenderRole::Feeding
        } else if !self.may_omit
            || self.may_feed_link(options, address)
            || self.cached_domains.contains(&stream.domain)
            // Another of its domains can be a declared one.
            || previous_role == Some(SenderRole::Listed) && !self.cached_domains.is_empty()
        {
            SenderRole::Listed
        } else {
            SenderRole::Omitted
        };
        let is_recorded = previous_role == Some(role) || self.scope.set_role(address, role);
        let unread_mark = range.and_then(|range| {
            let (mark, export_ms) = (self.unread_marks.remove(&stream)?, *range.export_time_ms.start());
            // The other link can have saved far more than the messages that this spool lacks, which precede this one.
            let lead_ms = mark.export_time_ms.end().checked_sub(export_ms)?;
            Some(StatedAssumption {
                export_time_ms: export_ms..=export_ms,
                record_time_ms: mark.record_time_ms.start.saturating_sub(lead_ms)..export_ms + 1,
                ..mark
            })
        });
        if role != SenderRole::Omitted || !is_recorded {
            evidence.assumptions.extend(unread_mark);
            if let Some(last) = self.last_ranges.0.remove(&stream) {
                evidence.ranges.insert(first_index, last);
            }
            return;
        }
        range.into_iter().for_each(|range| self.last_ranges.add_range(range));
        evidence.ranges.truncate(first_index);
        if previous_role == Some(SenderRole::Listed) {
            // A profile without addresses would otherwise take the end of its saved runs for a silence.
            evidence.closures.push(Closure::Retired {
                address: Some(address),
                domain: None,
            });
        }
    }

    /// Takes the last ranges of messages that the link was not given, because it ignored their senders.
    pub fn add_ignored_ranges(&mut self, ranges: &LastRanges) {
        let ignored = (ranges.0.values()).filter(|range| self.scope.is_omitted(range.stream.exporter));
        for range in ignored {
            self.last_ranges.add_range(range);
            self.stated_digest = None;
        }
    }

    /// Also updates `cached_domains`.
    fn may_feed_link(&mut self, options: &LinkOptions, address: IpAddr) -> bool {
        let (digest, exporters) = &self.cached_options;
        if *digest != options.get_digest()
            || !Arc::ptr_eq(exporters, &options.exporters)
            || self.cached_results.len() >= MAX_SENDER_COUNT
        {
            self.cached_options = (options.get_digest(), options.exporters.clone());
            self.cached_results.clear();
            self.cached_domains = (options.exporters.profiles.iter_periods(ALL_TIME_MS))
                .flat_map(|(_, profiles)| profiles.values())
                .filter(|profile| profile.addresses.is_empty())
                .flat_map(|profile| profile.domains.iter().copied())
                .collect();
        }
        *(self.cached_results.entry(address)).or_insert_with(|| may_feed_link(options, address))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_options(mappings: &[&str]) -> LinkOptions {
        let mappings = Vec::from_iter(mappings.iter().map(|mapping| mapping.parse().unwrap()));
        LinkOptions::new("a", &mappings).unwrap()
    }

    #[test]
    fn last_range_of_added_router_is_stated_before_its_next_message() {
        let mut filter = ScopeFilter::new(ExporterScope::default(), &Collector::default(), None, true);
        let mut list_senders = |options: &LinkOptions, host: u8| {
            let stream = ExportStream {
                exporter: Some([192, 0, 2, host].into()),
                version: 10,
                domain: 1,
            };
            let mut evidence = CoverageEvidence::default();
            (evidence.ranges).push(MessageRange::from_message(stream, 5..6, 1000, <_>::default()));
            filter.filter_message(options, stream, &mut evidence, 0);
            Vec::from_iter(
                evidence
                    .ranges
                    .iter()
                    .map(|range| range.stream.exporter.unwrap().to_string()),
            )
        };
        let [before, after] = [&["192.0.2.1/11"][..], &["192.0.2.1/11", "192.0.2.2/11"]].map(create_options);
        assert!(list_senders(&before, 2).is_empty() && list_senders(&before, 3).is_empty());
        assert_eq!(list_senders(&after, 1), ["192.0.2.1", "192.0.2.2"]);
        assert_eq!(list_senders(&after, 1), ["192.0.2.1"]);
    }
}
