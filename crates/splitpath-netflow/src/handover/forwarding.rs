//! Lets a standby's copies of lost datagrams fill the sequence gaps of the active tap.
//!
//! The position lists the recent gaps. The active tap decodes a forwarded message like a late datagram, and only while one
//! of its reported gaps lacks it. So it counts once, however often it is forwarded.

use super::progress::ExportProgress;
use super::running_totals::has_totals;
use super::session_progress::{SenderKey, SessionProgress};
use crate::message::ExportMessage;
use crate::reported_gaps::lacks_message;
use crate::sequence::{ContentDigest, MessageSummary};
use crate::session_table::SessionKey;
use crate::{Collector, Exporter, Output};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Bounds the size of a position. Further gaps are listed once the older ones are filled or have expired.
const MAX_LISTED_GAP_COUNT: usize = 128;
/// A standby judges its messages 20 s after the active tap's position.
const MAX_LISTED_AGE_MS: u64 = 45_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct FillableGap {
    /// The sender, as the active tap sees it.
    pub exporter: Exporter,
    /// The messages on both sides.
    bounds: [MessageSummary; 2],
}

/// By the digest of the message before each gap.
pub(super) type FillableGaps = BTreeMap<ContentDigest, FillableGap>;

/// Returns whether the messages between `bounds` would now give the session `key` the records that they had at their export.
fn is_fillable(collector: &Collector, key: SessionKey, bounds: [MessageSummary; 2]) -> bool {
    let entries = &collector.sessions.entries;
    let session = &entries[&key].session;
    // Two routers can send equal messages without records.
    bounds[0].counts.flow_count > 0
 && bounds[0].digest != ContentDigest::default()
        && session.reported_gaps.settings_changed_ms < bounds[0].time.unix_ms
        // Later records of the same flows have taken their bytes or their time.
        && !has_totals(collector, key)
        && !session.profile.has_repeated_starts
        // The messages can have arrived from another port or address.
        && !entries.iter().any(|(other_key, other)| {
            *other_key != key
                && (other_key.version, other_key.domain) == (key.version, key.domain)
                && other.session.received_numbers.overlaps_gap(bounds)
        })
}

pub(super) fn list_fillable_gaps(collector: &Collector, now_ms: u64) -> FillableGaps {
    let mut gaps = FillableGaps::new();
    for (&key, entry) in &collector.sessions.entries {
        let Some(exporter @ Exporter::Udp(_)) = entry.transport else {
            continue;
        };
        let recent = (entry.session.reported_gaps).iter_bounds_since(now_ms.saturating_sub(MAX_LISTED_AGE_MS));
        for bounds in recent.take(MAX_LISTED_GAP_COUNT - gaps.len()) {
            if is_fillable(collector, key, bounds) {
                gaps.insert(bounds[0].digest, FillableGap { exporter, bounds });
            }
        }
    }
    gaps
}

/// Finds a standby's messages that the active tap lacks.
#[derive(Default)]
pub struct MissedMessageFinder {
    /// For each session of the standby, the latest gap whose preceding message it has had. That proves that both copies
    /// have the same numbers.
    current_gaps: BTreeMap<SessionKey, FillableGap>,
}

impl MissedMessageFinder {
    /// If a gap of `saved` lacks the message, returns its sender as the active tap sees it. `collector` has decoded the
    /// standby's earlier messages.
    pub fn find_sender(
        &mut self,
        saved: &ExportProgress,
        collector: &Collector,
        exporter: Exporter,
        bytes: &[u8],
    ) -> Option<Exporter> {
        if saved.fillable_gaps.is_empty() {
            self.current_gaps.clear();
            return None;
        }
        let message = ExportMessage::parse(bytes).ok()?;
        let key = collector.sessions.find_session(exporter, &message)?;
        let previous = collector.sessions.entries[&key].session.sequence.get_newest()?;
        (self.current_gaps).extend(saved.fillable_gaps.get(&previous.digest).map(|gap| (key, *gap)));
        let gap = self.current_gaps.get(&key)?;
        // A takeover saves the messages that a session lists as missed.
        let is_listed = |(other, session): (&SenderKey, &SessionProgress)| {
            other.has_same_origin(&SenderKey::new(gap.exporter, &message)) && session.has_missed(&message)
        };
        (lacks_message(gap.bounds, &message) && !saved.sessions.iter().any(is_listed)).then_some(gap.exporter)
    }
}

impl Collector {
    /// Decodes a standby's copy of a datagram of `exporter`, if a reported gap still lacks it.
    pub fn decode_forwarded_message(&mut self, exporter: Exporter, bytes: &[u8], output: &mut dyn Output) {
        if let Ok(message) = ExportMessage::parse(bytes)
            && let Some(key) = self.sessions.find_session(exporter, &message)
            && let entry = &self.sessions.entries[&key]
            && entry.transport == Some(exporter)
            && entry.session.is_overdue(&message)
            && let Some(bounds) = entry.session.reported_gaps.find_bounds(&message)
            && bounds.iter().all(|bound| bound.sequence != message.sequence)
            && is_fillable(self, key, bounds)
        {
            self.decode_message(exporter, bytes, entry.session.profile.last_received_ms, output);
        }
    }
}
