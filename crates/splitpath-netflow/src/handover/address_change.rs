//! Marks what is lost or counted twice if a session at a new address has replaced another, without continuing it exactly.
//!
//! The new session can also be an added router. The mark is therefore retracted if the old one continues.

use super::progress::ExportProgress;
use super::session_progress::{SenderKey, SessionProgress};
use super::succession::report_mark;
use crate::message::ExportMessage;
use crate::session_table::MIN_OVERLAP_MS;
use crate::{Collector, Exporter, Output};
use serde::{Deserialize, Serialize};
use splitpath_record::SourceQuality;
use splitpath_record::time::{INTERVAL_MS, align_down};
use std::ops::Range;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct AddressChange {
    /// The export time of the new session's first message.
    export_ms: u64,
    /// Its number, if that can follow the old session's, until the old session has another message.
    sequence: Option<u32>,
    marked_ms: Option<Range<u64>>,
}

impl AddressChange {
    fn extend_mark(&mut self, added_ms: Range<u64>, output: &mut dyn Output) {
        let known_ms = self.marked_ms.as_ref().unwrap_or(&added_ms);
        let time_ms = align_down(known_ms.start.min(added_ms.start), INTERVAL_MS)
            ..known_ms.end.max(added_ms.end).next_multiple_of(INTERVAL_MS);
        if self.marked_ms.as_ref() != Some(&time_ms) {
            self.retract_mark("the mark of a change of address is extended", output);
            let cause = "an exporter may have changed its address, and lost messages or repeated running totals";
            report_mark(SourceQuality::new_mark(), cause, time_ms.clone(), output);
            self.marked_ms = Some(time_ms);
        }
    }

    fn retract_mark(&mut self, cause: &str, output: &mut dyn Output) {
        if let Some(time_ms) = self.marked_ms.take() {
            report_mark(SourceQuality::new_mark().to_retraction(), cause, time_ms, output);
        }
    }
}

impl SessionProgress {
    /// Retracts the mark if `message` shows that this session continues beside the new one.
    #[inline]
    pub fn check_address_change(&mut self, message: &ExportMessage, output: &mut dyn Output) {
        let Some(change) = &mut self.address_change else {
            return;
        };
        let has_returned =
            (change.sequence.take()).is_some_and(|number| message.sequence.wrapping_sub(number).cast_signed() > 0);
        if has_returned {
            // The export has come back to its first address, so the mark is final.
            self.address_change = None;
        } else if message.time.unix_ms > change.export_ms {
            change.retract_mark("the new address is that of another exporter", output);
            self.address_change = None;
        }
    }
}

impl ExportProgress {
    /// Finds the sessions of other origins that the new session `key`, whose first message is `message`, may have
    /// replaced. Marks the gap after the one with the nearest number, or before an initial number after the latest one.
    #[cold]
    pub(super) fn mark_address_change(
        &mut self,
        key: SenderKey,
        message: &ExportMessage,
        collector: &Collector,
        output: &mut dyn Output,
    ) {
        if key.exporter == Exporter::Local || self.sessions.keys().any(|other| other.has_same_origin(&key)) {
            return;
        }
        let is_initial = message.sequence <= 1;
        let is_candidate = |other: &SenderKey, session: &SessionProgress| {
            ((other.version, other.domain) == (key.version, key.domain)
                || is_initial && other.exporter.get_address() == key.exporter.get_address())
                && other.exporter != Exporter::Local
                && session.follows_collector()
                && !session.is_replaced()
        };
        for (session_key, entry) in &collector.sessions.entries {
            if let Some(other) = SenderKey::from_entry(session_key, entry)
                && let Some(session) = self
                    .sessions
                    .get_mut(&other)
                    .filter(|session| is_candidate(&other, session))
            {
                session.copy_sequence(&entry.session);
            }
        }
        let export_ms = message.time.unix_ms;
        let has_same_address = |other: &SenderKey| other.exporter.get_address() == key.exporter.get_address();
        // An export is reconfigured either at its address, or to a new one, so each of the two groups has a latest session.
        let latest_ms = [false, true].map(|is_same_address| {
            (self.sessions.iter())
                .filter(|(other, session)| is_candidate(other, session) && has_same_address(other) == is_same_address)
                .map(|(_, session)| session.get_newest_export_ms())
                .max()
        });
        let candidates = Vec::from_iter(self.sessions.iter_mut().filter(|(other, session)| {
            is_candidate(other, session)
                && (session.first_export_ms + MIN_OVERLAP_MS..=export_ms).contains(&session.get_newest_export_ms())
                && session.sequence.may_share_boot(message)
        }));
        let measure_distance = |session: &SessionProgress| {
            session
                .sequence
                .measure_distance(message)
                .filter(|_| message.sequence > 1)
        };
        let min_distance = candidates
            .iter()
            .filter_map(|(_, session)| measure_distance(session))
            .min();
        if min_distance == Some(0) {
            return;
        }
        for (other, session) in candidates {
            let has_gap = min_distance.is_some() && measure_distance(session) == min_distance;
            // A reconfigured export begins its numbers again.
            let is_reconfigured = is_initial
                && !session.is_closed
                && Some(session.get_newest_export_ms()) == latest_ms[usize::from(has_same_address(other))];
            let silence_ms = export_ms - session.get_newest_export_ms();
            let time_ms = session.estimate_event_times(session.received_ms..session.received_ms + silence_ms);
            let change = session.address_change.get_or_insert(AddressChange {
                export_ms,
                sequence: None,
                marked_ms: None,
            });
            if has_gap {
                change.sequence.get_or_insert(message.sequence);
            }
            // At one address this is a restart, whose datagrams can be lost in any time. Another router can take over at once.
            let is_restart = has_same_address(other) && matches!(other.exporter, Exporter::Udp(_));
            if has_gap || is_reconfigured && (is_restart || silence_ms > MIN_OVERLAP_MS) {
                change.extend_mark(time_ms, output);
            }
        }
    }

    /// Marks the running totals that a new session has counted from their start, if a replaced one may have had them.
    pub(super) fn mark_repeated_totals(&mut self, collector: &Collector, output: &mut dyn Output) {
        for (key, session) in &mut self.sessions {
            let newest_ms = session.get_newest_export_ms();
            let Some(change) = &mut session.address_change else {
                continue;
            };
            for (other, entry) in &collector.sessions.entries {
                if (other.version, other.domain) == (key.version, key.domain)
                    && entry.identity.first_export_ms >= change.export_ms
                    && entry.identity.first_address.is_none()
                    && other.address != key.exporter.get_address()
                    && let Some(time_ms) = entry.session.profile.first_totals_ms.clone()
                    && time_ms.start < newest_ms
                {
                    change.extend_mark(time_ms, output);
                }
            }
        }
    }
}
