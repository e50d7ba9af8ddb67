//! How far the messages of one session are read, and which of them the reader never had.

use super::pending_data::PendingSummary;
use super::resumption::{MessageNumber, Resumption};
use super::text_stream::TEXT_STREAM_KEY;
use super::unscaled_predecessors::UnscaledMark;
use crate::message::ExportMessage;
use crate::removed_marks::{AddressChange, Succession};
use crate::sequence::SequenceTracker;
use crate::session::Session;
use crate::session_table::{SessionEntry, SessionKey};
use crate::{Defect, DefectKind, Exporter, Output};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::time::HOUR_MS;
use splitpath_record::{DatedQuality, SourceQuality, UntilV4};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) const MAX_SESSION_COUNT: usize = 512;
/// A session that is silent for this long while a tap listens has ended.
pub(super) const SESSION_LIFETIME_MS: u64 = HOUR_MS;
/// Longer than a standby keeps its copy of saved input.
pub(super) const CLOSED_SESSION_LIFETIME_MS: u64 = 60_000;
/// The largest difference between the delays of two copies of one message.
pub(super) const MAX_ARRIVAL_DIFFERENCE_MS: u64 = 5000;
/// A session has been replaced if another one of its origin has had a message this much later.
const REPLACEMENT_DELAY_MS: u64 = 10_000;
/// Another copy of the export is recognised unless it lacks all of this many latest messages.
pub(super) const RECENT_MESSAGE_COUNT: usize = 8;
/// The header and the first records identify a message.
const DIGESTED_BYTES: usize = 128;
const MAX_RESUMPTION_COUNT: usize = 4;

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
    /// The sender of the latest message.
    pub exporter: Exporter,
    /// See `SessionEntry::relay_index`.
    #[serde(with = "splitpath_record::since_v4")]
    pub relay_index: u16,
}

impl SenderKey {
    pub fn new(exporter: Exporter, message: &ExportMessage) -> Self {
        Self {
            version: message.version,
            domain: message.domain,
            exporter,
            relay_index: 0,
        }
    }

    /// Returns `None` if the session's transport has ended.
    pub fn from_entry(key: &SessionKey, entry: &SessionEntry) -> Option<Self> {
        Some(Self {
            version: key.version,
            domain: key.domain,
            exporter: entry.transport?,
            relay_index: entry.relay_index,
        })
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
    pub received_ms: u64,
    /// The event times that records exported with the latest message can have.
    pub event_times_ms: Option<Range<u64>>,
    /// The arrival time of the oldest data that is read but waits for its template or options.
    pub pending_since_ms: Option<u64>,
    /// No tap listened for a while before this time, and no later message has shown what was missed.
    pub unproven_until_ms: Option<u64>,
    /// Another spool's collector wrote this entry.
    pub is_inherited: bool,
    /// The exporter has ended the session, so nothing after its latest message is missing.
    pub is_closed: bool,
    /// Like `unproven_until_ms`, but it stays when the gap is reported.
    #[serde(with = "splitpath_record::since_v3")]
    pub interrupted_until_ms: Option<u64>,
    /// The earliest export time of its messages, or 0 if that is unknown.
    #[serde(with = "splitpath_record::since_v3")]
    pub first_export_ms: u64,
    /// The first and the latest ones since this spool took over.
    #[serde(with = "splitpath_record::since_v3")]
    pub resumptions: Vec<Resumption>,
    /// From `encode_session_state`, or empty.
    #[serde(with = "super::session_state::versioned_state")]
    pub state: Bytes,
    #[serde(with = "splitpath_record::since_v4")]
    succession: UntilV4<Option<Succession>>,
    #[serde(with = "splitpath_record::since_v4")]
    address_change: UntilV4<Option<AddressChange>>,
    /// The collector may have decoded later messages in a run without this link.
    #[serde(with = "splitpath_record::since_v4")]
    pub is_omitted: bool,
    /// The tap has stopped before the end of this text stream.
    #[serde(with = "splitpath_record::since_v4")]
    pub is_truncated: bool,
    /// Identifies the data of `pending_since_ms`, while none of its records is emitted.
    #[serde(with = "splitpath_record::since_v4")]
    pub pending_summary: Option<PendingSummary>,
    #[serde(with = "splitpath_record::since_v4")]
    listening_marks: UntilV4<Vec<DatedQuality>>,
    #[serde(with = "splitpath_record::since_v5")]
    pub unscaled_mark: Option<UnscaledMark>,
    /// No tap has listened for a while since the latest message. See `Closure::Interrupted`.
    #[serde(with = "splitpath_record::since_v5")]
    pub has_listening_gap: bool,
}

impl SessionProgress {
    /// Returns whether the collector's session has had the same messages.
    pub fn follows_collector(&self) -> bool {
        !self.is_inherited && !self.is_omitted
    }

    /// Returns 0 before the first `copy_sequence`.
    pub fn get_newest_export_ms(&self) -> u64 {
        self.sequence.get_newest().map_or(0, |newest| newest.time.unix_ms)
    }

    pub fn copy_sequence(&mut self, session: &Session) {
        self.sequence.clone_from(&session.sequence);
        // They would only enlarge the position, which has `recent_digests`.
        self.sequence.update_messages(|message| message.digest = <_>::default());
        let export_ms = self.get_newest_export_ms();
        self.event_times_ms = session.profile.estimate_event_times(export_ms..export_ms);
    }

    /// Records a message that no earlier batch covers.
    pub fn add_message(&mut self, message: &ExportMessage, digest: MessageDigest, received_ms: u64) {
        let number = MessageNumber::from_message(message);
        let is_first = self.recent_digests[0] == MessageDigest::default();
        if is_first {
            self.constant_sequence = Some(message.sequence);
            self.first_export_ms = number.export_ms;
        }
        if is_first || self.is_inherited || self.interrupted_until_ms.is_some() {
            self.add_resumption(message, received_ms);
        }
        // A reordered message shortens the missed range, which must never include a message that was read.
        for resumption in self
            .resumptions
            .iter_mut()
            .filter(|resumption| resumption.has_missed(number))
        {
            resumption.first_read = number;
        }
        self.first_export_ms = self.first_export_ms.min(number.export_ms);
        self.constant_sequence.take_if(|sequence| *sequence != message.sequence);
        self.recent_digests.copy_within(..RECENT_MESSAGE_COUNT - 1, 1);
        self.recent_digests[0] = digest;
        self.received_ms = received_ms;
        // From here on, the collector reports what the sequence numbers show.
        self.unproven_until_ms = None;
        self.interrupted_until_ms = None;
        self.has_listening_gap = false;
        self.is_inherited = false;
        self.is_closed = false;
        self.is_omitted = false;
    }

    fn add_resumption(&mut self, message: &ExportMessage, received_ms: u64) {
        let has_gap = self.sequence.measure_distance(message) > Some(0);
        let first_missed = self
            .sequence
            .get_newest()
            .filter(|_| has_gap)
            .map(|newest| MessageNumber::after_message(&self.sequence, newest));
        if has_gap || self.resumptions.is_empty() {
            if self.resumptions.len() == MAX_RESUMPTION_COUNT {
                self.resumptions.remove(1);
            }
            let first_read = MessageNumber::from_message(message);
            (self.resumptions).push(Resumption::new(first_missed, first_read, received_ms));
        }
    }

    /// Returns whether `message` was sent while the process that saves this session was not listening.
    pub fn has_missed(&self, message: &ExportMessage) -> bool {
        let number = MessageNumber::from_message(message);
        self.resumptions.iter().any(|resumption| resumption.has_missed(number))
    }

    /// Returns whether a process that began to read at `started_ms` or later found `message` in its socket's buffer.
    pub fn was_buffered(&self, message: &ExportMessage, started_ms: u64) -> bool {
        let number = MessageNumber::from_message(message);
        (self.resumptions.iter())
            .any(|resumption| resumption.received_ms >= started_ms && resumption.first_read.is_up_to(number))
    }

    /// Returns whether the exporter has left this session for `other`, which has the same origin.
    pub fn is_replaced_by(&self, other: &Self) -> bool {
        other.received_ms > self.received_ms + REPLACEMENT_DELAY_MS
    }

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

    /// Returns whether the proof can tell from the numbers of the session `key` that messages are missing.
    pub fn has_counting_numbers(&self, key: &SenderKey) -> bool {
        *key != TEXT_STREAM_KEY && !self.sequence.has_constant_number()
    }

    /// Reports that input between the latest one and `until_ms` may be lost. Counting numbers leave that to the proof.
    pub fn report_listening_gap(&mut self, key: &SenderKey, until_ms: u64, output: &mut dyn Output) {
        self.has_listening_gap = self.has_counting_numbers(key);
        self.count_listening_gap(key, until_ms, !self.has_listening_gap, output);
    }

    pub fn count_listening_gap(&self, key: &SenderKey, until_ms: u64, is_marked: bool, output: &mut dyn Output) {
        let SenderKey { exporter, domain, .. } = key;
        let cause =
            format!("no sequence number of {exporter}, domain {domain}, shows what was sent while no tap saved");
        let quality = SourceQuality {
            listening_gaps: 1,
            loss_marks: is_marked.into(),
            ..SourceQuality::default()
        };
        self.report_loss(quality, &cause, self.received_ms..until_ms, output);
    }

    pub fn estimate_event_times(&self, received_ms: Range<u64>) -> Range<u64> {
        let Range { start, end } = self
            .event_times_ms
            .clone()
            .unwrap_or(self.received_ms..self.received_ms);
        start.saturating_sub(self.received_ms.saturating_sub(received_ms.start))
            ..end + received_ms.end.saturating_sub(self.received_ms)
    }
}
