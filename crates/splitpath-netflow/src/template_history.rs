//! Finds data that was decoded with another definition of its template id than the one that held at its export.

use crate::message::ExportMessage;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct DefinitionHistory {
    /// The export time before the first reported gap since the template was last sent.
    gap_start_ms: Option<u64>,
    /// The export time and the sequence number of the newest message whose data it has decoded since then.
    last_use: Option<(u64, u32)>,
    /// The same of the message that last changed the definition.
    last_change: Option<(u64, u32)>,
    /// Data that follows the gap was decoded.
    is_used_after_gap: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct TemplateHistory(BTreeMap<u16, DefinitionHistory>);

fn is_before((export_ms, sequence): (u64, u32), (later_export_ms, later_sequence): (u64, u32)) -> bool {
    export_ms <= later_export_ms && later_sequence.wrapping_sub(sequence).cast_signed() > 0
}

impl TemplateHistory {
    /// Adds a gap that begins after `start_ms`, and ends before the message with the export time and number `next`.
    pub fn add_gap(&mut self, start_ms: u64, next: (u64, u32)) {
        for history in self.0.values_mut() {
            history.gap_start_ms.get_or_insert(start_ms);
            history.is_used_after_gap |= history.last_use.is_some_and(|last_use| !is_before(last_use, next));
        }
    }

    /// Records that `message` has data of the template `id`. Returns whether it precedes a change of that template.
    pub fn add_use(&mut self, id: u16, message: &ExportMessage) -> bool {
        let history = self.0.entry(id).or_default();
        let current = (message.time.unix_ms, message.sequence);
        history.is_used_after_gap |= history.gap_start_ms.is_some();
        if history.last_use.is_none_or(|last_use| !is_before(current, last_use)) {
            history.last_use = Some(current);
        }
        history.last_change.is_some_and(|change| is_before(current, change))
    }

    /// Records that data of `export_ms` is decoded with a template `id` from before a possible restart.
    pub fn add_unconfirmed_use(&mut self, id: u16, export_ms: u64) {
        let history = self.0.entry(id).or_default();
        history.gap_start_ms = Some(history.gap_start_ms.unwrap_or(export_ms).min(export_ms));
        history.is_used_after_gap = true;
    }

    /// Records that `message` defines the template `id`. If that `is_changed`, and a gap may have had the same change
    /// before decoded data, returns the export time at which that gap begins.
    pub fn add_definition(&mut self, id: u16, message: &ExportMessage, is_changed: bool) -> Option<u64> {
        let history = self.0.entry(id).or_default();
        let previous = std::mem::take(history);
        let current = (message.time.unix_ms, message.sequence);
        history.last_change = is_changed.then_some(current).or(previous.last_change);
        previous
            .gap_start_ms
            .filter(|_| is_changed && previous.is_used_after_gap)
    }

    /// Returns whether a gap has followed the latest definition of the template `id`.
    pub fn is_in_doubt(&self, id: u16) -> bool {
        self.0.get(&id).is_some_and(|history| history.gap_start_ms.is_some())
    }

    /// Returns whether any template id has had several definitions.
    pub fn has_changes(&self) -> bool {
        self.0.values().any(|history| history.last_change.is_some())
    }

    pub fn find_earliest_doubt_ms(&self) -> Option<u64> {
        self.0.values().filter_map(|history| history.gap_start_ms).min()
    }

    /// Returns only the templates that a gap has followed.
    pub fn clone_doubts(&self) -> Self {
        let mut doubts = self.clone();
        doubts.0.retain(|_, history| history.gap_start_ms.is_some());
        doubts
    }

    /// Replaces the history of the templates `ids` by another collector's `doubts`.
    pub fn restore_doubts(&mut self, doubts: Self, ids: impl Iterator<Item = u16>) {
        self.0 = ids
            .map(|id| (id, doubts.0.get(&id).copied().unwrap_or_default()))
            .collect();
    }

    pub fn retain_templates(&mut self, is_defined: impl Fn(&u16) -> bool) {
        self.0.retain(|id, _| is_defined(id));
    }
}
