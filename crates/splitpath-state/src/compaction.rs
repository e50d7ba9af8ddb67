//! Turns the content that would make the state grow with time into documents. It applies from cluster version 3 on.

use super::ClusterState;
use super::billing::BILLING_KEY_PREFIX;
use super::encoding::encode_with_version;
use super::processing::{format_loss_key, format_rules_key};
use bytes::Bytes;
use std::mem;

/// This many of the latest reported losses stay in the state, even if all their hours are published.
const RECENT_LOSS_COUNT: usize = 256;

impl ClusterState {
    /// Converts a state of cluster version 2.
    pub(super) fn compact_history(&mut self) {
        self.streams.remove_sealed_positions();
        self.links.move_history(&mut self.documents);
    }

    /// Follows every command.
    pub(super) fn move_content_to_documents(&mut self) {
        for (digest, text) in mem::take(&mut self.processing.rules.texts) {
            self.documents
                .insert(format_rules_key(digest), Bytes::copy_from_slice(text.as_bytes()));
        }
        if !self.billing.documents.is_empty() {
            for (key, content) in mem::take(&mut self.billing.documents).iter() {
                self.documents
                    .insert(format!("{BILLING_KEY_PREFIX}{key}"), content.clone());
            }
        }
        let losses = &mut self.processing.losses;
        let moved_count = losses.entries[..losses.published_count.saturating_sub(RECENT_LOSS_COUNT)]
            .iter()
            .take_while(|loss| loss.time_ms.end <= self.archive.published_until_ms)
            .count();
        for loss in losses.entries.drain(..moved_count) {
            let key = format_loss_key(losses.archived_count);
            self.documents
                .insert(key, encode_with_version(self.cluster_version, &loss));
            losses.archived_count += 1;
            losses.published_count -= 1;
        }
    }
}
