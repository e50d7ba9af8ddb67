//! How far each exporter's messages are read, in terms that do not depend on one spool.

use crate::message::ExportMessage;
use crate::sequence::SequenceTracker;
use crate::{Collector, Defect, DefectKind, Exporter, Output};
use serde::{Deserialize, Serialize};
use splitpath_record::SourceQuality;
use splitpath_record::time::HOUR_MS;
use std::collections::BTreeMap;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAX_SESSION_COUNT: usize = 512;
/// A session that is silent for this long while a tap listens has ended.
const SESSION_LIFETIME_MS: u64 = HOUR_MS;
/// Longer than a standby keeps its copy of saved input.
const CLOSED_SESSION_LIFETIME_MS: u64 = 60_000;
/// Another copy of the export is recognised unless it lacks all of this many latest messages.
const RECENT_MESSAGE_COUNT: usize = 8;
/// The header and the first records identify a message.
const DIGESTED_BYTES: usize = 128;
/// The least time for which a new process waits for an exporter's sequence numbers to prove that nothing was lost.
const MIN_PROOF_TIMEOUT_MS: u64 = 10_000;

pub(super) type MessageDigest = [u8; 6];

pub(super) fn compute_digest(message: &[u8]) -> MessageDigest {
    let hash = xxh3_64_with_seed(&message[..message.len().min(DIGESTED_BYTES)], message.len() as u64);
    let [digest @ .., _, _] = hash.to_le_bytes();
    digest
}

/// One sequence of messages, as one collector receives it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SenderKey {
    pub version: u16,
    pub domain: u32,
    pub exporter: Exporter,
}

impl SenderKey {
    pub fn new(exporter: Exporter, message: &ExportMessage) -> Self {
        Self {
            version: message.version,
            domain: message.domain,
            exporter,
        }
    }

    /// Ignores the source port, which differs between two destinations and after an exporter's restart.
    pub fn has_same_origin(&self, other: &Self) -> bool {
        let get_origin = |key: &Self| (key.version, key.domain, key.exporter.get_address());
        get_origin(self) == get_origin(other)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct SessionProgress {
    pub sequence: SequenceTracker,
    /// The latest message comes first.
    pub recent_digests: [MessageDigest; RECENT_MESSAGE_COUNT],
    /// The number of all messages so far, if they are equal, as from an exporter that does not count.
    pub constant_sequence: Option<u32>,
    received_ms: u64,
    /// The event times that records exported with the latest message can have.
    event_times_ms: Option<Range<u64>>,
    /// The arrival time of the oldest data that is read but waits for its template or options.
    pending_since_ms: Option<u64>,
    /// No tap listened for a while before this time, and no later message has shown what was missed.
    unproven_until_ms: Option<u64>,
    /// Another spool's collector wrote this entry.
    is_inherited: bool,
    /// The exporter has ended the session, so nothing after its latest message is missing.
    is_closed: bool,
}

impl SessionProgress {
    /// Reports a loss of messages that arrived, or would have, within `received_ms`.
    pub fn report_loss(&self, quality: SourceQuality, cause: &str, received_ms: Range<u64>, output: &mut dyn Output) {
        let time_ms = Some(self.estimate_event_times(received_ms));
        output.report_defect(&Defect {
            kind: DefectKind::Loss(&quality),
            cause,
            content: &[],
            time_ms,
        });
    }

    /// Reports that an unknown number of messages between the latest one and `until_ms` may be lost.
    pub fn report_listening_gap(&self, key: &SenderKey, until_ms: u64, output: &mut dyn Output) {
        let SenderKey { exporter, domain, .. } = key;
        let cause =
            format!("no sequence number of {exporter}, domain {domain}, shows what was sent while no tap saved");
        let quality = SourceQuality {
            listening_gaps: 1,
            ..SourceQuality::default()
        };
        self.report_loss(quality, &cause, self.received_ms..until_ms, output);
    }

    fn estimate_event_times(&self, received_ms: Range<u64>) -> Range<u64> {
        let Range { start, end } = self
            .event_times_ms
            .clone()
            .unwrap_or(self.received_ms..self.received_ms);
        start.saturating_sub(self.received_ms.saturating_sub(received_ms.start))
            ..end + received_ms.end.saturating_sub(self.received_ms)
    }
}

/// The part of a live tap's position that a process with another spool can use.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ExportProgress {
    pub(super) sessions: BTreeMap<SenderKey, SessionProgress>,
    /// All input that arrived before this time is read.
    pub(super) drained_ms: u64,
    /// The event times of the data that is read but waits for its template or options.
    pub pending_times_ms: Option<Range<u64>>,
}

impl ExportProgress {
    /// Records a message that no earlier batch covers.
    pub fn add_message(&mut self, exporter: Exporter, bytes: &[u8], received_ms: u64) {
        let Some(message) = ExportMessage::parse(bytes).ok().filter(|_| exporter != Exporter::Local) else {
            return;
        };
        let key = SenderKey::new(exporter, &message);
        if self.sessions.len() >= MAX_SESSION_COUNT
            && !self.sessions.contains_key(&key)
            && let Some((&oldest_key, _)) = self.sessions.iter().min_by_key(|(_, session)| session.received_ms)
        {
            self.sessions.remove(&oldest_key);
        }
        let create_session = || SessionProgress {
            constant_sequence: Some(message.sequence),
            ..<_>::default()
        };
        let session = self.sessions.entry(key).or_insert_with(create_session);
        session
            .constant_sequence
            .take_if(|sequence| *sequence != message.sequence);
        session.recent_digests.rotate_right(1);
        (session.recent_digests[0], session.received_ms) = (compute_digest(bytes), received_ms);
        // From here on, the collector reports what the sequence numbers show.
        (session.unproven_until_ms, session.is_inherited, session.is_closed) = (None, false, false);
    }

    /// Records that `exporter` has closed its connection. Must precede `Collector::close_exporter`.
    pub fn close_exporter(&mut self, exporter: Exporter, collector: &Collector) {
        self.update_sequences(collector);
        self.sessions
            .iter_mut()
            .for_each(|(key, session)| session.is_closed |= key.exporter == exporter);
    }

    /// Moves an inherited entry to the key under which this process receives its messages.
    pub(super) fn rename_session(&mut self, inherited_key: &SenderKey, key: SenderKey) {
        if self
            .sessions
            .get(inherited_key)
            .is_some_and(|session| session.is_inherited)
            && let Some(session) = self.sessions.remove(inherited_key)
        {
            self.sessions.insert(key, session);
        }
    }

    /// Copies the sequence numbers from `collector`, which has decoded the added messages.
    pub fn update_sequences(&mut self, collector: &Collector) {
        self.pending_times_ms = (collector.sessions.entries.values())
            .filter_map(|entry| entry.session.estimate_pending_times())
            .reduce(|left, right| left.start.min(right.start)..left.end.max(right.end));
        for (key, entry) in &collector.sessions.entries {
            let key = entry.transport.map(|exporter| SenderKey {
                version: key.version,
                domain: key.domain,
                exporter,
            });
            let progress = key
                .and_then(|key| self.sessions.get_mut(&key))
                .filter(|progress| !progress.is_inherited);
            let (Some(progress), session) = (progress, &entry.session) else {
                continue;
            };
            let export_ms = session.sequence.get_newest().map_or(0, |newest| newest.time.unix_ms);
            progress.sequence.clone_from(&session.sequence);
            progress.event_times_ms = session.profile.estimate_event_times(export_ms..export_ms);
            progress.pending_since_ms = session.get_oldest_pending_ms().filter(|_| session.pending_bytes > 0);
        }
    }

    /// Records that a process began to listen at `started_ms`. `collector` has decoded the earlier input.
    pub fn add_start(&mut self, started_ms: u64, collector: &Collector) {
        self.update_sequences(collector);
        for (key, entry) in &collector.sessions.entries {
            // The collector reports interrupted connections.
            if let Some(exporter @ Exporter::Udp(_)) = entry.transport
                && let key = (SenderKey {
                    version: key.version,
                    domain: key.domain,
                    exporter,
                })
                && self.sessions.get(&key).is_some_and(|session| !session.is_inherited)
            {
                self.require_proof(&key, started_ms);
            }
        }
        let inherited = self
            .sessions
            .iter()
            .filter(|(_, session)| session.is_inherited && started_ms > self.drained_ms);
        for key in Vec::from_iter(inherited.map(|(key, _)| *key)) {
            self.require_proof(&key, started_ms);
        }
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
        self.sessions.retain(|_, session| {
            let lifetime_ms = if session.is_closed {
                CLOSED_SESSION_LIFETIME_MS
            } else {
                SESSION_LIFETIME_MS
            };
            session.unproven_until_ms.is_some() || drained_ms < session.received_ms + lifetime_ms
        });
        watermark_ms
    }

    /// Reports the listening gaps that are still not disproved when the input ends.
    pub fn report_listening_gaps(&mut self, output: &mut dyn Output) {
        for (key, session) in &mut self.sessions {
            if let Some(until_ms) = session.unproven_until_ms.take() {
                session.report_listening_gap(key, until_ms, output);
            }
        }
    }

    /// Declares that another spool's collector continues. The data that waited in the previous one is lost.
    pub(super) fn inherit_sessions(&mut self, output: &mut dyn Output) {
        for (SenderKey { exporter, .. }, session) in &mut self.sessions {
            session.is_inherited = true;
            if let Some(since_ms) = session.pending_since_ms.take() {
                let cause = format!("data of {exporter} was waiting for its template or options in the previous tap");
                let quality = SourceQuality {
                    undecodable_sets: 1,
                    ..SourceQuality::default()
                };
                session.report_loss(quality, &cause, since_ms..session.received_ms, output);
            }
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
        }
    }

    /// Records that this process has received one of the latest saved messages of `key`.
    pub(super) fn record_proof(&mut self, key: &SenderKey) {
        self.sessions
            .entry(*key)
            .and_modify(|session| session.unproven_until_ms = None);
    }

    /// Returns whether the exporter has left the session `key` for one on another source port.
    fn has_successor(&self, key: &SenderKey) -> bool {
        let ended_ms = self
            .sessions
            .get(key)
            .map_or(u64::MAX, |session| session.received_ms + MIN_PROOF_TIMEOUT_MS);
        self.sessions
            .iter()
            .any(|(other_key, other)| other_key.has_same_origin(key) && other.received_ms > ended_ms)
    }

    /// Reports the open sequence gaps of the inherited sessions that no message has continued.
    pub(super) fn report_inherited_gaps(&mut self, output: &mut dyn Output) {
        for session in self.sessions.values_mut().filter(|session| session.is_inherited) {
            while let Some(gap) = session.sequence.take_overdue_gap(u64::MAX, 0) {
                let newest_ms = session.sequence.get_newest().map_or(0, |newest| newest.time.unix_ms);
                let since_ms = session
                    .received_ms
                    .saturating_sub(newest_ms.saturating_sub(gap.bounds[0].time.unix_ms));
                session.report_loss(gap.quality, &gap.cause, since_ms..session.received_ms, output);
            }
        }
    }

    /// Returns whether the process that wrote this had not yet continued every session of its predecessor.
    pub fn has_inherited_sessions(&self) -> bool {
        self.sessions.values().any(|session| session.is_inherited)
    }

    /// Returns each exporter with the arrival time of its latest message.
    pub fn iter_exporters(&self) -> impl Iterator<Item = (Exporter, u64)> {
        self.sessions
            .iter()
            .map(|(key, session)| (key.exporter, session.received_ms))
    }
}
