//! Compares the sequence numbers of a link's live IPFIX input with those of its files.
//!
//! The position has the former, and the ledger the latter. Whichever input comes second marks a gap between them. Only
//! files retract such a mark, so each is retracted once.

use super::progress::ExportProgress;
use super::running_totals::has_totals;
use super::session_progress::{SenderKey, SessionProgress};
use crate::live_gaps::LiveGap;
use crate::message::{ExportTime, IPFIX_VERSION};
use crate::reported_gaps::ReportedGap;
use crate::sequence::MessageSummary;
use crate::session_table::SessionKey;
use crate::{ClockStep, Collector};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{DAY_MS, HOUR_MS};
use splitpath_record::{DatedQuality, SequenceSet};
use std::collections::BTreeMap;
use std::net::IpAddr;

/// These bound the size of a position. Older gaps keep their marks.
const MAX_GAP_COUNT: usize = 32;
const MAX_GAP_AGE_MS: u64 = 3 * DAY_MS;
const MAX_END_COUNT: usize = 64;
/// Two messages that are further apart need not belong to one sequence.
pub(crate) const MAX_TRANSITION_MS: u64 = DAY_MS;

/// What a live tap's position tells the decoder of files.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct LiveSequences {
    /// By domain and sender, the last message before a stream was closed or the tap stopped.
    ends: BTreeMap<(u32, Option<IpAddr>), MessageSummary>,
    /// The first message of each domain, with its sender. A second sender of the domain removes the message.
    starts: BTreeMap<u32, (Option<IpAddr>, Option<MessageSummary>)>,
    /// Those that the live tap no longer retracts, the latest first.
    gaps: Vec<LiveGap>,
}

impl LiveSequences {
    pub fn apply_clock_step(&mut self, step: ClockStep) {
        (self.gaps.iter_mut()).for_each(|listed| step.shift_time(&mut listed.gap.reported_ms));
    }

    /// Keeps only the gaps that the link of `other` has marked too.
    pub fn merge_with(&mut self, other: &Self) {
        self.gaps
            .retain(|gap| other.gaps.iter().any(|other| other.get_id() == gap.get_id()));
    }
}

impl ExportProgress {
    /// Records that the session `key` of `collector` has had its first message.
    #[cold]
    pub(super) fn record_start(&mut self, collector: &Collector, key: SessionKey) {
        let is_first =
            self.iter_domain_sessions(key.domain).next().is_none() && self.find_latest_export_ms(key.domain) == 0;
        let starts = &mut self.live_sequences.starts;
        let newest = (collector.sessions.entries.get(&key)).and_then(|entry| entry.session.sequence.get_newest());
        // No record precedes the number 0.
        let message = newest.filter(|message| message.sequence > 0);
        if key.version == IPFIX_VERSION
            && (message.is_some() && starts.len() < MAX_END_COUNT || starts.contains_key(&key.domain))
        {
            let (address, first) = starts
                .entry(key.domain)
                .or_insert((key.address, message.filter(|_| is_first)));
            first.take_if(|_| *address != key.address);
        }
    }

    /// Records that the selected sessions, whose sequences are up to date, have ended.
    pub(super) fn record_ends(&mut self, is_selected: impl Fn(&SenderKey) -> bool) {
        let ends = &mut self.live_sequences.ends;
        for (key, session) in (self.sessions.iter()).filter(|(key, _)| key.version == IPFIX_VERSION && is_selected(key))
        {
            if let Some(newest) = session.sequence.get_newest() {
                let end = ends.entry((key.domain, key.exporter.get_address())).or_insert(newest);
                *end = std::cmp::max_by_key(*end, newest, |message| message.time.unix_ms);
            }
        }
        while ends.len() > MAX_END_COUNT {
            ends.pop_last();
        }
    }

    /// Records that the tap has stopped, and that no standby continues. `has_marks` says that the link has got the latest gaps.
    pub fn end_sequences(&mut self, collector: &mut Collector, has_marks: bool) {
        if !has_marks {
            collector.finalize_gaps();
        }
        self.move_final_gaps(collector, u64::MAX);
        self.update_sequences(collector);
        self.record_ends(|_| true);
    }

    /// Takes from `collector` the gaps for which no late datagram is expected at `now_ms`.
    pub fn move_final_gaps(&mut self, collector: &mut Collector, now_ms: u64) {
        let listed = &mut self.live_sequences.gaps;
        for key in (collector.sessions).list_keys(|entry| entry.session.reported_gaps.has_old_gap(now_ms)) {
            let is_fillable = key.version == IPFIX_VERSION && !has_totals(collector, key);
            let session = &mut collector.sessions.entries[&key].session;
            while let Some(gap) = session.reported_gaps.take_old_gap(now_ms) {
                if is_fillable && !session.profile.has_repeated_starts {
                    listed.insert(
                        0,
                        LiveGap {
                            domain: key.domain,
                            gap,
                            follows_file: false,
                        },
                    );
                    listed.truncate(MAX_GAP_COUNT);
                }
            }
        }
        listed.retain(|listed| self.drained_ms < listed.gap.reported_ms + MAX_GAP_AGE_MS);
    }

    fn iter_domain_sessions(&self, domain: u32) -> impl Iterator<Item = &SessionProgress> {
        let expired = self.expired_sessions.iter().map(|(key, session)| (key, session));
        (self.sessions.iter().chain(expired))
            .filter(move |(key, _)| (key.version, key.domain) == (IPFIX_VERSION, domain))
            .map(|(_, session)| session)
    }

    /// Returns 0 if the live input has not had `domain`.
    fn find_latest_export_ms(&self, domain: u32) -> u64 {
        let ends = self.live_sequences.ends.iter().filter(|(key, _)| key.0 == domain);
        let times_ms = self
            .iter_domain_sessions(domain)
            .map(SessionProgress::get_newest_export_ms);
        times_ms.chain(ends.map(|(_, end)| end.time.unix_ms)).max().unwrap_or(0)
    }
}

/// The last message of each domain of a link's files.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FileEnds(BTreeMap<u32, MessageSummary>);

/// The part of a tap's position that both kinds of input write.
#[derive(Default, Serialize, Deserialize)]
pub struct InputTransitions {
    /// Those that no live input has followed yet.
    file_ends: FileEnds,
    /// The gaps after such ends, the latest first.
    gaps: Vec<LiveGap>,
}

impl InputTransitions {
    pub fn has_file_ends(&self) -> bool {
        !self.file_ends.0.is_empty()
    }

    pub fn set_file_ends(&mut self, mut ends: FileEnds, live: &ExportProgress) {
        (ends.0).retain(|&domain, end| live.find_latest_export_ms(domain) < end.time.unix_ms);
        self.file_ends = ends;
    }

    /// Returns the marks of the gaps between the files and the sessions that have begun in `live`.
    pub fn mark_gaps(&mut self, live: &ExportProgress) -> Vec<DatedQuality> {
        let mut marks = Vec::new();
        let has_begun = |domain: u32| {
            live.iter_domain_sessions(domain).any(|session| !session.is_closed)
                || live.find_latest_export_ms(domain) >= self.file_ends.0[&domain].time.unix_ms
        };
        for domain in Vec::from_iter(self.file_ends.0.keys().copied().filter(|&domain| has_begun(domain))) {
            let end = self.file_ends.0.remove(&domain).expect("the domain is listed");
            // A session from before the files reports its own gap, and two routers cannot be told apart.
            if let [session] = Vec::from_iter(live.iter_domain_sessions(domain))[..]
                && let Some(gap) = find_initial_gap(end, session)
            {
                marks.push(gap.to_mark());
                self.gaps.insert(
                    0,
                    LiveGap {
                        domain,
                        gap,
                        follows_file: true,
                    },
                );
            }
        }
        self.gaps.truncate(MAX_END_COUNT);
        marks
    }
}

/// Returns the gap between `end` and the first message of `session`.
fn find_initial_gap(end: MessageSummary, session: &SessionProgress) -> Option<ReportedGap> {
    let (sequence, number) = (&session.sequence, session.resumptions.first()?.first_read);
    // The position lacks the record counts of that message, so it gets those of the newest one.
    let first = MessageSummary {
        sequence: number.sequence,
        time: ExportTime {
            unix_ms: number.export_ms,
            uptime_ms: None,
        },
        ..sequence.get_newest()?
    };
    let is_gap = number.export_ms == session.first_export_ms
        && end.precedes(first)
        && number.export_ms <= end.time.unix_ms + MAX_TRANSITION_MS
        && !sequence.counts_own_records()
        && !sequence.is_consecutive(end, first);
    let event_times_ms = session.event_times_ms.clone().filter(|_| is_gap)?;
    let shift_time =
        |time_ms: u64, export_ms: u64| (time_ms + export_ms).saturating_sub(session.get_newest_export_ms());
    let loss = DatedQuality {
        time_ms: shift_time(event_times_ms.start, end.time.unix_ms)..shift_time(event_times_ms.end, number.export_ms),
        quality: sequence.describe_gap(end, first).quality,
    };
    Some(ReportedGap::new([end, first], loss, session.received_ms))
}

impl Collector {
    pub fn list_file_ends(&self) -> Option<FileEnds> {
        let ends = BTreeMap::from_iter(self.file_gaps.iter_last_messages().take(MAX_END_COUNT));
        (!ends.is_empty()).then_some(FileEnds(ends))
    }

    /// Gives this collector of files the gaps and starts of the live input, and its ends unless it `is_running`. Its records
    /// begin at `live_from_ms`.
    pub fn follow_live_input(
        &mut self,
        live: &ExportProgress,
        transitions: &InputTransitions,
        withdrawn_ms: &SequenceSet,
        live_from_ms: u64,
        is_running: bool,
    ) {
        let LiveSequences { ends, starts, gaps } = &live.live_sequences;
        let is_only_end = |domain: u32, end: &MessageSummary| {
            ends.keys().filter(|key| key.0 == domain).count() == 1
                && live.find_latest_export_ms(domain) == end.time.unix_ms
        };
        let state = &mut self.file_gaps.live_gaps;
        state.ends = (ends.iter())
            .filter(|(key, end)| !is_running && is_only_end(key.0, end))
            .map(|(key, end)| (key.0, *end))
            .collect();
        state.starts = (starts.iter())
            .filter_map(|(&domain, &(_, first))| Some((domain, first?)))
            // An earlier release has not recorded the starts of its input.
            .filter(|(_, first)| first.time.unix_ms <= live_from_ms + HOUR_MS)
            .collect();
        state.set_gaps(gaps.iter().chain(&transitions.gaps), withdrawn_ms);
    }

    /// Keeps the marks of the gaps from `follow_live_input`, because a lost collector may have retracted them.
    pub fn finalize_live_gaps(&mut self) {
        self.file_gaps.live_gaps.finalize_gaps();
    }
}
