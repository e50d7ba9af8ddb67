//! Tells whether the process that saves an export has had a message of another copy.

use super::session_progress::{
    CLOSED_SESSION_LIFETIME_MS, MAX_ARRIVAL_DIFFERENCE_MS, MAX_SESSION_COUNT, SESSION_LIFETIME_MS, SenderKey,
    SessionProgress,
};
use crate::message::ExportMessage;
use crate::session_table::SessionEntry;
use crate::{Collector, Defect, DefectKind, Exporter, Output};
use splitpath_record::SourceQuality;
use std::ops::Range;

/// Two sessions whose messages alternate for less than this can be one exporter that has restarted.
const MIN_CONCURRENCY_MS: u64 = 2 * MAX_ARRIVAL_DIFFERENCE_MS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageStatus {
    /// The other process has saved the message, or has reported it as lost on the network.
    Settled,
    /// The other process was not listening, and reports that. A takeover would save the message.
    Missed,
    /// The other process cannot know that the message exists.
    Unseen,
}

/// `sessions` and `drained_ms` are the other process's progress. `collector` has decoded the earlier messages of this
/// copy. The message must have arrived well before `drained_ms`.
pub(super) fn find_message_status<'a>(
    sessions: impl ExactSizeIterator<Item = (&'a SenderKey, &'a SessionProgress)> + Clone,
    drained_ms: u64,
    collector: &Collector,
    (exporter, bytes, received_ms): (Exporter, &[u8], u64),
) -> MessageStatus {
    let lifetime_ms = match exporter {
        Exporter::Udp(_) => SESSION_LIFETIME_MS,
        Exporter::Tcp(_) => CLOSED_SESSION_LIFETIME_MS,
        Exporter::Local => return MessageStatus::Settled,
    };
    let Some(message) = ExportMessage::parse(bytes).ok().filter(ExportMessage::has_data) else {
        return MessageStatus::Settled;
    };
    let key = SenderKey::new(exporter, &message);
    let export_ms = message.time.unix_ms;
    let may_be_forgotten =
        sessions.len() >= MAX_SESSION_COUNT || received_ms + lifetime_ms - MAX_ARRIVAL_DIFFERENCE_MS <= drained_ms;
    let sessions = sessions.filter(|(other, _)| (other.version, other.domain) == (key.version, key.domain));
    let mut same_origin = sessions
        .clone()
        .filter(|(other, _)| other.has_same_origin(&key))
        .map(|(_, session)| session);
    let follows_interruption = |session: &SessionProgress| {
        session.interrupted_until_ms >= Some(received_ms)
            && export_ms >= session.get_newest_export_ms()
            && !session.sequence.contains_number(message.sequence)
    };
    if same_origin
        .clone()
        .max_by_key(|session| session.received_ms)
        .is_some_and(follows_interruption)
        || same_origin.any(|session| session.has_missed(&message))
    {
        return MessageStatus::Missed;
    }
    // A router can send the other copy from an address that this process never sees.
    let may_be_copy = |other: &SenderKey| {
        let address = other.exporter.get_address();
        other.has_same_origin(&key) || collector.sessions.entries.keys().all(|own| own.address != address)
    };
    let spans_message = |session: &SessionProgress| {
        session.first_export_ms <= export_ms
            && (export_ms <= session.get_newest_export_ms() || received_ms <= session.received_ms)
    };
    if may_be_forgotten
        || sessions
            .clone()
            .any(|(other, session)| spans_message(session) && may_be_copy(other))
            && !is_unmatched_session(sessions.map(|(_, session)| session), collector, exporter, &message)
    {
        MessageStatus::Settled
    } else {
        MessageStatus::Unseen
    }
}

/// Returns whether more sessions of the domain of `message` alternate in `collector` than the other process has, and
/// each of its `saved_sessions` has sequence numbers that are nearer to another one's.
fn is_unmatched_session<'a>(
    saved_sessions: impl Iterator<Item = &'a SessionProgress> + Clone,
    collector: &Collector,
    exporter: Exporter,
    message: &ExportMessage,
) -> bool {
    let Some(own_key) = collector.sessions.find_session(exporter, message) else {
        return false;
    };
    let own_entry = &collector.sessions.entries[&own_key];
    let own = &own_entry.session;
    let is_established = |entry: &SessionEntry| {
        entry.session.has_flow_records
            && (entry.session.sequence.get_newest())
                .is_some_and(|newest| newest.time.unix_ms >= entry.identity.first_export_ms + MIN_CONCURRENCY_MS)
    };
    let concurrent = collector.sessions.entries.iter().filter_map(|(key, entry)| {
        let is_concurrent = *key != own_key
            && (key.version, key.domain) == (own_key.version, own_key.domain)
            && entry.transport.is_some_and(|transport| transport != Exporter::Local)
            && entry.session.profile.last_received_ms >= own.profile.last_received_ms
            && is_established(entry);
        entry.session.sequence.get_newest().filter(|_| is_concurrent)
    });
    let Some(min_export_ms) = concurrent.clone().map(|newest| newest.time.unix_ms).min() else {
        return false;
    };
    let mut active_sessions = saved_sessions.filter(|saved| {
        saved.received_ms + MIN_CONCURRENCY_MS >= own.profile.last_received_ms
            || saved.get_newest_export_ms() >= min_export_ms.min(message.time.unix_ms)
    });
    is_established(own_entry)
        && concurrent.clone().count() >= active_sessions.clone().count()
        && active_sessions.all(|saved| {
            let saved_number = saved.sequence.get_newest().map_or(0, |newest| newest.sequence);
            let measure_offset = |number: u32| number.wrapping_sub(saved_number).cast_signed().unsigned_abs();
            (concurrent.clone()).any(|newest| measure_offset(newest.sequence) <= measure_offset(message.sequence))
        })
}

/// Reports the loss of a message that is [`MessageStatus::Unseen`], and that `collector` has decoded.
pub fn report_unseen_message(collector: &Collector, exporter: Exporter, bytes: &[u8], output: &mut dyn Output) {
    let time_ms = ExportMessage::parse(bytes).ok().and_then(|message| {
        let entry = &collector.sessions.entries[&collector.sessions.find_session(exporter, &message)?];
        entry
            .session
            .profile
            .estimate_event_times(message.time.unix_ms..message.time.unix_ms)
    });
    report_unseen_time(exporter, time_ms, output);
}

/// For such a message, returns the event times from the other process's last message of its exporter to the first one
/// of this copy. Neither has the messages between those, and after a restart the next saved number need not show that.
pub(super) fn find_uncovered_times<'a>(
    sessions: impl Iterator<Item = (&'a SenderKey, &'a SessionProgress)>,
    collector: &Collector,
    exporter: Exporter,
    bytes: &[u8],
) -> Option<Range<u64>> {
    let message = ExportMessage::parse(bytes).ok()?;
    let key = SenderKey::new(exporter, &message);
    let entry = &collector.sessions.entries[&collector.sessions.find_session(exporter, &message)?];
    let same_origin = sessions.filter(|(other, _)| other.has_same_origin(&key));
    let last_ms = same_origin.map(|(_, session)| session.get_newest_export_ms()).max()?;
    let first_ms = entry.identity.first_export_ms;
    (entry.session.profile.estimate_event_times(last_ms..first_ms)).filter(|_| last_ms < first_ms)
}

pub(super) fn report_unseen_time(exporter: Exporter, time_ms: Option<Range<u64>>, output: &mut dyn Output) {
    let quality = SourceQuality {
        listening_gaps: 1,
        ..SourceQuality::new_mark()
    };
    output.report_defect(&Defect {
        kind: DefectKind::Loss(&quality),
        cause: &format!("messages of {exporter} reached only the standby"),
        content: &[],
        time_ms,
    });
}
