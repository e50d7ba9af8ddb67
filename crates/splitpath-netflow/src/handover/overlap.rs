//! Tells which messages of this spool another process has saved from its own copy of the export.
//!
//! The two copies can differ in source port, in order and in what they lack. The *anchor* of a session is the last
//! message of this spool that is among the other process's latest ones. Messages well before it are saved, and messages
//! well after the first new one are new, whatever their numbers say. In between, the saved sequence numbers decide.

use super::checkpoint::{DecoderCheckpoint, FlowAddresses};
use super::message_status::{MessageStatus, find_message_status, report_unseen_message};
use super::pending_data::DetachedSets;
use super::progress::ExportProgress;
use super::running_totals::{discard_flows, has_totals, mark_flows_unknown, mark_totals_unknown};
use super::session_progress::{
    MAX_ARRIVAL_DIFFERENCE_MS, MessageDigest, SESSION_LIFETIME_MS, SenderKey, SessionProgress, compute_digest,
};
use super::session_state::{adopt_newer_announcements, complete_session_state, has_newer_names, restore_session_state};
use crate::evidence::ApplicationNames;
use crate::message::ExportMessage;
use crate::output::report_mark;
use crate::sequence::{MessageSummary, SequenceTracker};
use crate::session_table::SessionKey;
use crate::{ClockStep, Collector, Defect, ExportedRun, Exporter, Output, RecordOutput};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::{
    Assumption, ExportStream, MessageRange, Record, SourceQuality, StatedAssumption, TemplateIds, with_schema_version,
};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;

/// A standby keeps what arrived this long before the active tap's saved time, which allows for the hosts' clocks.
const RETAINED_OVERLAP_MS: u64 = 20_000;
/// The schema version of the result of `Handover::take_omitted_sessions`, and its first byte.
const OMITTED_SESSIONS_VERSION: u8 = 6;

/// Drops what saved messages give, and remembers whether this copy of them was incomplete.
#[derive(Default)]
struct DiscardingOutput<'a> {
    records: Option<&'a mut dyn RecordOutput>,
    /// `records` only follows the message. Otherwise that is not, or not wholly, saved.
    is_saved: bool,
    has_gap: bool,
    /// See `InheritedSession::is_borrowed`.
    is_borrowed: bool,
    has_loss: bool,
}

impl RecordOutput for DiscardingOutput<'_> {
    fn emit_record(&mut self, record: &Record) {
        if let Some(output) = self.records.as_mut().filter(|_| !self.is_saved) {
            output.emit_record(record);
        }
    }

    fn emit_exported_run(&mut self, run: &ExportedRun) {
        match &mut self.records {
            Some(output) if self.is_saved => output.follow_saved_run(run),
            Some(output) => output.emit_exported_run(run),
            None => {}
        }
    }

    fn finish_message(&mut self, range: &MessageRange, is_complete: bool) {
        if let Some(output) = self.records.as_mut().filter(|_| !self.is_saved) {
            let mut range = range.clone();
            // Its defects and uncounted totals are not reported. A gap in the numbers marks only a link that needs it.
            if self.is_borrowed && (self.has_loss || range.record_time_ms.is_some()) {
                (range.sequence.end, range.record_time_ms) = (range.sequence.start, None);
            }
            output.finish_message(&range, is_complete);
        }
    }

    fn state_assumption(&mut self, stated: StatedAssumption) {
        if let Some(output) = self.records.as_mut().filter(|_| !self.is_saved) {
            output.state_assumption(stated);
        }
    }
}

impl Output for DiscardingOutput<'_> {
    fn report_defect(&mut self, defect: &Defect) {
        let quality = defect.to_quality();
        self.has_gap |= quality.sequence_gaps > 0;
        self.has_loss |= quality.rejected_records > 0
            || quality.undecodable_sets > 0
            || quality.sequence_gaps == 0 && quality.loss_marks > 0;
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Anchor {
    key: SenderKey,
    digest: MessageDigest,
    received_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum OverlapPhase {
    BeforeAnchor,
    AfterAnchor,
    /// The exporter has begun a new numbering since the anchor.
    Renumbered,
}

#[derive(Clone, Serialize, Deserialize)]
struct InheritedSession {
    key: SenderKey,
    saved: SessionProgress,
    anchor: Option<Anchor>,
    phase: OverlapPhase,
    /// The sender whose session has taken over the saved sequence numbers.
    successor: Option<SenderKey>,
    /// The arrival time of its first new message.
    continued_ms: u64,
    /// The new messages before the anchor, each with its sender and arrival time. The running totals of the saved messages
    /// up to the anchor can include theirs, so they are decoded after those.
    #[serde(with = "splitpath_record::since_v4")]
    deferred_messages: Vec<(Exporter, Bytes, u64)>,
    /// An index of `Handover::name_tables`.
    #[serde(with = "splitpath_record::since_v4")]
    name_index: Option<usize>,
    /// `saved` is from another link's position, which can be ahead. This link has saved no record of the sender, so it
    /// gets the records of the saved messages too.
    #[serde(with = "splitpath_record::since_v6")]
    is_borrowed: bool,
}

impl InheritedSession {
    /// Returns a rank that is lowest for the session that `message` from `key` most probably belongs to, or `None` if it
    /// cannot belong to this one. `previous_transport` has sent the previous message of its session in this spool.
    fn rank_message(
        &self,
        key: SenderKey,
        previous_transport: Option<Exporter>,
        message: &ExportMessage,
        received_ms: u64,
    ) -> Option<(u8, bool, u32)> {
        let sequence = &self.saved.sequence;
        let is_same_boot = sequence.may_share_boot(message);
        let offset = sequence.measure_offset(message);
        let precedes_anchor = |anchor: Anchor| {
            self.phase == OverlapPhase::BeforeAnchor
                && received_ms <= anchor.received_ms
                && anchor.key.has_same_origin(&key)
                && is_same_boot
                && message.time.unix_ms <= self.saved.get_newest_export_ms()
                && !sequence.is_ahead(message.sequence)
        };
        let sender_rank = match self.successor.or(self.anchor.map(|anchor| anchor.key)) {
            Some(known) if known.exporter == key.exporter || Some(known.exporter) == previous_transport => 0,
            Some(_) => self.anchor.is_some_and(precedes_anchor).then_some(2)?,
            None if self.key.exporter == key.exporter => 1,
            None => self.key.has_same_origin(&key).then_some(2)?,
        };
        // A relay sends several exporters' messages from one port.
        let sender_rank = if sequence.is_from_other_exporter(message) {
            3
        } else {
            sender_rank
        };
        Some((sender_rank, !is_same_boot, offset))
    }

    /// `is_restart` says that the message has an initial number that this copy has already had.
    fn is_saved(&mut self, message: &ExportMessage, digest: MessageDigest, received_ms: u64, is_restart: bool) -> bool {
        let sequence = &self.saved.sequence;
        let Some((settled, newest)) = sequence.get_settled().zip(sequence.get_newest()) else {
            return false;
        };
        let is_older = message.time.unix_ms < settled.time.unix_ms;
        let is_newer = message.time.unix_ms > newest.time.unix_ms;
        let has_saved_number = sequence.contains_number(message.sequence);
        let Some(anchor) = self.anchor else {
            return is_older || !is_newer && has_saved_number;
        };
        if (digest == anchor.digest || received_ms > anchor.received_ms) && self.phase == OverlapPhase::BeforeAnchor {
            self.phase = OverlapPhase::AfterAnchor;
        }
        match self.phase {
            _ if self.saved.recent_digests.contains(&digest) => true,
            OverlapPhase::BeforeAnchor if received_ms + MAX_ARRIVAL_DIFFERENCE_MS < anchor.received_ms => true,
            // A pause of this process can delay the saved messages after the anchor, but not beyond the new ones.
            _ if self.successor.is_some() && received_ms > self.continued_ms + MAX_ARRIVAL_DIFFERENCE_MS => false,
            // The digests still cover the whole session, whose first numbers can be ambiguous.
            _ if self.saved.recent_digests.contains(&MessageDigest::default()) => false,
            OverlapPhase::BeforeAnchor => is_older || has_saved_number,
            OverlapPhase::AfterAnchor if is_restart && self.successor.is_none() => {
                self.phase = OverlapPhase::Renumbered;
                false
            }
            OverlapPhase::AfterAnchor => !is_newer && has_saved_number && self.saved.constant_sequence.is_none(),
            OverlapPhase::Renumbered => false,
        }
    }
}

fn list_inherited_sessions(saved: &ExportProgress) -> Vec<InheritedSession> {
    let inherit_session = |(&key, saved): (_, &SessionProgress)| InheritedSession {
        key,
        saved: saved.clone(),
        anchor: None,
        phase: OverlapPhase::BeforeAnchor,
        successor: None,
        continued_ms: 0,
        deferred_messages: Vec::new(),
        name_index: None,
        is_borrowed: false,
    };
    saved.sessions.iter().map(inherit_session).collect()
}

/// Returns the sequence numbers on both sides of each open gap.
fn collect_open_gaps(mut sequence: SequenceTracker) -> BTreeSet<[u32; 2]> {
    std::iter::from_fn(|| sequence.take_overdue_gap(u64::MAX, 0))
        .map(|gap| gap.bounds.map(|message| message.sequence))
        .collect()
}

/// The arrival times, on this host's clock, of the messages that another process can have saved.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct HandoverBounds {
    /// No other process was listening before this time.
    pub shared_from_ms: u64,
    /// A later message is new, unless it is near an anchor.
    pub shared_until_ms: u64,
    /// Whether exporters send a copy to each process. Otherwise a connection's messages are all new.
    pub is_standby: bool,
}

/// The first pass over the unread messages of a spool, which finds the anchors.
pub struct AnchorSearch {
    handover: Handover,
    has_older_message: bool,
}

impl AnchorSearch {
    /// `saved` is the progress of the other process, which was fenced before `now_ms`.
    pub fn new(saved: &ExportProgress, bounds: HandoverBounds, now_ms: u64) -> Self {
        let handover = Handover {
            sessions: list_inherited_sessions(saved),
            bounds,
            drained_ms: saved.drained_ms,
            totals_until_ms: saved.totals_until_ms,
            is_after_standby: saved.is_from_standby,
            end_ms: now_ms + MAX_ARRIVAL_DIFFERENCE_MS,
            ..Handover::default()
        };
        Self {
            handover,
            has_older_message: false,
        }
    }

    /// Finds the anchors that precede the spool's messages, from the state that they left in `collector`.
    pub fn add_snapshot(&mut self, collector: &Collector) {
        for (&SessionKey { version, domain, .. }, entry) in &collector.sessions.entries {
            let Some((exporter, newest)) = entry.transport.zip(entry.session.sequence.get_newest()) else {
                continue;
            };
            let key = SenderKey {
                version,
                domain,
                exporter,
                relay_index: 0,
            };
            let received_ms = entry.session.profile.last_received_ms;
            let anchor = Anchor {
                key,
                digest: MessageDigest::default(),
                received_ms,
            };
            self.add_anchor(anchor, OverlapPhase::AfterAnchor, |saved| {
                let identify_message = |message: MessageSummary| (message.sequence, message.time.unix_ms);
                saved.sequence.get_newest().map(identify_message) == Some(identify_message(newest))
            });
        }
    }

    /// `is_read` says that this spool's own saved position is past the message, so the handover begins after it.
    pub fn add_message(&mut self, exporter: Exporter, bytes: &[u8], received_ms: u64, is_read: bool) {
        let Ok(message) = ExportMessage::parse(bytes) else {
            return;
        };
        let anchor = Anchor {
            key: SenderKey::new(exporter, &message),
            digest: compute_digest(bytes),
            received_ms,
        };
        let phase = if is_read {
            OverlapPhase::AfterAnchor
        } else {
            OverlapPhase::BeforeAnchor
        };
        for session in find_domain_sessions(&mut self.handover.sessions, &anchor.key) {
            // A snapshot has no digest. Its number and time identify a message only if that is the last of its second.
            let newest_ms = session.saved.sequence.get_newest().map(|newest| newest.time.unix_ms);
            session.anchor.take_if(|previous| {
                (previous.key, previous.digest, newest_ms)
                    == (anchor.key, MessageDigest::default(), Some(message.time.unix_ms))
            });
        }
        self.add_anchor(anchor, phase, |saved| saved.recent_digests.contains(&anchor.digest));
        self.has_older_message |= (self.handover.bounds.is_standby || !is_read)
            && find_domain_sessions(&mut self.handover.sessions, &anchor.key)
                .iter()
                .any(|session| {
                    let sequence = &session.saved.sequence;
                    session.key.has_same_origin(&anchor.key)
                        && sequence.contains_number(message.sequence)
                        && sequence
                            .get_settled()
                            .is_some_and(|settled| message.time.unix_ms < settled.time.unix_ms)
                });
    }

    /// Extends the overlap beyond an unread entry with `time_ms`, which is in the future if the clock has stepped back.
    pub fn add_entry_time(&mut self, time_ms: u64) {
        self.handover.end_ms = self.handover.end_ms.max(time_ms + MAX_ARRIVAL_DIFFERENCE_MS);
    }

    fn add_anchor(&mut self, anchor: Anchor, phase: OverlapPhase, is_latest: impl Fn(&SessionProgress) -> bool) {
        // A router can send its copies from two ports or addresses, but two senders can also send equal templates.
        let measure_similarity =
            |key: &SenderKey| (key.has_same_origin(&anchor.key), key.exporter == anchor.key.exporter);
        let sessions = find_domain_sessions(&mut self.handover.sessions, &anchor.key);
        let max_similarity = sessions.iter().map(|session| measure_similarity(&session.key)).max();
        for session in sessions
            .iter_mut()
            .filter(|session| Some(measure_similarity(&session.key)) == max_similarity)
        {
            let has_same_origin = |anchor: &Anchor| anchor.key.has_same_origin(&session.key);
            if is_latest(&session.saved)
                && session
                    .anchor
                    .is_none_or(|previous| has_same_origin(&anchor) || !has_same_origin(&previous))
            {
                (session.anchor, session.phase) = (Some(anchor), phase);
            }
        }
    }

    /// Returns whether this copy of the export begins before the saved messages end.
    pub fn has_overlap(&self) -> bool {
        self.has_older_message || self.handover.sessions.iter().any(|session| session.anchor.is_some())
    }

    pub fn into_handover(self) -> Handover {
        self.handover
    }
}

/// Returns the sorted `sessions` that have the version and domain of `key`.
fn find_domain_sessions<'a>(sessions: &'a mut [InheritedSession], key: &SenderKey) -> &'a mut [InheritedSession] {
    let indexes = find_domain_indexes(sessions, key);
    &mut sessions[indexes]
}

fn find_domain_indexes(sessions: &[InheritedSession], key: &SenderKey) -> Range<usize> {
    let compare_domain =
        |session: &InheritedSession| (session.key.version, session.key.domain).cmp(&(key.version, key.domain));
    let start = sessions.partition_point(|session| compare_domain(session).is_lt());
    let end = sessions.partition_point(|session| compare_domain(session).is_le());
    start..end
}

/// Decodes the part of a spool that overlaps what another process has saved. Its results depend only on its input.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Handover {
    sessions: Vec<InheritedSession>,
    bounds: HandoverBounds,
    /// The other process had read all input that reached it before this time.
    drained_ms: u64,
    end_ms: u64,
    /// The collector's sessions whose latest message was a saved one, so that their gaps are no loss.
    following_keys: BTreeSet<SessionKey>,
    /// `end_ms` has passed, so every message is new.
    #[serde(with = "splitpath_record::since_v3")]
    has_overlap_ended: bool,
    /// These are those of the other process's `ExportProgress`.
    #[serde(with = "splitpath_record::since_v4")]
    totals_until_ms: u64,
    #[serde(with = "splitpath_record::since_v4")]
    is_after_standby: bool,
    /// This spool's copy of the data that may still wait in the other process.
    #[serde(with = "splitpath_record::since_v4")]
    detached_sets: BTreeMap<SessionKey, DetachedSets>,
    #[serde(with = "splitpath_record::since_v4")]
    name_tables: Vec<ApplicationNames>,
    /// Present if the collector has the other process's interim table, which includes all saved messages.
    #[serde(with = "splitpath_record::since_v4")]
    flow_addresses: Option<FlowAddresses>,
    /// This spool has no message from before this arrival time.
    #[serde(with = "splitpath_record::since_v6")]
    pub listening_from_ms: u64,
    /// The export time of the latest unseen message that was reported.
    #[serde(skip)]
    reported_export_ms: u64,
    /// The arguments with which `complete_session_state` was called. Another such call would have no effect.
    #[serde(skip)]
    completed_keys: BTreeSet<(SessionKey, bool)>,
    /// The link's scope at the takeover. What the senders that it omits have lost is no loss of the link.
    #[serde(skip)]
    pub scope: crate::ExporterScope,
}

impl Handover {
    /// Returns the time before which a standby's input is certainly older than what `saved` lacks.
    pub fn get_overlap_start_ms(saved: &ExportProgress) -> u64 {
        saved.drained_ms.saturating_sub(RETAINED_OVERLAP_MS)
    }

    /// Returns the handover of a standby, for which every message is saved. `saved` is the active tap's progress.
    pub fn for_standby(saved: &ExportProgress) -> Self {
        let bounds = HandoverBounds {
            shared_from_ms: 0,
            shared_until_ms: u64::MAX,
            is_standby: true,
        };
        Self {
            sessions: list_inherited_sessions(saved),
            bounds,
            drained_ms: u64::MAX,
            end_ms: u64::MAX,
            ..Self::default()
        }
    }

    /// Makes `progress` that of this process, and reports what the other one had read and not saved.
    pub fn inherit_progress(&self, progress: &mut ExportProgress, output: &mut dyn Output) {
        progress.inherit_sessions(output);
        progress.is_from_standby = self.bounds.is_standby;
        // Nothing shows that this process receives the sessions without an anchor.
        for session in self.sessions.iter().filter(|session| session.anchor.is_none()) {
            progress.require_proof(&session.key, self.end_ms - MAX_ARRIVAL_DIFFERENCE_MS);
        }
    }

    /// Returns each address of the other process's exporters that an anchor shows under another one, with that address.
    pub fn list_address_changes(&self) -> BTreeMap<IpAddr, IpAddr> {
        let addresses = BTreeSet::from_iter(
            self.sessions
                .iter()
                .filter_map(|session| session.key.exporter.get_address()),
        );
        let find_change = |session: &InheritedSession| {
            let own_address = session.anchor?.key.exporter.get_address();
            session
                .key
                .exporter
                .get_address()
                .zip(own_address.filter(|address| !addresses.contains(address)))
        };
        self.sessions.iter().filter_map(find_change).collect()
    }

    /// Removes the sessions of the senders that `scope` omits, and returns their encoding. It is empty without any.
    pub fn take_omitted_sessions(&mut self, scope: &crate::ExporterScope) -> Vec<u8> {
        let is_omitted = |session: &mut InheritedSession| scope.is_omitted(session.key.exporter.get_address());
        let mut sessions = Vec::from_iter(self.sessions.extract_if(.., is_omitted));
        sessions.iter_mut().for_each(|session| session.is_borrowed = true);
        if sessions.is_empty() {
            return Vec::new();
        }
        let content = with_schema_version(OMITTED_SESSIONS_VERSION, || postcard::to_vec(&sessions));
        [
            vec![OMITTED_SESSIONS_VERSION],
            content.expect("sessions are serializable"),
        ]
        .concat()
    }

    /// Inverts `take_omitted_sessions`.
    pub fn restore_omitted_sessions(&mut self, encoded: &[u8]) {
        if let [version, content @ ..] = encoded
            && let Ok(mut sessions) = with_schema_version(*version, || postcard::from_bytes(content))
        {
            self.sessions.append(&mut sessions);
            self.sessions.sort_by_key(|session| session.key);
        }
    }

    /// Returns an empty range after the last message that the link has read of each session without a new message.
    /// It omits the borrowed sessions with an anchor, whose ranges come from this spool's copy.
    pub(crate) fn iter_last_ranges(&self) -> impl Iterator<Item = MessageRange> {
        let is_awaited = |session: &&InheritedSession| {
            session.successor.is_none() && !(session.is_borrowed && session.anchor.is_some()) && !self.is_for_standby()
        };
        self.sessions.iter().filter(is_awaited).filter_map(|session| {
            let InheritedSession { key, saved, .. } = session;
            let newest = saved.sequence.get_newest()?;
            let stream = ExportStream {
                exporter: key.exporter.get_address(),
                version: key.version,
                domain: key.domain,
            };
            // If only the other link has read the newest message, the range ends before it, at this link's time.
            let lead_ms = saved
                .received_ms
                .checked_sub(self.drained_ms)
                .filter(|_| session.is_borrowed);
            let numbers = saved.sequence.compute_numbers(newest);
            let end = lead_ms.map_or(numbers.end, |_| numbers.start);
            let export_ms = newest.time.unix_ms.saturating_sub(lead_ms.unwrap_or(0));
            Some(MessageRange::from_message(stream, end..end, export_ms, <_>::default()))
        })
    }

    /// Returns a mark for each borrowed session whose messages between this link's position and the start of this spool
    /// only another link has read. Its times are relative to the session's newest saved message.
    pub(crate) fn iter_unread_marks(&self) -> impl Iterator<Item = StatedAssumption> {
        let is_unread = |session: &&InheritedSession| {
            session.is_borrowed
                && session.anchor.is_some()
                && session.successor.is_none()
                && self.drained_ms < self.listening_from_ms.min(session.saved.received_ms)
        };
        (self.sessions.iter().filter(is_unread)).map(|InheritedSession { key, saved, .. }| StatedAssumption {
            stream: ExportStream {
                exporter: key.exporter.get_address(),
                version: key.version,
                domain: key.domain,
            },
            export_time_ms: saved.get_newest_export_ms()..=saved.get_newest_export_ms(),
            record_time_ms: saved.estimate_event_times(self.drained_ms..saved.received_ms),
            value: Assumption::Cold,
        })
    }

    /// Must precede the first message.
    pub fn apply_checkpoint(&mut self, checkpoint: DecoderCheckpoint, collector: &mut Collector) {
        for session in &mut self.sessions {
            session.name_index = checkpoint.find_name_index(session.key);
        }
        self.flow_addresses = checkpoint.restore_totals(collector, &self.list_address_changes(), self.end_ms);
        self.name_tables = checkpoint.name_tables;
    }

    /// Returns the application names of the sessions that have had no new message.
    pub(super) fn iter_inherited_names(&self) -> impl Iterator<Item = (SenderKey, &ApplicationNames)> {
        let sessions = self.sessions.iter().filter(|session| session.successor.is_none());
        sessions.filter_map(|session| Some((session.key, self.name_tables.get(session.name_index?)?)))
    }

    /// Gives the session `key` the application names of the inherited session at `index` that it lacks. Of two
    /// names, it gets that of the tap which has had the later renaming.
    fn restore_names(&self, index: usize, collector: &mut Collector, key: SessionKey) {
        if let Some(names) = self.sessions[index]
            .name_index
            .and_then(|index| self.name_tables.get(index))
        {
            let process = collector.sessions.processes.entry(key.process_id).or_default();
            let is_stale = has_newer_names(&self.sessions[index].saved.state, names, process);
            for (id, name) in names {
                if is_stale || !process.application_names.contains_key(id) {
                    process.application_names.insert(*id, name.clone());
                }
            }
        }
    }

    /// The anchors keep their times, which are compared only with those of the entries around them.
    pub fn apply_clock_step(&mut self, step: ClockStep) {
        // `AnchorSearch::add_entry_time` has made this later than `step.from_ms` if the takeover has followed the step.
        let mut takeover_ms = self.end_ms - MAX_ARRIVAL_DIFFERENCE_MS;
        step.shift_time(&mut takeover_ms);
        self.end_ms = takeover_ms + MAX_ARRIVAL_DIFFERENCE_MS;
        let sessions = self.sessions.iter_mut().flat_map(|session| {
            let deferred = session
                .deferred_messages
                .iter_mut()
                .map(|(.., received_ms)| received_ms);
            deferred.chain([&mut session.continued_ms])
        });
        let sets = self
            .detached_sets
            .values_mut()
            .flat_map(DetachedSets::iter_arrival_times);
        sessions.chain(sets).for_each(|time_ms| step.shift_time(time_ms));
    }

    /// Returns whether the collector may still have running totals that are older than the saved ones.
    pub fn has_unverified_totals(&self) -> bool {
        self.flow_addresses.is_none() && self.sessions.iter().any(|session| session.successor.is_none())
    }

    pub fn is_for_standby(&self) -> bool {
        self.end_ms == u64::MAX
    }

    /// Returns whether a later message can be one that the other process has saved.
    pub fn is_overlapping(&self) -> bool {
        !self.has_overlap_ended
    }

    /// Returns whether both wait for the first new message of the same sessions.
    pub fn has_same_sessions(&self, other: &Self) -> bool {
        let [own_sessions, other_sessions] = [self, other].map(|handover| {
            let awaited = handover.sessions.iter().filter(|session| session.successor.is_none());
            awaited.map(|session| (session.key, session.saved.recent_digests, session.anchor.is_some()))
        });
        own_sessions.eq(other_sessions)
    }

    /// Returns this handover in place of `previous`, which has decoded the input so far.
    pub fn continue_after(self, previous: Option<Self>) -> Self {
        let mut previous = previous.unwrap_or_default();
        previous.detached_sets.retain(|key, _| {
            self.sessions
                .iter()
                .any(|session| session.key.domain == key.domain && session.saved.pending_summary.is_some())
        });
        Self {
            following_keys: previous.following_keys,
            detached_sets: previous.detached_sets,
            ..self
        }
    }

    /// Removes the data that waits in `collector` from before the handover. Another process may have saved it, and the
    /// saved templates would release it.
    pub fn detach_pending_sets(&mut self, collector: &mut Collector) {
        collector.discard_gaps(u64::MAX);
        for key in collector.sessions.list_keys(|entry| entry.session.pending_bytes > 0) {
            let session = &mut collector.sessions.entries[&key].session;
            let mut sets = DetachedSets::default();
            sets.swap_with_session(session);
            self.detached_sets.insert(key, sets);
            let export_ms = session.sequence.get_newest().map_or(0, |newest| newest.time.unix_ms);
            mark_flows_unknown(collector, key, export_ms);
        }
    }

    /// Gives the session `key` its detached sets and retracts their loss, if they are the pending ones of the inherited
    /// session at `index`. Otherwise it gets only those that the other process cannot have counted.
    /// No later saved message may be decoded while they wait.
    fn restore_pending_sets(
        &mut self,
        index: usize,
        key: SessionKey,
        collector: &mut Collector,
        progress: &mut ExportProgress,
        output: &mut dyn Output,
    ) {
        let inherited = &mut self.sessions[index];
        let saved = &mut inherited.saved;
        if let Some(summary) = saved.pending_summary.filter(|_| inherited.anchor.is_some())
            && let Some(sets) = self.detached_sets.get(&key).cloned()
            && let Some(sets) = sets.retain_latest(summary.set_count)
            && let is_complete = sets.matches_summary(summary)
            && let Some(sets) = if is_complete {
                Some(sets)
            } else {
                sets.retain_uncounted(summary)
            }
            && let Some(entry) = collector.sessions.entries.get_mut(&key)
        {
            self.detached_sets.remove(&key);
            sets.attach_to_session(&mut entry.session);
            if let Some(loss) = saved.get_pending_loss().filter(|_| is_complete) {
                let cause = "this tap has the data that was waiting in the previous one";
                report_mark(loss.quality.to_retraction(), cause, loss.time_ms, output);
            }
            saved.pending_summary = None;
            // The next takeover reports the loss again.
            if let Some(session) = progress.sessions.get_mut(&inherited.key) {
                session.pending_since_ms = saved.pending_since_ms;
            }
        }
    }

    /// Returns the arrival time of the oldest input that this handover may still give to the collector.
    pub fn get_oldest_pending_ms(&self) -> Option<u64> {
        let sessions = self
            .sessions
            .iter()
            .filter(|session| self.is_overlapping() && session.successor.is_none());
        let times_ms = sessions.flat_map(
            |InheritedSession {
                 saved,
                 deferred_messages,
                 ..
             }| {
                [
                    saved.pending_summary.and(saved.pending_since_ms),
                    deferred_messages.first().map(|&(.., received_ms)| received_ms),
                ]
            },
        );
        times_ms.flatten().min()
    }

    /// Gives `collector` the saved state that it lacks for a message that precedes the new ones.
    pub fn complete_state(&mut self, collector: &mut Collector, exporter: Exporter, bytes: &[u8]) {
        if let Ok(message) = ExportMessage::parse(bytes)
            && let Some(index) = self.find_inherited_session(collector, (exporter, &message, 0))
        {
            self.complete_inherited_state(index, collector, (exporter, &message, 0));
        }
    }

    fn complete_inherited_state(
        &mut self,
        index: usize,
        collector: &mut Collector,
        message: (Exporter, &ExportMessage, u64),
    ) {
        let InheritedSession {
            key,
            saved,
            anchor,
            successor,
            ..
        } = &self.sessions[index];
        // Without an anchor, the state may be that of another process of the exporter. The takeover would replace
        // a wrong template, but it would keep a wrong sampling rate.
        let is_rival = |other: &InheritedSession| other.key != *key && other.key.has_same_origin(key);
        if successor.is_none()
            && let Some(session_key) = collector.select_session(message, &mut DiscardingOutput::default())
            && self.completed_keys.insert((session_key, anchor.is_some()))
            && (anchor.is_some() || !self.sessions.iter().any(is_rival))
        {
            let own_ids = collector.sessions.entries[&session_key].session.list_own_template_ids();
            complete_session_state(collector, session_key, &saved.state, anchor.is_some());
            (collector.sessions.entries[&session_key].session).record_inherited_templates(&own_ids);
            self.restore_names(index, collector, session_key);
        }
    }

    /// Returns the index of the inherited session that `message` belongs to. `collector` has decoded the earlier ones.
    fn find_inherited_session(
        &mut self,
        collector: &Collector,
        (exporter, message, received_ms): (Exporter, &ExportMessage, u64),
    ) -> Option<usize> {
        let sessions = &collector.sessions;
        let entry = sessions
            .find_session_index(exporter, message)
            .map(|index| &sessions.entries[index]);
        let previous_transport = entry.and_then(|entry| entry.transport.or(entry.ended_transport));
        let key = SenderKey::new(exporter, message);
        let ranked = find_domain_indexes(&self.sessions, &key).filter_map(|index| {
            Some((
                self.sessions[index].rank_message(key, previous_transport, message, received_ms)?,
                index,
            ))
        });
        let (_, index) = ranked.min()?;
        let session = &mut self.sessions[index];
        // The later messages are recognised by the sender of this one.
        let anchor = session
            .anchor
            .as_mut()
            .filter(|anchor| session.phase != OverlapPhase::BeforeAnchor || received_ms > anchor.received_ms);
        for known_key in session.successor.iter_mut().chain(anchor.map(|anchor| &mut anchor.key)) {
            known_key.exporter = exporter;
        }
        Some(index)
    }

    /// Returns whether this spool has read input up to `drained_ms`, and no other process listened by then.
    pub fn precedes_overlap(&self, drained_ms: u64) -> bool {
        (1..self.bounds.shared_from_ms).contains(&drained_ms)
    }

    /// Returns whether the other process had read its own input at `time_ms`.
    pub fn covers_arrival_time(&self, time_ms: u64) -> bool {
        (self.bounds.shared_from_ms..self.bounds.shared_until_ms.min(self.drained_ms)).contains(&time_ms)
    }

    /// If the message is saved, updates only the collector's state with it, and returns true. Otherwise prepares the
    /// collector to decode it after the saved ones. `is_split` emits the records of a saved message too.
    pub fn skip_saved_message(
        &mut self,
        collector: &mut Collector,
        progress: &mut ExportProgress,
        (exporter, bytes, received_ms): (Exporter, &[u8], u64),
        is_split: bool,
        output: &mut dyn Output,
    ) -> bool {
        let Ok(message) = ExportMessage::parse(bytes) else {
            return false;
        };
        let key = SenderKey::new(exporter, &message);
        let has_two_copies = self.bounds.is_standby || self.is_after_standby;
        let can_be_saved =
            received_ms < self.bounds.shared_until_ms && (has_two_copies || matches!(exporter, Exporter::Udp(_)));
        let index = (exporter != Exporter::Local)
            .then(|| self.find_inherited_session(collector, (exporter, &message, received_ms)))
            .flatten();
        // The other process can have had these flows from another address, or on a stream that has ended.
        let may_lack_totals = || match &self.flow_addresses {
            Some(addresses) => !addresses.has_own_address(&key),
            None => {
                (1..message.time.unix_ms).contains(&self.totals_until_ms)
                    && collector.sessions.find_session_index(exporter, &message).is_none()
            }
        };
        if index.is_none() && may_lack_totals() {
            mark_totals_unknown(collector, self.totals_until_ms);
        }
        if exporter == Exporter::Local {
            return false;
        }
        let is_for_standby = self.is_for_standby();
        let mut inherited = index.map(|index| &mut self.sessions[index]);
        let shared_from_ms = self.bounds.shared_from_ms;
        if received_ms < shared_from_ms
            && !inherited
                .as_ref()
                .is_some_and(|session| session.saved.was_buffered(&message, shared_from_ms))
        {
            return false;
        }
        let is_saved = match &mut inherited {
            _ if self.has_overlap_ended => false,
            _ if is_for_standby => true,
            Some(session) if can_be_saved || session.anchor.is_some() => {
                let sessions = &collector.sessions;
                let has_number = |key| {
                    sessions.entries[&key]
                        .session
                        .sequence
                        .contains_number(message.sequence)
                };
                let is_restart =
                    message.sequence <= 1 && sessions.find_session(exporter, &message).is_some_and(has_number);
                let digest = compute_digest(bytes);
                // The anchor can still have been in the socket's buffer during the search.
                if session.anchor.is_none()
                    && session.successor.is_none()
                    && session.saved.recent_digests.contains(&digest)
                {
                    session.anchor = Some(Anchor {
                        key,
                        digest,
                        received_ms,
                    });
                    progress.record_proof(&session.key);
                }
                session.is_saved(&message, digest, received_ms, is_restart)
            }
            _ => can_be_saved && received_ms + RETAINED_OVERLAP_MS < self.drained_ms,
        };
        if !is_saved {
            if let Some(index) = index.filter(|&index| self.sessions[index].successor.is_none()) {
                let session = &mut self.sessions[index];
                let precedes_anchor = session.anchor.is_some() && session.phase == OverlapPhase::BeforeAnchor;
                if precedes_anchor && self.totals_until_ms > 0 && !self.has_overlap_ended && !is_split {
                    session
                        .deferred_messages
                        .push((exporter, Bytes::copy_from_slice(bytes), received_ms));
                    return true;
                }
                self.decode_deferred_messages(index, collector, progress, output);
                self.continue_session(index, collector, progress, (exporter, &message, received_ms), output);
            }
            return false;
        }
        // Only an anchor proves that both copies have the same numbers.
        let is_missed = inherited
            .as_ref()
            .is_some_and(|session| session.anchor.is_some() && session.saved.has_missed(&message));
        if let Some(index) = index {
            self.complete_inherited_state(index, collector, (exporter, &message, received_ms));
        }
        let borrowed = index
            .map(|index| &self.sessions[index])
            .filter(|session| session.is_borrowed);
        if let Some(session) = borrowed.filter(|session| session.successor.is_none()) {
            progress.add_borrowed_session(session.key, &session.saved);
        }
        let is_borrowed = borrowed.is_some();
        let records = (
            &mut *output as &mut dyn RecordOutput,
            !is_split && !is_missed && !is_borrowed,
        );
        self.follow_message(collector, (exporter, bytes, received_ms), &message, index, records);
        let sessions = self.sessions.iter().map(|session| (&session.key, &session.saved));
        if (self.bounds.is_standby || has_two_copies && matches!(exporter, Exporter::Tcp(_)))
            && !is_for_standby
            && !is_borrowed
            && !self.scope.is_omitted(exporter.get_address())
            && self.reported_export_ms != message.time.unix_ms
            && find_message_status(sessions, self.drained_ms, collector, (exporter, bytes, received_ms))
                == MessageStatus::Unseen
        {
            self.reported_export_ms = message.time.unix_ms;
            report_unseen_message(collector, exporter, bytes, output);
        }
        true
    }

    /// Decodes a message that precedes the new ones. Its gaps are no loss, and `records` only follows it if `is_saved`.
    fn follow_message(
        &mut self,
        collector: &mut Collector,
        (exporter, bytes, received_ms): (Exporter, &[u8], u64),
        message: &ExportMessage,
        index: Option<usize>,
        (records, is_saved): (&mut dyn RecordOutput, bool),
    ) {
        let inherited = index.map(|index| &self.sessions[index]);
        let has_successor = inherited.is_some_and(|session| session.successor.is_some());
        let is_borrowed = inherited.is_some_and(|session| session.is_borrowed);
        let pending_summary = inherited
            .and_then(|session| session.saved.pending_summary)
            .filter(|_| !has_successor && is_saved);
        let discarded = &mut DiscardingOutput::default();
        let Some(session_key) = collector.select_session((exporter, message, received_ms), discarded) else {
            return;
        };
        let session = collector.open_session(session_key, discarded).0;
        if !has_successor {
            self.following_keys.insert(session_key);
        } else if session.pending_bytes > 0 {
            // The message could release new data, which would be discarded with its own.
            return;
        }
        let continued_sequence = has_successor.then(|| session.sequence.clone());
        let is_first_message = session.sequence.get_newest().is_none();
        let is_recent = |newest: MessageSummary| message.time.unix_ms < newest.time.unix_ms + RETAINED_OVERLAP_MS;
        let has_gap = match session.sequence.measure_distance(message) {
            Some(distance) => distance > 0,
            None => !session.sequence.get_newest().is_some_and(is_recent),
        };
        if has_gap {
            records.follow_gap();
        }
        let sets = self.detached_sets.remove(&session_key);
        if let Some(sets) = sets.filter(|_| pending_summary.is_some()) {
            sets.attach_to_session(session);
        }
        (discarded.records, discarded.is_saved, discarded.is_borrowed) = (Some(records), is_saved, is_borrowed);
        let inherited_table = self.flow_addresses.is_some().then(|| {
            let table = std::mem::take(&mut collector.interim_table);
            collector.interim_table.counted_elsewhere_until_ms = u64::MAX;
            table
        });
        collector.decode_message(exporter, bytes, received_ms, discarded);
        collector.interim_table.uncounted_end_times_ms.clear();
        let has_gap = discarded.has_gap;
        let (session, context) = collector.open_session(session_key, discarded);
        let lacks_records = is_first_message && message.sequence > 0 || session.pending_bytes > 0;
        if let Some(summary) = pending_summary {
            let mut sets = DetachedSets::default();
            sets.swap_with_session(session);
            self.detached_sets
                .extend(sets.retain_latest(summary.set_count).map(|sets| (session_key, sets)));
        }
        session.discard_pending_sets(context.destination.output);
        if let Some(sequence) = continued_sequence {
            session.sequence = sequence;
        }
        if has_gap {
            discard_flows(collector, session_key, message.time.unix_ms);
        } else if lacks_records {
            mark_flows_unknown(collector, session_key, message.time.unix_ms);
        }
        if let Some(table) = inherited_table {
            collector.interim_table = table;
        }
    }

    fn decode_deferred_messages(
        &mut self,
        index: usize,
        collector: &mut Collector,
        progress: &mut ExportProgress,
        output: &mut dyn Output,
    ) {
        for (exporter, bytes, received_ms) in std::mem::take(&mut self.sessions[index].deferred_messages) {
            if let Ok(message) = ExportMessage::parse(&bytes) {
                self.continue_session(index, collector, progress, (exporter, &message, received_ms), output);
            }
            progress.decode_message(collector, (exporter, &bytes, received_ms), output);
        }
    }

    /// Gives the collector the saved state of the inherited session at `index`, if `message` is its first new one.
    fn continue_session(
        &mut self,
        index: usize,
        collector: &mut Collector,
        progress: &mut ExportProgress,
        (exporter, message, received_ms): (Exporter, &ExportMessage, u64),
        output: &mut dyn Output,
    ) {
        if self.sessions[index].successor.is_some() {
            return;
        }
        let is_process_continued =
            (self.sessions.iter()).any(|session| session.successor.is_some_and(|key| key.exporter == exporter));
        let discarded = &mut DiscardingOutput::default();
        let Some(session_key) = collector.select_session((exporter, message, received_ms), discarded) else {
            return;
        };
        let key = SenderKey {
            relay_index: collector.sessions.entries[&session_key].relay_index,
            ..SenderKey::new(exporter, message)
        };
        self.restore_pending_sets(index, session_key, collector, progress, output);
        self.restore_names(index, collector, session_key);
        let inherited_key = self.sessions[index].key;
        let has_saved_totals = (self.flow_addresses.as_ref())
            .map(|addresses| addresses.assign_address(collector, session_key, inherited_key.exporter.get_address()));
        progress.rename_session(&inherited_key, key);
        for displaced in self
            .sessions
            .iter_mut()
            .filter(|other| other.key == key && other.successor.is_none())
        {
            displaced.key = inherited_key;
        }
        let inherited = &mut self.sessions[index];
        inherited.successor = Some(key);
        inherited.continued_ms = received_ms;

        self.following_keys.remove(&session_key);
        let has_restarted = discarded.has_gap;
        let (session, mut context) = collector.open_session(session_key, discarded);
        let saved = &inherited.saved;
        let lacks_saved_messages =
            !collect_open_gaps(session.sequence.clone()).is_subset(&collect_open_gaps(saved.sequence.clone()));
        session.report_gaps(u64::MAX, 0, &mut context);
        let own_sequence = std::mem::replace(&mut session.sequence, saved.sequence.clone());
        // The other host's clock can be ahead.
        (session.sequence.iter_gap_times()).for_each(|time_ms| *time_ms = self.end_ms.min(*time_ms));
        // An IPFIX message without records has the number of the next one.
        let identify_message = |message: MessageSummary| (message.sequence, message.counts.flow_count > 0);
        let [own_number, saved_number] =
            [&own_sequence, &saved.sequence].map(|sequence| sequence.get_newest().map(identify_message));
        // A saved message is still to come, and this one may have a total of the same flow.
        let is_reordered = own_number != saved_number && inherited.phase == OverlapPhase::BeforeAnchor;
        let had_totals = has_totals(collector, session_key);
        if own_number == saved_number && inherited.anchor.is_some() {
            let output: &mut dyn Output = match self.scope.is_omitted(inherited_key.exporter.get_address()) {
                true => &mut DiscardingOutput::default(),
                false => output,
            };
            adopt_newer_announcements(collector, session_key, &mut inherited.saved, output);
        }
        let saved = &mut inherited.saved;
        // This spool's session is then that of another destination, or is newer than a restored position.
        let [own_distance, saved_distance] =
            [&own_sequence, &saved.sequence].map(|sequence| sequence.measure_distance(message).unwrap_or(u32::MAX));
        let is_own_nearer = inherited.anchor.is_none() && own_distance < saved_distance;
        let (session, context) = collector.open_session(session_key, discarded);
        let profile = (context.destination.options).find_profile(context.destination.stream, message.time.unix_ms);
        // Equal numbers prove nothing, because each destination gets the same records. A common message has an id too.
        let has_own_ids = self.bounds.is_standby
            && inherited.anchor.is_none()
            && profile.and_then(|profile| profile.template_ids) != Some(TemplateIds::Shared);
        let own_ids = session.list_own_template_ids();
        let own_templates = has_own_ids.then(|| session.templates.clone());
        let has_state = restore_session_state(
            collector,
            session_key,
            &saved.state,
            is_process_continued,
            is_own_nearer,
            saved.get_newest_export_ms(),
        );
        let session = &mut collector.sessions.entries[&session_key].session;
        session.record_inherited_templates(&own_ids);
        session.resolve_inherited_templates(own_templates);
        let may_lack_messages = has_restarted
            || lacks_saved_messages
            || had_totals != has_totals(collector, session_key)
            || inherited.anchor.is_none()
            || own_number != saved_number && !is_reordered;
        if may_lack_messages && !self.has_overlap_ended {
            output.follow_gap();
        }
        if !has_saved_totals.unwrap_or(!may_lack_messages) {
            discard_flows(collector, session_key, message.time.unix_ms);
        }
        if self.scope.is_omitted(inherited_key.exporter.get_address()) {
            return;
        }

        // An exporter may number each destination's messages separately (RFC 7011 section 3.1). A replacement, unlike
        // a standby, is the same destination.
        let has_same_numbering = !self.bounds.is_standby && saved.sequence.measure_distance(message).is_some();
        let cause = if inherited.anchor.is_none() && !has_same_numbering {
            // The numbers of another destination can continue the saved ones by chance, so the proof cannot judge them.
            let is_marked = self.bounds.is_standby || !saved.has_counting_numbers(&inherited.key);
            return saved.count_listening_gap(&inherited.key, received_ms.min(self.end_ms), is_marked, output);
        } else if !has_state {
            format!("the previous tap saved no options of {exporter}, so its sampling rate may be missing")
        } else if is_reordered && inherited.anchor.is_some() && has_totals(collector, session_key) {
            format!("the previous tap got the running totals of {exporter} in another order, so some may count twice")
        } else {
            return;
        };
        let quality = SourceQuality {
            listening_gaps: 1,
            ..SourceQuality::new_mark()
        };
        saved.report_loss(quality, &cause, received_ms.min(saved.received_ms)..received_ms, output);
    }

    /// Must precede `Collector::expire_pending_sets` with the same `now_ms`. Returns false once it has no effect.
    pub fn advance_to(
        &mut self,
        collector: &mut Collector,
        progress: &mut ExportProgress,
        now_ms: u64,
        output: &mut dyn Output,
    ) -> bool {
        for index in 0..self.sessions.len() {
            if self.sessions[index].phase != OverlapPhase::BeforeAnchor || now_ms >= self.end_ms {
                self.decode_deferred_messages(index, collector, progress, output);
            }
        }
        let discarded = &mut DiscardingOutput::default();
        self.following_keys
            .retain(|key| collector.sessions.entries.contains_key(key));
        for &key in &self.following_keys {
            let (session, mut context) = collector.open_session(key, discarded);
            session.report_gaps(now_ms, 0, &mut context);
            let export_ms = session.sequence.get_newest().map_or(0, |newest| newest.time.unix_ms);
            if std::mem::take(&mut discarded.has_gap) && self.flow_addresses.is_none() {
                discard_flows(collector, key, export_ms);
            }
        }
        if now_ms < self.end_ms {
            return true;
        }
        if !std::mem::replace(&mut self.has_overlap_ended, true) {
            progress.report_sequence_gaps(|session| session.is_inherited, output);
            self.following_keys.clear();
            for key in Vec::from_iter(self.detached_sets.keys().copied()) {
                for index in 0..self.sessions.len() {
                    if let InheritedSession {
                        anchor: Some(Anchor { key: sender, .. }),
                        successor: None,
                        ..
                    } = self.sessions[index]
                        && (sender.exporter.get_address(), sender.domain) == (key.address, key.domain)
                    {
                        self.restore_pending_sets(index, key, collector, progress, output);
                    }
                }
            }
            self.detached_sets.clear();
            let has_ended = |session: &InheritedSession| {
                let replaces_session = |other: &InheritedSession| {
                    other.key.has_same_origin(&session.key) && session.saved.is_replaced_by(&other.saved)
                };
                session.successor.is_none() && (session.saved.is_closed || self.sessions.iter().any(replaces_session))
            };
            self.sessions = self
                .sessions
                .iter()
                .filter(|session| !has_ended(session))
                .cloned()
                .collect();
        }
        // A quiet exporter still needs its saved state.
        now_ms < self.end_ms + SESSION_LIFETIME_MS
            && (self.totals_until_ms > 0 || self.sessions.iter().any(|session| session.successor.is_none()))
    }
}
