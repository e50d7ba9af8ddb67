//! Marks the records that a session has counted as unsampled, if the session that replaces it announces a rate for them.
//!
//! The new session can also be a second process of the same host. The mark is therefore retracted if the old one continues,
//! which an assumption could not be.

use super::progress::ExportProgress;
use super::session_progress::{SenderKey, SessionProgress};
use crate::message::ExportMessage;
use crate::output::report_mark;
use crate::profile::report_estimate;
use crate::session_table::SessionKey;
use crate::warning::Warning;
use crate::{Collector, Output};
use serde::{Deserialize, Serialize};
use splitpath_record::SourceQuality;
use splitpath_record::time::INTERVAL_MS;
use std::ops::Range;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct UnscaledMark {
    marked_ms: Range<u64>,
    /// A message from this export time on shows that the session was not replaced.
    export_ms: u64,
    /// The event times and the bytes per interval of the records, until they are reported as estimates.
    traffic: Option<(Range<u64>, u128)>,
}

impl SessionProgress {
    #[inline]
    pub fn retract_unscaled_mark(&mut self, export_ms: u64, output: &mut dyn Output) {
        if let Some(mark) = self.unscaled_mark.take_if(|mark| export_ms >= mark.export_ms) {
            let cause = "the new session has not replaced the previous one";
            report_mark(SourceQuality::new_mark().to_retraction(), cause, mark.marked_ms, output);
        }
    }
}

impl ExportProgress {
    /// Follows a `message` of `sender` that has announced a rate in the session `key`.
    #[cold]
    pub(super) fn mark_unscaled_predecessors(
        &mut self,
        (key, sender): (SessionKey, SenderKey),
        message: &ExportMessage,
        collector: &Collector,
        output: &mut dyn Output,
    ) {
        let (entry, process) = (
            &collector.sessions.entries[&key],
            &collector.sessions.processes[&key.process_id],
        );
        let first_export_ms = entry.identity.first_export_ms;
        let first_received_ms = (self.sessions.get(&sender))
            .and_then(|session| session.resumptions.first())
            .map_or(u64::MAX, |first| first.received_ms);
        for (other_key, other) in collector.sessions.iter_candidates(sender.exporter, message) {
            let (profile, newest_ms) = (&other.session.profile, other.get_newest_export_ms());
            if let Some(session) = SenderKey::from_entry(other_key, other)
                .filter(|other_sender| *other_sender != sender)
                .and_then(|other_sender| self.sessions.get_mut(&other_sender))
                // After a reboot, the clock can be behind.
                && (newest_ms <= first_export_ms || session.received_ms < first_received_ms)
                && !session.is_closed
                && session.unscaled_mark.is_none()
                && let Some(export_ms) = (profile.exact_periods.clone())
                    .take_sampled_period(|query| entry.session.metadata.find_possible_rate(query, process))
                && let Some(marked_ms) = profile.estimate_event_times(export_ms.clone())
            {
                let cause = Warning::LateSampling.get_description();
                report_mark(SourceQuality::new_mark(), cause, marked_ms.clone(), output);
                session.unscaled_mark = Some(UnscaledMark {
                    marked_ms,
                    export_ms: first_export_ms.max(newest_ms),
                    traffic: profile.estimate_unscaled_bytes(export_ms),
                });
            }
        }
    }

    /// Makes estimates of those records once the origin of `key` has reached `export_ms` without their session. Unlike
    /// a mark, an estimate cannot be retracted if that session continues.
    pub(super) fn report_unscaled_predecessors(&mut self, key: &SenderKey, export_ms: u64, output: &mut dyn Output) {
        let previous_ms = self.sessions.get(key).map_or(0, SessionProgress::get_newest_export_ms);
        if previous_ms / INTERVAL_MS >= export_ms / INTERVAL_MS {
            return;
        }
        for (_, session) in (self.sessions.iter_mut()).filter(|(other, _)| other.has_same_origin(key) && *other != key)
        {
            if let Some(mark) = &mut session.unscaled_mark
                && mark.export_ms + 2 * INTERVAL_MS <= export_ms
                && let Some((time_ms, byte_count)) = mark.traffic.take()
            {
                report_estimate(time_ms, byte_count, Warning::LateSampling.get_description(), output);
            }
        }
    }
}
