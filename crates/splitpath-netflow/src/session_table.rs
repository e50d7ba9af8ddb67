//! Finds the session that a message belongs to.
//!
//! One host can run several exporting processes with the same domain and template ids, so the address alone does not
//! identify a session. One process can change its port, reconnect or begin a new file, so the transport session does
//! not either. A session therefore follows its sequence numbers from one transport session to the next.

use crate::exporter::Exporter;
use crate::message::ExportMessage;
use crate::metadata::ProcessMetadata;
use crate::sequence::SequenceTracker;
use crate::session::Session;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::IpAddr;

/// How long an exporter that begins anew is presumed to sample as before: the longest usual options refresh interval.
const PREVIOUS_SAMPLING_LIFETIME_MS: u64 = 35 * 60_000;
/// The number of ended sessions per address and domain that a later connection or file can continue.
const MAX_ENDED_SESSION_COUNT: usize = 32;
/// From a new port, a message that is further ahead of an open session belongs to another process.
const MAX_PORT_CHANGE_DISTANCE: u32 = 1024;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SessionKey {
    pub address: Option<IpAddr>,
    /// 0 for the rows of another collector.
    pub version: u16,
    pub domain: u32,
    /// Shared by the domains of one exporting process.
    pub process_id: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SessionEntry {
    /// `None` after the connection or file has ended.
    pub transport: Option<Exporter>,
    pub session: Session,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SessionTable {
    pub entries: BTreeMap<SessionKey, SessionEntry>,
    pub processes: BTreeMap<u64, ProcessMetadata>,
    last_process_id: u64,
}

impl SessionTable {
    /// Returns the sessions with the address of `exporter`, and the version and domain of `message`.
    fn iter_candidates(
        &self,
        exporter: Exporter,
        message: &ExportMessage,
    ) -> impl Iterator<Item = (&SessionKey, &SessionEntry)> {
        let first = SessionKey {
            address: exporter.get_address(),
            version: message.version,
            domain: message.domain,
            process_id: 0,
        };
        self.entries.range(
            first..=SessionKey {
                process_id: u64::MAX,
                ..first
            },
        )
    }

    /// Returns the session of `exporter`, or else the one whose sequence `message` continues.
    pub fn find_session(&self, exporter: Exporter, message: &ExportMessage) -> Option<SessionKey> {
        if let Some((key, _)) = self
            .iter_candidates(exporter, message)
            .find(|(_, entry)| entry.transport == Some(exporter))
        {
            return Some(*key);
        }
        let may_be_new_process = message.begins_with_templates() || message.version == 5;
        let measure_distance = |(key, entry): (&SessionKey, &SessionEntry)| {
            let distance = entry.session.sequence.measure_distance(message)?;
            let is_continued = match distance {
                _ if message.sequence == 0 && may_be_new_process => false,
                0 => true,
                _ => {
                    entry.transport.is_none()
                        || distance <= MAX_PORT_CHANGE_DISTANCE
                            && !may_be_new_process
                            && !entry.session.templates.is_empty()
                }
            };
            is_continued.then_some((distance, *key))
        };
        self.iter_candidates(exporter, message)
            .filter_map(measure_distance)
            .min()
            .map(|(_, key)| key)
    }

    /// Adds an empty session. It joins the newest process of `exporter`, unless that is `ended_process_id` or older.
    pub fn insert_session(
        &mut self,
        exporter: Exporter,
        version: u16,
        domain: u32,
        ended_process_id: u64,
    ) -> (SessionKey, &mut Session) {
        let create_key = |process_id| SessionKey {
            address: exporter.get_address(),
            version,
            domain,
            process_id,
        };
        let siblings = self
            .entries
            .iter()
            .filter(|(_, entry)| entry.transport == Some(exporter));
        let key = (siblings.map(|(key, _)| create_key(key.process_id)).max())
            .filter(|key| key.process_id > ended_process_id && !self.entries.contains_key(key))
            .unwrap_or_else(|| {
                self.last_process_id += 1;
                create_key(self.last_process_id)
            });
        self.processes.entry(key.process_id).or_default();
        let entry = self.entries.entry(key).or_default();
        (entry.transport, entry.session.sequence) = (Some(exporter), SequenceTracker::new(version));
        (key, &mut entry.session)
    }

    /// Adds the session that `message` begins. It replaces `restarted_key`, and takes from that session, or else from
    /// the latest one of its domain, what probably still holds.
    pub fn begin_session(
        &mut self,
        exporter: Exporter,
        message: &ExportMessage,
        restarted_key: Option<SessionKey>,
    ) -> SessionKey {
        let latest = self
            .iter_candidates(exporter, message)
            .max_by_key(|(_, entry)| entry.session.profile.last_received_ms);
        let previous_key = restarted_key.or(latest.map(|(key, _)| *key));
        let ended_process_id = restarted_key.map_or(0, |key| key.process_id);
        let (key, session) = self.insert_session(exporter, message.version, message.domain, ended_process_id);
        let mut session = std::mem::take(session);
        if let Some(previous_key) = previous_key {
            let SessionEntry {
                transport,
                session: previous,
            } = &self.entries[&previous_key];
            let previous_process = &self.processes[&previous_key.process_id];
            // Otherwise the previous session may belong to another process that is still running.
            let has_ended = restarted_key.is_some() || transport.is_none();
            let digests = previous
                .templates
                .values()
                .filter(|_| has_ended)
                .map(|template| template.digest)
                .collect();
            let expiry_ms = message.time.unix_ms + PREVIOUS_SAMPLING_LIFETIME_MS;
            session.metadata = previous.metadata.create_successor(previous_process, digests, expiry_ms);
            let is_same_boot = previous
                .sequence
                .get_newest()
                .is_some_and(|newest| newest.time.may_share_boot(message.time));
            if has_ended && is_same_boot {
                session.templates = previous.templates.clone();
                if exporter != Exporter::Local {
                    session.mark_templates_unconfirmed();
                }
            }
            if has_ended && self.processes[&key.process_id].application_names.is_empty() {
                self.processes.entry(key.process_id).or_default().application_names =
                    previous_process.application_names.clone();
            }
        }
        session.profile.complete_since_ms = message.time.unix_ms;
        session.metadata.first_export_ms = (message.sequence == 0).then_some(message.time.unix_ms);
        self.entries.entry(key).or_default().session = session;
        let ended = self
            .iter_candidates(exporter, message)
            .filter(|(_, entry)| entry.transport.is_none());
        let mut ended: Vec<_> = ended
            .map(|(key, entry)| (entry.session.profile.last_received_ms, *key))
            .collect();
        ended.sort_unstable();
        let old_keys = ended
            .into_iter()
            .rev()
            .skip(MAX_ENDED_SESSION_COUNT)
            .map(|(_, key)| key);
        old_keys.chain(restarted_key).for_each(|key| self.remove_session(key));
        key
    }

    pub fn remove_session(&mut self, removed_key: SessionKey) {
        self.entries.remove(&removed_key);
        if self.entries.keys().all(|key| key.process_id != removed_key.process_id) {
            self.processes.remove(&removed_key.process_id);
        }
    }

    pub fn list_keys(&self, is_selected: impl Fn(&SessionEntry) -> bool) -> Vec<SessionKey> {
        self.entries
            .iter()
            .filter(|(_, entry)| is_selected(entry))
            .map(|(key, _)| *key)
            .collect()
    }
}
