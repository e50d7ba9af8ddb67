//! What a collector knows about messages and running totals that files deliver again.

use crate::interim::InterimTable;
use crate::message::{EXPORT_TIME_RESOLUTION_MS, ExportMessage};
use crate::sampling::MAX_OPTIONS_INTERVAL_MS;
use crate::sequence::{MessageSummary, SequenceTracker};
use crate::session::report_displaced_bytes;
use crate::session_table::{SessionEntry, SessionKey};
use crate::template::TemplateDefinition;
use crate::{Collector, Exporter, FileFindings, Output};

/// Identifies the export of an observation domain without its address, which files lack.
#[derive(Clone)]
pub struct DomainTemplates {
    pub(crate) domain: u32,
    pub(crate) export_ms: u64,
    pub(crate) definitions: Vec<TemplateDefinition>,
}

impl FileFindings {
    /// Returns the time before which an increase can include a total that the collector of resent files has not read.
    /// Returns `None` if the file has no messages, which would show that.
    pub fn get_unread_until_ms(&self) -> Option<u64> {
        let unchecked_until_ms = self.unchecked_increases_ms.as_ref().map_or(0, |time_ms| time_ms.end);
        (self.get_export_times_ms()).map(|_| self.unread_until_ms.max(unchecked_until_ms))
    }

    /// Returns the least and the greatest export time of the file's messages.
    pub fn get_export_times_ms(&self) -> Option<[u64; 2]> {
        self.messages.get_export_times_ms()
    }

    /// Returns whether earlier files have had all of the file's messages.
    pub fn has_only_repeated_messages(&self) -> bool {
        self.get_export_times_ms().is_some() && self.earlier_messages.contains_messages(&self.messages)
    }

    /// Returns the ids of the sequence numbers at which the file begins (even) and ends (odd). A file directly follows
    /// another one if an id of each differs only in bit 0.
    pub fn list_boundary_ids(&self) -> Vec<u64> {
        let mut ids = Vec::from_iter(self.messages.compute_boundary_ids().into_iter().flatten());
        ids.dedup();
        ids
    }

    /// Returns whether the file has records without a rate that can be from one of `sampled_domains`.
    pub fn lacks_rates_of(&self, sampled_domains: &[DomainTemplates]) -> bool {
        self.unscaled_domains.iter().any(|own| {
            sampled_domains.iter().any(|sampled| {
                own.domain == sampled.domain
                    && own.export_ms <= sampled.export_ms + MAX_OPTIONS_INTERVAL_MS
                    && own
                        .definitions
                        .iter()
                        .any(|definition| sampled.definitions.contains(definition))
            })
        })
    }
}

impl InterimTable {
    /// Adds a decoded `message` to `counted_messages`. `overtaken_count` is that of the findings before it.
    pub fn add_file_message(
        &mut self,
        domain: u32,
        message: MessageSummary,
        sequence: &SequenceTracker,
        overtaken_count: u64,
    ) {
        if self.unknown_until_ms == 0 {
            return;
        }
        let findings = &mut self.file_findings;
        let increases_ms = findings.unchecked_increases_ms.take();
        if self.counted_messages.contains_message(domain, message) {
            findings.overtaken_count = overtaken_count;
            return;
        }
        let first = self.counted_messages.add_message(domain, message, sequence);
        findings.has_detached_message |= first.digest == message.digest;
        if let Some(increases_ms) = increases_ms {
            // The clock of the headers can be behind that of the records.
            let lead_ms = increases_ms.end.saturating_sub(message.time.unix_ms);
            let read_from_ms = first.time.unix_ms + EXPORT_TIME_RESOLUTION_MS + lead_ms;
            if increases_ms.start < read_from_ms {
                findings.unread_until_ms = findings.unread_until_ms.max(read_from_ms);
            }
        }
    }
}

impl Collector {
    /// Returns whether a file's `message` was received before, and would leave a gap in the ended session at `index`.
    pub(crate) fn skips_received_messages(&self, index: usize, message: &ExportMessage) -> bool {
        let entry = &self.sessions.entries[index];
        entry.transport.is_none()
            && entry.session.sequence.measure_distance(message) > Some(0)
            && (self.file_messages.find_range_end(message).is_some()
                || (entry.session.sequence.get_newest())
                    .is_some_and(|newest| self.file_announcements.is_in_other_sequence(message, newest)))
    }

    /// Adds the session that a file's `message` begins. If an earlier file had that message, the session gets the
    /// templates and options of that file, so that both give the same records.
    pub(crate) fn begin_file_session(&mut self, message: &ExportMessage) -> SessionKey {
        let local_address = self.settings.options.local_address;
        let original = self.file_messages.find_range_end(message).and_then(|last| {
            let measure_distance = |(key, entry): (&SessionKey, &SessionEntry)| {
                let newest = entry
                    .session
                    .sequence
                    .get_newest()
                    .filter(|newest| last.precedes(*newest))?;
                Some((newest.sequence.wrapping_sub(last.sequence), *key))
            };
            let iter_candidates = || {
                (self.sessions.iter_candidates(Exporter::Local, message))
                    .filter(|(_, entry)| entry.identity.may_have_address(local_address))
            };
            let (_, key) = iter_candidates().filter_map(measure_distance).min()?;
            // The session of `key` can itself have begun with `message`, in an overlap with an earlier one.
            let is_mid_session = iter_candidates().any(|(_, SessionEntry { session, identity, .. })| {
                identity.first_export_ms < message.time.unix_ms && session.profile.has_repeated_starts
            });
            Some((
                self.sessions.entries[&key].session.clone(),
                is_mid_session,
                self.sessions.processes[&key.process_id].clone(),
            ))
        });
        let key = self
            .sessions
            .begin_session(Exporter::Local, local_address, message, None);
        if let Some((original_session, is_mid_session, original_process)) = original {
            let index = self.sessions.open_entry(key);
            let session = &mut self.sessions.entries[index].session;
            session.profile.has_repeated_starts |= is_mid_session && original_session.profile.has_repeated_starts;
            session.templates = original_session.templates;
            session.metadata = original_session.metadata;
            session.has_wait_timed_out = original_session.has_wait_timed_out;
            self.sessions.processes.insert(key.process_id, original_process);
        } else if self.file_messages.find_range_end(message).is_none()
            && self.file_messages.has_concurrent_sequence(message)
        {
            // The sampling rate of another router says nothing about this one.
            let index = self.sessions.open_entry(key);
            self.sessions.entries[index].session.metadata = <_>::default();
        }
        key
    }

    /// Removes the session `key` of a file if another one has ended with the same message and state. Otherwise each
    /// repeated file would enlarge the stored state.
    pub(crate) fn remove_repeated_session(&mut self, key: SessionKey) {
        let encode_end = |SessionEntry { session, .. }: &SessionEntry| {
            let digests = Vec::from_iter(session.templates.iter().map(|(id, template)| (id, template.digest)));
            let metadata = &session.metadata;
            postcard::to_vec(&(
                session.sequence.get_newest(),
                digests,
                &metadata.sampling,
                metadata.boot_ms,
            ))
            .ok()
        };
        let encoded_end = encode_end(&self.sessions.entries[&key]);
        if self.sessions.entries.iter().any(|(other_key, other)| {
            *other_key != key
                && SessionKey {
                    process_id: key.process_id,
                    ..*other_key
                } == key
                && encode_end(other) == encoded_end
        }) {
            self.sessions.remove_session(key);
        }
    }

    /// Returns the findings since the previous call.
    pub fn take_file_findings(&mut self) -> FileFindings {
        let findings = std::mem::take(&mut self.interim_table.file_findings);
        (self.interim_table.file_findings.earlier_messages).copy_messages(&self.file_messages);
        FileFindings {
            sequence_id: self.file_messages.compute_sequence_id(&findings.messages),
            is_continuation: self.get_unknown_until_ms() == 0
                && findings.earlier_messages.is_continued_by(&findings.messages),
            ..findings
        }
    }

    /// Returns the time up to which totals may have been saved or withdrawn without this collector.
    pub fn get_unknown_until_ms(&self) -> u64 {
        self.interim_table.unknown_until_ms
    }

    /// For the collector of resent files, returns whether the file with `findings` is the next one of a series that is
    /// sent again. The collector that has found them must have had its last messages, or later ones.
    pub fn awaits_late_file(&self, findings: &FileFindings) -> bool {
        findings.earlier_messages.reaches_messages(&findings.messages)
            && self.file_messages.is_continued_by(&findings.messages)
    }

    /// For the collector of resent files, returns whether it has had a message since the latest withdrawal.
    pub fn has_counted_messages(&self) -> bool {
        self.interim_table.counted_messages.get_export_times_ms().is_some()
    }

    pub fn extend_unknown_time(&mut self, until_ms: u64) {
        self.interim_table.unknown_until_ms = self.get_unknown_until_ms().max(until_ms);
    }

    pub fn count_totals_bytes(&self) -> usize {
        self.interim_table.totals.count_entry_bytes()
    }

    /// Evicts the oldest running totals beyond `max_bytes`. The next totals of their flows mark their intervals.
    pub fn limit_totals(&mut self, max_bytes: usize) {
        self.interim_table.limit_totals(max_bytes);
    }

    /// Returns a new collector with only the running totals and interim records of this one.
    pub fn into_open_flows(mut self) -> Self {
        let mut collector = Self::default();
        self.take_file_findings();
        collector.interim_table = self.interim_table;
        collector
    }

    /// Follows `later`, a copy that has decoded one more file with `findings`, and whose marks were not reported. Takes its
    /// sessions and totals. If that file has no newer message, takes only the totals that it has added or advanced, and
    /// what it has decoded differently because it `has_other_options` than before.
    pub fn advance_to_copy(
        &mut self,
        later: Self,
        findings: &FileFindings,
        has_other_options: bool,
        output: &mut dyn Output,
    ) {
        if let Some(time_ms) = findings.displaced_ms.clone() {
            report_displaced_bytes(time_ms, output);
        }
        self.file_messages.copy_messages(&later.file_messages);
        let get_time_ms = |entry: &SessionEntry| entry.session.profile.last_received_ms;
        let get_number = |entry: &SessionEntry| entry.session.sequence.get_newest().map(|newest| newest.sequence);
        let latest_ms = self.sessions.entries.values().map(get_time_ms).max();
        if later.sessions.entries.iter().any(|(key, entry)| {
            Some(get_time_ms(entry)) >= latest_ms
                && self.sessions.entries.get(key).and_then(get_number) != get_number(entry)
        }) {
            self.sessions.clone_from(&later.sessions);
            self.interim_table = later.interim_table;
        } else {
            // An evicted total can have been a later one.
            let min_end_ms = if has_other_options {
                0
            } else {
                self.interim_table.evicted_until_ms
            };
            self.interim_table.copy_totals(&later.interim_table, |total, own| {
                total.end_ms > min_end_ms
                    && own.is_none_or(|own| {
                        own.end_ms < total.end_ms
                            || own.stated_start != total.stated_start && own.end_ms != total.end_ms
                    })
            });
            if has_other_options {
                self.interim_table.deltas = later.interim_table.deltas;
            }
        }
        if has_other_options {
            for (key, entry) in &mut self.sessions.entries {
                let mut copies = later.sessions.entries.iter().rev();
                if let Some((_, copy)) = copies.find(|(other_key, other)| {
                    (
                        other_key.address,
                        other_key.domain,
                        get_number(other),
                        get_time_ms(other),
                    ) == (key.address, key.domain, get_number(entry), get_time_ms(entry))
                }) {
                    entry.session.templates.clone_from(&copy.session.templates);
                }
            }
        }
        // A file that was missing can replace withdrawn time, and the files after it need its templates and rates.
        if has_other_options || !findings.earlier_messages.contains_messages(&findings.messages) {
            self.file_announcements = later.file_announcements;
        }
    }

    /// Takes the counters of the totals that `resent` has reached too, with other options.
    pub fn correct_totals(&mut self, resent: &Self) {
        self.interim_table.copy_totals(&resent.interim_table, |total, own| {
            !total.state.lacks_history
                && own.is_some_and(|own| (own.stated_start, own.end_ms) == (total.stated_start, total.end_ms))
        });
    }

    /// Keeps the marks of `previous`, of which this collector is a copy that has decoded one more file without reporting its own.
    pub fn keep_reported_marks(&mut self, previous: Self) {
        self.file_messages.undecoded_files = previous.file_messages.undecoded_files;
    }

    /// Returns whether the interim deltas of an exporter have repeated the starts of their flows.
    pub fn has_repeated_starts(&self) -> bool {
        (self.sessions.entries.values()).any(|entry| entry.session.profile.has_repeated_starts)
    }
}
