//! Lets a takeover continue the wait of the data that the previous tap had read without its template or options.
//!
//! The position identifies that data by a digest. If the standby's copy differs, the loss stays marked, and it uses only the
//! sets whose template the previous tap lacked.

use super::session_progress::SessionProgress;
use crate::session::{PendingSet, Session};
use serde::{Deserialize, Serialize};
use splitpath_record::{DatedQuality, SourceQuality};
use std::collections::VecDeque;

/// Identifies the pending sets of a session, in any order.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PendingSummary {
    pub set_count: usize,
    digest: u64,
    /// Some ids without a template, each with the export time of its first pending set.
    missing_templates: [Option<(u16, u64)>; 4],
}

fn digest_sets(sets: &VecDeque<PendingSet>) -> u64 {
    sets.iter().map(PendingSet::compute_digest).fold(0, u64::wrapping_add)
}

impl PendingSummary {
    pub fn from_session(session: &Session) -> Option<Self> {
        let sets = &session.pending_sets;
        let mut missing_templates = [None; _];
        for set in sets.iter().filter(|set| session.find_definition(set).is_none()) {
            let is_usable = |entry: &&mut Option<(u16, u64)>| entry.is_none_or(|(id, _)| id == set.template_id);
            if let Some(entry) = missing_templates.iter_mut().find(is_usable) {
                entry.get_or_insert((set.template_id, set.time.unix_ms));
            }
        }
        (!sets.is_empty()).then(|| Self {
            set_count: sets.len(),
            digest: digest_sets(sets),
            missing_templates,
        })
    }
}

/// The pending sets of saved messages. They are kept outside their session, so that no timeout emits their records.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct DetachedSets {
    sets: VecDeque<PendingSet>,
    memory_bytes: usize,
}

impl DetachedSets {
    pub fn swap_with_session(&mut self, session: &mut Session) {
        std::mem::swap(&mut self.sets, &mut session.pending_sets);
        std::mem::swap(&mut self.memory_bytes, &mut session.pending_bytes);
    }

    /// Returns the last `set_count` sets, or `None` if there are none.
    pub fn retain_latest(mut self, set_count: usize) -> Option<Self> {
        let removed = self.sets.drain(..self.sets.len().saturating_sub(set_count));
        let removed_bytes = removed.map(|set| set.get_memory_bytes()).sum();
        self.memory_bytes = self.memory_bytes.saturating_sub(removed_bytes).max(self.sets.len());
        (!self.sets.is_empty()).then_some(self)
    }

    pub fn iter_arrival_times(&mut self) -> impl Iterator<Item = &mut u64> {
        self.sets.iter_mut().map(|set| &mut set.received_ms)
    }

    pub fn matches_summary(&self, summary: PendingSummary) -> bool {
        (self.sets.len(), digest_sets(&self.sets)) == (summary.set_count, summary.digest)
    }

    /// Returns the sets for which the tap with `summary` had no template, or `None` if there are none.
    pub fn retain_uncounted(mut self, summary: PendingSummary) -> Option<Self> {
        self.sets.retain(|set| {
            (summary.missing_templates.iter().flatten())
                .any(|&(id, export_ms)| id == set.template_id && export_ms <= set.time.unix_ms)
        });
        self.memory_bytes = self.sets.iter().map(PendingSet::get_memory_bytes).sum();
        (!self.sets.is_empty()).then_some(self)
    }

    /// Inserts the sets before the pending ones of `session`.
    pub fn attach_to_session(mut self, session: &mut Session) {
        self.swap_with_session(session);
        self.sets.into_iter().for_each(|set| session.queue_set(set));
    }
}

impl SessionProgress {
    /// Returns what a takeover reports for the pending sets. It can be retracted if `pending_summary` is present.
    pub fn get_pending_loss(&self) -> Option<DatedQuality> {
        Some(DatedQuality {
            time_ms: self.estimate_event_times(self.pending_since_ms?..self.received_ms),
            quality: SourceQuality {
                undecodable_sets: 1,
                loss_marks: self.pending_summary.is_some().into(),
                ..SourceQuality::default()
            },
        })
    }
}
