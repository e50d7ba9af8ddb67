//! How far each exporter's messages are read, in terms that do not depend on one spool.

use super::forwarding::{FillableGaps, list_fillable_gaps};
use super::message_status::{MessageStatus, find_message_status, find_uncovered_times, report_unseen_time};
use super::pending_data::PendingSummary;
use super::running_totals::has_totals;
use super::session_progress::{
    CLOSED_SESSION_LIFETIME_MS, MAX_ARRIVAL_DIFFERENCE_MS, MAX_SESSION_COUNT, RECENT_MESSAGE_COUNT,
    SESSION_LIFETIME_MS, SenderKey, SessionProgress, compute_digest,
};
use super::session_state::encode_session_state;
use super::text_gaps::TextGaps;
use super::text_stream::TEXT_STREAM_KEY;
use crate::collector::SessionSelection;
use crate::message::{EXPORT_TIME_RESOLUTION_MS, ExportMessage, is_other_protocol};
use crate::output::report_mark;
use crate::profile::ExporterProfile;
use crate::removed_marks::LiveSequences;
use crate::sequence::SequenceTracker;
use crate::{ClockStep, Collector, Defect, DefectKind, Exporter, MessageRun, Output};
use serde::{Deserialize, Serialize};
use splitpath_record::{Closure, SourceQuality, UntilV4};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

/// The limits on the states of all sessions, after and before compression. One has about 300 bytes, and those of one
/// router's domains are nearly equal.
const MAX_COMPRESSED_STATE_BYTES: usize = 32 << 10;
const MAX_STATE_BYTES: usize = 512 << 10;
/// The least time for which a new process waits for an exporter's sequence numbers to prove that nothing was lost.
const MIN_PROOF_TIMEOUT_MS: u64 = 10_000;
/// `list_interruptions` must still find a session after the read that has reported its gap. One read covers less time.
const INTERRUPTION_LIFETIME_MS: u64 = 3 * SESSION_LIFETIME_MS;

/// The part of a live tap's position that a process with another spool can use.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ExportProgress {
    pub(super) sessions: BTreeMap<SenderKey, SessionProgress>,
    /// All input that arrived before this time is read.
    pub(super) drained_ms: u64,
    /// The event times of the data that is read but waits for its template or options.
    pending_times_ms: Option<Range<u64>>,
    /// Only 0.4.0 adds any: those that have expired without a successor. See `list_last_messages`.
    #[serde(with = "splitpath_record::since_v4")]
    pub(super) expired_sessions: Vec<(SenderKey, SessionProgress)>,
    /// Running totals were counted up to this export time, or up to this end if they came as text.
    #[serde(with = "splitpath_record::since_v4")]
    pub(super) totals_until_ms: u64,
    /// Present while the run's text has running totals: 0, or the time up to which it lacks the earlier ones.
    #[serde(with = "splitpath_record::since_v4")]
    pub(super) unknown_totals_until_ms: Option<u64>,
    /// The spool that wrote this has taken over as a standby, so it gets its own copy of TCP input too.
    #[serde(with = "splitpath_record::since_v4")]
    pub(super) is_from_standby: bool,
    #[serde(with = "splitpath_record::since_v4")]
    pub(super) text_gaps: TextGaps,
    #[serde(with = "splitpath_record::since_v4")]
    pub(super) fillable_gaps: FillableGaps,
    #[serde(with = "splitpath_record::since_v4")]
    live_sequences: UntilV4<LiveSequences>,
}

impl ExportProgress {
    /// Decodes with `collector`, and records, a message that no earlier batch covers.
    pub fn decode_message(
        &mut self,
        collector: &mut Collector,
        (exporter, bytes, received_ms): (Exporter, &[u8], u64),
        output: &mut dyn Output,
    ) {
        // From an exporter's own port, it may be a damaged message.
        if is_other_protocol(bytes) && self.sessions.keys().all(|key| key.exporter != exporter) {
            return output.report_defect(&Defect::from_other_protocol(bytes));
        }
        if exporter != Exporter::Local {
            collector.interim_table.recent_increases = None;
        }
        if let Some(selection) = collector.decode_in_session(exporter, bytes, received_ms, output) {
            self.add_decoded_message(collector, selection, (exporter, bytes, received_ms), output);
        }
    }

    /// Like `decode_message`, for messages that `Collector::append_to_runs` has accepted.
    pub fn decode_run(&mut self, collector: &mut Collector, mut run: MessageRun, output: &mut dyn Output) {
        collector.interim_table.recent_increases = None;
        let selection = collector.decode_run(&mut run, output);
        // The messages between these leave nothing in the progress.
        let recent_start = run.messages.len().saturating_sub(RECENT_MESSAGE_COUNT).max(1);
        for message in run.messages[..1].iter().chain(&run.messages[recent_start..]) {
            self.add_decoded_message(
                collector,
                selection,
                (run.exporter, message.bytes, run.received_ms),
                output,
            );
        }
    }

    /// Records a message that `collector` has decoded in the session of `selection`.
    fn add_decoded_message(
        &mut self,
        collector: &mut Collector,
        selection: SessionSelection,
        (exporter, bytes, received_ms): (Exporter, &[u8], u64),
        output: &mut dyn Output,
    ) {
        let Ok(message) = ExportMessage::parse(bytes) else {
            return;
        };
        let key = SenderKey {
            relay_index: selection.relay_index,
            ..SenderKey::new(exporter, &message)
        };
        if exporter == Exporter::Local
            && let Some(time_ms) = collector.interim_table.overtaken_ms.take()
            && (collector.sessions.entries.get(&selection.key))
                .is_some_and(|entry| entry.session.profile.has_repeated_starts)
        {
            let cause = "piped records precede counted ones of their flows, so they may count twice";
            report_mark(SourceQuality::new_mark(), cause, time_ms, output);
        }
        // The entry follows its session to a new port or connection.
        if let Some(exporter) = selection.previous_transport.filter(|previous| *previous != exporter)
            && let Entry::Occupied(entry) = self.sessions.entry(SenderKey { exporter, ..key })
            && !entry.get().is_inherited
        {
            let session = entry.remove();
            self.sessions.insert(key, session);
        }
        if selection.is_new || !self.sessions.contains_key(&key) {
            // The ranges of the new session show what the others lack, so the watermark need not wait for those.
            (self.sessions.iter_mut())
                .filter(|(other, session)| other.has_same_origin(&key) && session.has_counting_numbers(other))
                .for_each(|(_, session)| session.unproven_until_ms = None);
        }
        if selection.has_new_rates {
            self.mark_unscaled_predecessors((selection.key, key), &message, collector, output);
        }
        self.report_unscaled_predecessors(&key, message.time.unix_ms, output);
        if self.sessions.len() >= MAX_SESSION_COUNT
            && !self.sessions.contains_key(&key)
            && let Some((&oldest_key, _)) = self.sessions.iter().min_by_key(|(_, session)| session.received_ms)
        {
            self.sessions.remove(&oldest_key);
        }
        let session = self.sessions.entry(key).or_default();
        // A reordered IPFIX message without records has the number of the first one with records.
        if session.constant_sequence == Some(message.sequence)
            && (selection.has_records || selection.is_new)
            && (message.has_data() || message.time.unix_ms > session.get_newest_export_ms())
            && session.unproven_until_ms.is_some()
        {
            session.report_listening_gap(&key, received_ms, output);
        }
        session.retract_unscaled_mark(message.time.unix_ms, output);
        session.add_message(&message, compute_digest(bytes), received_ms);
    }

    /// Judges a message of another copy of the export, whose earlier messages `collector` has decoded.
    pub fn find_message_status(&self, collector: &Collector, message: (Exporter, &[u8], u64)) -> MessageStatus {
        find_message_status(self.sessions.iter(), self.drained_ms, collector, message)
    }

    /// Reports the time before an unseen message of which neither copy has messages. `collector` has decoded it.
    pub fn report_uncovered_time(
        &self,
        collector: &Collector,
        exporter: Exporter,
        bytes: &[u8],
        output: &mut dyn Output,
    ) {
        if let time_ms @ Some(_) = find_uncovered_times(self.sessions.iter(), collector, exporter, bytes) {
            report_unseen_time(exporter, time_ms, output);
        }
    }

    /// Records that `exporter` has closed its connection. Must precede `Collector::close_exporter`.
    pub fn close_exporter(&mut self, exporter: Exporter, collector: &Collector) {
        self.update_sequences(collector);
        for (_, session) in self.sessions.iter_mut().filter(|(key, _)| key.exporter == exporter) {
            session.is_closed = true;
        }
    }

    /// Like `close_exporter`, for a connection that has failed after `drained_ms`.
    pub fn interrupt_exporter(&mut self, exporter: Exporter, drained_ms: u64, collector: &Collector) {
        self.update_sequences(collector);
        for key in Vec::from_iter(self.sessions.keys().copied().filter(|key| key.exporter == exporter)) {
            match self.sessions.get_mut(&key) {
                Some(session) if key == TEXT_STREAM_KEY => session.is_truncated = true,
                _ => self.require_proof(&key, drained_ms),
            }
        }
    }

    /// Records that the collector decodes messages which this link does not get.
    pub fn mark_sessions_omitted(&mut self) {
        self.sessions.values_mut().for_each(|session| session.is_omitted = true);
    }

    /// Moves an inherited entry to the key under which this process receives its messages. Another inherited entry
    /// with that key gets `inherited_key`.
    pub(super) fn rename_session(&mut self, inherited_key: &SenderKey, key: SenderKey) {
        match self.sessions.get_mut(inherited_key) {
            Some(session) if session.is_inherited => {
                let session = std::mem::take(session);
                self.sessions.remove(inherited_key);
                let displaced = self.sessions.insert(key, session).filter(|other| other.is_inherited);
                self.sessions.extend(displaced.map(|other| (*inherited_key, other)));
            }
            // Older input of this spool has replaced the entry. The messages since then are saved, not missed.
            Some(session) => session.interrupted_until_ms = None,
            None => {}
        }
    }

    /// Copies the sequence numbers and the state of each session from `collector`, which has decoded the added messages.
    pub fn update_sequences(&mut self, collector: &Collector) {
        self.pending_times_ms = (collector.sessions.entries.values())
            .filter_map(|entry| entry.session.estimate_pending_times())
            .reduce(|left, right| left.start.min(right.start)..left.end.max(right.end));
        // The collector has ended the waits of the sessions that it no longer has.
        self.sessions
            .values_mut()
            .for_each(|session| session.pending_summary = None);
        for (key, entry) in &collector.sessions.entries {
            let process = &collector.sessions.processes[&key.process_id];
            let progress = SenderKey::from_entry(key, entry)
                .and_then(|key| self.sessions.get_mut(&key))
                .filter(|progress| progress.follows_collector());
            let (Some(progress), session) = (progress, &entry.session) else {
                continue;
            };
            progress.copy_sequence(session);
            progress.pending_since_ms = session.get_oldest_pending_ms().filter(|_| session.pending_bytes > 0);
            progress.state = encode_session_state(session, process);
            progress.pending_summary = PendingSummary::from_session(session);
            if collector.interim_table.has_totals() {
                if has_totals(collector, *key) {
                    self.totals_until_ms = self.totals_until_ms.max(progress.get_newest_export_ms());
                }
                // A later total includes the bytes of the missed messages.
                progress
                    .resumptions
                    .iter_mut()
                    .for_each(|resumption| resumption.first_missed = None);
            }
        }
        self.fillable_gaps = list_fillable_gaps(collector, self.drained_ms);
        self.limit_state_bytes();
    }

    /// Returns whether a standby may forward messages.
    pub fn has_fillable_gaps(&self) -> bool {
        !self.fillable_gaps.is_empty()
    }

    /// Drops the states that exceed the limits. The inherited ones have priority, because no collector has them.
    fn limit_state_bytes(&mut self) {
        let mut sessions = Vec::from_iter(self.sessions.values_mut());
        sessions.sort_by_key(|session| !session.is_inherited);
        let mut max_bytes = MAX_STATE_BYTES;
        loop {
            let mut states = Vec::new();
            for session in &mut sessions {
                if states.len() + session.state.len() > max_bytes {
                    session.state.clear();
                }
                states.extend_from_slice(&session.state);
            }
            if states.len() <= MAX_COMPRESSED_STATE_BYTES
                || lz4_flex::block::compress(&states).len() <= MAX_COMPRESSED_STATE_BYTES
            {
                return;
            }
            max_bytes = (states.len() / 4 * 3).max(MAX_COMPRESSED_STATE_BYTES);
        }
    }

    /// Records that a process began to listen at `started_ms`.
    pub fn add_start(&mut self, started_ms: u64) {
        self.unknown_totals_until_ms = None;
        self.text_gaps.begin_run();
        self.require_proof(&TEXT_STREAM_KEY, started_ms);
        let interrupted = self
            .sessions
            .iter()
            .filter(|(_, session)| !session.is_inherited || started_ms > self.drained_ms);
        for key in Vec::from_iter(interrupted.map(|(key, _)| *key)) {
            self.require_proof(&key, started_ms);
            // The collector reports an interrupted IPFIX stream.
            if key != TEXT_STREAM_KEY
                && !matches!(key.exporter, Exporter::Udp(_))
                && let Some(session) = self.sessions.get_mut(&key).filter(|session| !session.is_inherited)
            {
                session.has_listening_gap |= session.unproven_until_ms.take().is_some();
            }
        }
    }

    /// Returns a closure for each session that has had no message since a time in which no tap listened. Unless `is_final`,
    /// it omits those for which the watermark still waits.
    pub fn list_interruptions(&self, is_final: bool) -> Vec<Closure> {
        let interrupted = self.sessions.iter().filter(|(key, session)| {
            session.has_listening_gap || is_final && session.unproven_until_ms.is_some() && **key != TEXT_STREAM_KEY
        });
        Vec::from_iter(interrupted.map(|(key, session)| Closure::Interrupted {
            address: key.exporter.get_address(),
            domain: key.domain,
            export_ms: session.get_newest_export_ms(),
        }))
    }

    /// Records that all input before `drained_ms` is read, and reports the listening gaps that `watermark_ms` has
    /// reached. Returns the watermark, held back while such a gap may still be disproved.
    pub fn advance_to(&mut self, drained_ms: u64, mut watermark_ms: u64, output: &mut dyn Output) -> u64 {
        self.drained_ms = self.drained_ms.max(drained_ms);
        for (key, session) in &mut self.sessions {
            let Some(until_ms) = session.unproven_until_ms else {
                continue;
            };
            let gap_start_ms = session.estimate_event_times(session.received_ms..until_ms).start;
            if watermark_ms > gap_start_ms && drained_ms >= until_ms + MIN_PROOF_TIMEOUT_MS {
                session.unproven_until_ms = None;
                session.report_listening_gap(key, until_ms, output);
            } else {
                watermark_ms = watermark_ms.min(gap_start_ms);
            }
        }
        self.expire_sessions(drained_ms);
        watermark_ms
    }

    /// Removes the sessions whose lifetime has ended at `drained_ms`.
    fn expire_sessions(&mut self, drained_ms: u64) {
        self.expired_sessions.clear();
        self.sessions.retain(|_, session| {
            let lifetime_ms = if session.is_closed {
                CLOSED_SESSION_LIFETIME_MS
            } else {
                SESSION_LIFETIME_MS
            };
            let interrupted_ms = session.interrupted_until_ms.filter(|_| session.has_listening_gap);
            session.unproven_until_ms.is_some()
                || drained_ms < session.received_ms + lifetime_ms
                || interrupted_ms.is_some_and(|time_ms| drained_ms < time_ms + INTERRUPTION_LIFETIME_MS)
        });
    }

    /// Reports the listening gaps that are still not disproved when the input ends.
    pub fn report_listening_gaps(&mut self, output: &mut dyn Output) {
        for (key, session) in &mut self.sessions {
            if let Some(until_ms) = session.unproven_until_ms.take() {
                session.report_listening_gap(key, until_ms, output);
            }
        }
    }

    /// Declares that another spool's collector continues. The data that waited in the previous one is reported as lost.
    pub(super) fn inherit_sessions(&mut self, output: &mut dyn Output) {
        for (SenderKey { exporter, .. }, session) in &mut self.sessions {
            session.is_inherited = true;
            // This spool saves what it has of the missed messages, so no third one may.
            session.resumptions.clear();
            if let Some(loss) = session.get_pending_loss() {
                let cause = format!("data of {exporter} was waiting for its template or options in the previous tap");
                report_mark(loss.quality, &cause, loss.time_ms, output);
            }
            (session.pending_since_ms, session.pending_summary) = (None, None);
        }
    }

    pub(super) fn require_proof(&mut self, key: &SenderKey, until_ms: u64) {
        let has_successor = self.has_successor(key);
        if let Some(session) = self
            .sessions
            .get_mut(key)
            .filter(|session| !session.is_closed && !has_successor)
        {
            session.unproven_until_ms = session.unproven_until_ms.max(Some(until_ms));
            session.interrupted_until_ms = session.unproven_until_ms;
        }
    }

    /// Records that this process has received one of the latest saved messages of `key`.
    pub(super) fn record_proof(&mut self, key: &SenderKey) {
        self.sessions
            .entry(*key)
            .and_modify(|session| session.unproven_until_ms = None);
    }

    /// Returns whether the exporter has left the session `key` for one on another source port.
    pub(super) fn has_successor(&self, key: &SenderKey) -> bool {
        self.sessions.get(key).is_some_and(|session| {
            (self.sessions.iter())
                .any(|(other_key, other)| other_key.has_same_origin(key) && session.is_replaced_by(other))
        })
    }

    /// Returns whether `report_open_losses` would report anything.
    pub fn has_open_losses(&self) -> bool {
        self.pending_times_ms.is_some()
            || (self.sessions.values()).any(|session| {
                session
                    .unproven_until_ms
                    .or(session.sequence.get_oldest_gap_ms())
                    .is_some()
            })
    }

    /// Reports all that a live tap still waits for, because another kind of source moves the watermark.
    pub fn report_open_losses(&mut self, output: &mut dyn Output) {
        self.report_listening_gaps(output);
        self.report_sequence_gaps(|_| true, output);
        if let time_ms @ Some(_) = self.pending_times_ms.take() {
            output.report_defect(&Defect {
                kind: DefectKind::UndecodableSet,
                cause: "the tap's spool has data that waits for a template or options",
                content: &[],
                time_ms,
            });
        }
    }

    /// Reports the open sequence gaps of the selected sessions.
    pub(super) fn report_sequence_gaps(&mut self, is_selected: fn(&SessionProgress) -> bool, output: &mut dyn Output) {
        for session in self.sessions.values_mut().filter(|session| is_selected(session)) {
            while let Some(gap) = session.sequence.take_overdue_gap(u64::MAX, 0) {
                let newest_ms = session.sequence.get_newest().map_or(0, |newest| newest.time.unix_ms);
                let since_ms = session
                    .received_ms
                    .saturating_sub(newest_ms.saturating_sub(gap.bounds[0].time.unix_ms));
                session.report_loss(gap.quality, &gap.cause, since_ms..session.received_ms, output);
            }
        }
    }

    /// Returns a copy with the sessions and gaps of the senders whose address `is_selected`.
    pub(super) fn select_senders(&self, is_selected: impl Fn(Option<std::net::IpAddr>) -> bool) -> Self {
        let sessions = (self.sessions.iter()).filter(|(key, _)| is_selected(key.exporter.get_address()));
        let gaps = (self.fillable_gaps.iter()).filter(|(_, gap)| is_selected(gap.exporter.get_address()));
        Self {
            sessions: sessions.map(|(key, session)| (*key, session.clone())).collect(),
            fillable_gaps: gaps.map(|(digest, gap)| (*digest, *gap)).collect(),
            pending_times_ms: self.pending_times_ms.clone(),
            expired_sessions: self.expired_sessions.clone(),
            text_gaps: self.text_gaps.clone(),
            live_sequences: <_>::default(),
            ..*self
        }
    }

    /// Makes this the progress of a second link too. Returns false, without a change, if `other` is at other messages.
    ///
    /// Two links can have begun or taken over at different messages. A range is then no longer listed as missed,
    /// because one of them may have saved a part of it.
    pub(super) fn merge_with(&mut self, other: &Self) -> bool {
        let encode_without_history = |mut progress: Self| {
            progress.expired_sessions.clear();
            progress.text_gaps.remove_earlier_runs();
            (progress.totals_until_ms, progress.is_from_standby) = (0, false);
            for session in progress.sessions.values_mut() {
                session.first_export_ms = 0;
                session.interrupted_until_ms = None;
                session.resumptions.clear();
            }
            postcard::to_vec(&progress).ok()
        };
        if encode_without_history(self.clone()) != encode_without_history(other.clone()) {
            return false;
        }
        self.totals_until_ms = self.totals_until_ms.max(other.totals_until_ms);
        self.is_from_standby |= other.is_from_standby;
        for (session, other) in self.sessions.values_mut().zip(other.sessions.values()) {
            session.first_export_ms = session.first_export_ms.min(other.first_export_ms);
            for resumption in session
                .resumptions
                .iter_mut()
                .filter(|own| !other.resumptions.contains(own))
            {
                resumption.first_missed = None;
            }
        }
        true
    }

    /// Returns whether the process that wrote this had not yet continued every session of its predecessor.
    pub fn has_inherited_sessions(&self) -> bool {
        self.sessions.values().any(|session| session.is_inherited)
    }

    /// Returns the event times that the records of a later message can have, or `None` if it has none.
    pub fn estimate_message_times(&self, exporter: Exporter, bytes: &[u8]) -> Option<Range<u64>> {
        let message = ExportMessage::parse(bytes).ok().filter(ExportMessage::has_data)?;
        let (key, export_ms) = (SenderKey::new(exporter, &message), message.time.unix_ms);
        let mut sessions = self
            .sessions
            .iter()
            .filter(|(other, session)| other.has_same_origin(&key) && session.event_times_ms.is_some());
        match sessions.next() {
            Some((_, session)) => {
                let shift_time = |time_ms: u64| (time_ms + export_ms).saturating_sub(session.get_newest_export_ms());
                (session.event_times_ms.as_ref()).map(|time_ms| shift_time(time_ms.start)..shift_time(time_ms.end))
            }
            None => ExporterProfile::default().estimate_event_times(export_ms..export_ms),
        }
    }

    /// Returns the latest export time of any session.
    pub fn get_newest_export_ms(&self) -> u64 {
        self.sessions
            .values()
            .map(SessionProgress::get_newest_export_ms)
            .max()
            .unwrap_or(0)
    }

    /// Returns a time by which all counted running totals have begun, on the exporters' clocks if the position has their
    /// times. `now_ms` is the tap's time.
    pub fn get_counted_until_ms(&self, now_ms: u64) -> u64 {
        match self.totals_until_ms {
            0 => now_ms,
            until_ms => now_ms.min(until_ms + EXPORT_TIME_RESOLUTION_MS - 1),
        }
    }

    /// Makes `collector` forget the flows that have begun by `time_ms`. Their next running totals only set the bases.
    pub fn reset_flows(&self, collector: &mut Collector, time_ms: u64, output: &mut dyn Output) {
        collector.mark_history_incomplete(time_ms, output);
        if self.totals_until_ms > 0 {
            let table = &mut collector.interim_table;
            table.counted_elsewhere_until_ms = table.counted_elsewhere_until_ms.max(time_ms);
        }
    }

    /// Returns whether the messages that `collector` has decoded end with the latest one of each session.
    pub fn matches_collector(&self, collector: &Collector) -> bool {
        let identify_newest = |sequence: &SequenceTracker| {
            (sequence.get_newest()).map(|newest| (newest.sequence, newest.time.unix_ms, newest.counts.flow_count))
        };
        let has_session = |(key, saved): (&SenderKey, &SessionProgress)| {
            collector.sessions.entries.iter().any(|(own_key, entry)| {
                (own_key.version, own_key.domain, own_key.address)
                    == (key.version, key.domain, key.exporter.get_address())
                    && identify_newest(&entry.session.sequence) == identify_newest(&saved.sequence)
                    && entry.session.profile.last_received_ms == saved.received_ms
            })
        };
        self.get_newest_export_ms() >= self.totals_until_ms.max(1) && self.sessions.iter().all(has_session)
    }

    pub fn apply_clock_step(&mut self, step: ClockStep) {
        step.shift_time(&mut self.drained_ms);
        for session in self.sessions.values_mut() {
            // The messages of an inherited session have arrived by the clock of another host.
            if !session.is_inherited {
                let times_ms = session.sequence.iter_gap_times().chain(&mut session.pending_since_ms);
                (times_ms.chain([&mut session.received_ms])).for_each(|time_ms| step.shift_time(time_ms));
            }
            let times_ms = [&mut session.unproven_until_ms, &mut session.interrupted_until_ms];
            times_ms
                .into_iter()
                .flatten()
                .for_each(|time_ms| step.shift_time(time_ms));
        }
    }

    /// Lowers the arrival times that a clock which was ahead has put after `drained_ms`.
    pub fn limit_arrival_times(&mut self, drained_ms: u64) {
        // It is 0 until a new connection has been found empty.
        if drained_ms > 0 && self.drained_ms > drained_ms + MAX_ARRIVAL_DIFFERENCE_MS {
            self.drained_ms = drained_ms;
            for session in self.sessions.values_mut() {
                session.received_ms = session.received_ms.min(drained_ms);
                session.unproven_until_ms = session.unproven_until_ms.min(Some(drained_ms));
                session.interrupted_until_ms = session.interrupted_until_ms.min(Some(drained_ms));
            }
        }
    }

    /// Returns the time from the arrival of the latest message to the end of the read input, or to `until_ms`.
    pub fn measure_silence_ms(&self, until_ms: u64) -> u64 {
        let received_ms = self.sessions.values().map(|session| session.received_ms).max();
        (self.drained_ms.min(until_ms)).saturating_sub(received_ms.unwrap_or(0))
    }

    /// Returns each exporter with the arrival time of its latest message.
    pub fn iter_exporters(&self) -> impl Iterator<Item = (Exporter, u64)> {
        self.sessions
            .iter()
            .map(|(key, session)| (key.exporter, session.received_ms))
    }
}
