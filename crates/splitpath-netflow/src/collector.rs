//! Keeps the sessions of all exporters apart, and bounds their memory.

use crate::evidence::EvidenceBuffer;
use crate::flow::FlowConverter;
use crate::interim::InterimTable;
use crate::message::Message;
use crate::session::Session;
use crate::{CollectorSettings, Defect, DefectKind, Observation, Output};
use serde::{Deserialize, Serialize};
use splitpath_record::Address;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAX_SESSION_COUNT: usize = 512;
/// The limit on data that waits for a template or a sampling interval.
const MAX_PENDING_BYTES: usize = 256 << 20;

/// A transport session. Templates apply only within the session that sent them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Exporter {
    /// A file or standard input.
    Local,
    Udp(SocketAddr),
    Tcp(SocketAddr),
}

impl std::fmt::Display for Exporter {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Local => formatter.write_str("local input"),
            Self::Udp(address) => write!(formatter, "UDP {address}"),
            Self::Tcp(address) => write!(formatter, "TCP {address}"),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct SessionKey {
    exporter: Exporter,
    version: u16,
    domain: u32,
}

/// The decoding state of any number of exporters.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Collector {
    /// A changed field mapping applies to a template when the exporter next sends it.
    pub settings: CollectorSettings,
    sessions: BTreeMap<SessionKey, Session>,
    interim_table: InterimTable,
    #[serde(skip)]
    evidence: EvidenceBuffer,
}

impl Collector {
    pub fn new(settings: CollectorSettings) -> Self {
        Self { settings, ..Self::default() }
    }

    /// Returns the replacement of a lost collector, which may have counted flows that began by `time_ms`.
    pub fn without_history(time_ms: u64) -> Self {
        let mut collector = Self::default();
        collector.interim_table.mark_incomplete(time_ms);
        collector
    }

    /// Returns whether no input has left any state.
    pub fn is_empty(&self) -> bool {
        self.sessions.is_empty()
    }

    /// Returns the stored form of the whole state.
    pub fn encode(&self) -> Vec<u8> {
        let mut encoded = Vec::new();
        postcard::to_extend(self, &mut encoded).expect("a collector is serializable");
        encoded
    }

    /// Inverts `encode`, of this or an earlier release.
    pub fn decode(encoded: &[u8]) -> anyhow::Result<Self> {
        Ok(postcard::from_bytes(encoded)?)
    }

    /// Decodes one whole message, and any earlier data that waited for it.
    pub fn decode_message(&mut self, exporter: Exporter, bytes: &[u8], received_ms: u64, output: &mut dyn Output) {
        let message = match Message::parse(bytes) {
            Ok(message) => message,
            Err(error) => {
                return output.report_defect(&Defect::from_undecodable(&format!("invalid header: {error}"), bytes));
            }
        };
        let Message { version, domain, sequence, .. } = message;
        let key = SessionKey { exporter, version, domain };
        if self.sessions.len() >= MAX_SESSION_COUNT && !self.sessions.contains_key(&key) {
            let sessions = self.sessions.iter();
            let evicted = sessions.min_by_key(|(_, session)| (session.has_templates(), session.last_received_ms));
            let evicted_key = evicted.map(|(key, _)| *key);
            self.remove_sessions(|key| Some(*key) == evicted_key, output);
        }
        self.interim_table.evict_old_entries(received_ms);
        let (session, mut converter) = self.open_session(key, output);
        session.last_received_ms = received_ms;
        if matches!(exporter, Exporter::Udp(_)) && !session.sequence.insert_message(bytes) {
            return;
        }
        let counts = session.decode_message(message, &mut converter);
        let has_pending_sets = session.pending_bytes > 0;
        if let Some(previous_sequence) = session.sequence.find_gap(version, sequence, counts) {
            let cause = format!("sequence number {sequence} follows {previous_sequence} in domain {domain}");
            output.report_defect(&Defect { kind: DefectKind::SequenceGap, cause: &cause, content: &[] });
        }
        if has_pending_sets {
            self.limit_pending_bytes(output);
        }
    }

    /// Stops waiting for templates that are overdue at `now_ms`; `u64::MAX` ends all waiting. Returns the time before
    /// which all received messages are now completely decoded.
    pub fn expire_pending_sets(&mut self, now_ms: u64, output: &mut dyn Output) -> u64 {
        let timeout_ms = self.settings.template_timeout_ms;
        let waiting = self.sessions.iter().filter(|(_, session)| session.pending_bytes > 0);
        let keys: Vec<SessionKey> = waiting.map(|(key, _)| *key).collect();
        keys.into_iter().fold(now_ms, |decoded_until_ms, key| {
            let (session, mut converter) = self.open_session(key, output);
            session.expire_sets(now_ms, timeout_ms, &mut converter);
            decoded_until_ms.min(session.get_oldest_pending_ms().unwrap_or(u64::MAX))
        })
    }

    /// Removes the templates of an exporter that has closed its stream.
    pub fn close_exporter(&mut self, exporter: Exporter, output: &mut dyn Output) {
        self.remove_sessions(|key| key.exporter == exporter, output);
    }

    /// Closes the streams that were open when the previous process ended. Sequence numbers start again in a new stream,
    /// so they cannot show what was lost in between. Each stream therefore counts as one gap.
    pub fn close_interrupted_streams(&mut self, output: &mut dyn Output) {
        while let Some(key) = self.sessions.keys().find(|key| !matches!(key.exporter, Exporter::Udp(_))) {
            let cause = format!("the tap stopped while {} was open", key.exporter);
            output.report_defect(&Defect { kind: DefectKind::SequenceGap, cause: &cause, content: &[] });
            self.close_exporter(key.exporter, output);
        }
    }

    /// Declares that another collector may have counted messages before `time_ms` that this one has not seen. Running
    /// totals of the flows that began by then are marked as estimates, and waiting data is discarded.
    pub fn mark_history_incomplete(&mut self, time_ms: u64, output: &mut dyn Output) {
        self.interim_table.mark_incomplete(time_ms);
        self.sessions.values_mut().for_each(|session| session.discard_pending_sets(output));
    }

    fn remove_sessions(&mut self, is_removed: impl Fn(&SessionKey) -> bool, output: &mut dyn Output) {
        for key in self.sessions.keys().copied().filter(is_removed).collect::<Vec<_>>() {
            let (session, mut converter) = self.open_session(key, output);
            session.expire_sets(u64::MAX, 0, &mut converter);
            self.sessions.remove(&key);
        }
    }

    fn limit_pending_bytes(&mut self, output: &mut dyn Output) {
        while self.sessions.values().map(|session| session.pending_bytes).sum::<usize>() > MAX_PENDING_BYTES
            && let Some((&key, _)) = self.sessions.iter().max_by_key(|(_, session)| session.pending_bytes)
        {
            let (session, mut converter) = self.open_session(key, output);
            session.expire_sets(session.get_oldest_pending_ms().unwrap_or(u64::MAX), 0, &mut converter);
        }
    }

    fn open_session<'a>(
        &'a mut self,
        key: SessionKey,
        output: &'a mut dyn Output,
    ) -> (&'a mut Session, FlowConverter<'a>) {
        // A flow's records continue when its exporter reconnects from another port.
        let address = match key.exporter {
            Exporter::Local => Address::default(),
            Exporter::Udp(address) | Exporter::Tcp(address) => address.ip().into(),
        };
        let converter = FlowConverter {
            options: &self.settings.options,
            interim_table: &mut self.interim_table,
            evidence: &mut self.evidence,
            exporter_hash: xxh3_64_with_seed(&address.0, key.domain.into()),
            origin: Observation {
                exporter: (key.exporter != Exporter::Local).then_some(address),
                domain: key.domain,
                ..Observation::default()
            },
            output,
        };
        (self.sessions.entry(key).or_default(), converter)
    }
}
