//! The part of the state that a tap or the command line receives.

use super::ClusterState;
use super::streams::Tap;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::{SavedPrefix, StreamId};
use std::sync::Arc;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StateScope {
    /// What each tap needs to resume. Programs of cluster version 2 cannot ask for less.
    #[default]
    AllTaps,
    /// All taps and streams, without their source positions.
    Summary,
    /// What the tap with this name needs to resume, and only the names of the others.
    Tap(String),
}

impl ClusterState {
    /// Returns the part in `scope`, without secrets, documents and the details of the nodes' work.
    pub fn into_client_view(mut self, scope: &StateScope) -> Self {
        if let StateScope::Tap(name) = scope
            && let Some(tap) = self.streams.find_tap(name)
        {
            self.streams.open_delay_ms = self.compute_open_delay_ms(tap);
        }
        self.settings.hash_seed = 0;
        self.settings.digest_secret = None;
        self.history_checksum = 0;
        self.processing.remove_work_details();
        self.billing.documents = Arc::default();
        self.proof = Default::default();
        self.object_store = Default::default();
        self.requests.remove_responses();
        self.documents.pending = Arc::default();
        self.links.history = Arc::new(self.links.history.back().cloned().into_iter().collect());
        self.streams.remove_sealed_positions();
        match scope {
            StateScope::AllTaps => {}
            StateScope::Summary => self.remove_source_positions(),
            StateScope::Tap(name) => self.remove_other_taps(name),
        }
        self
    }

    fn remove_source_positions(&mut self) {
        for stream in self.streams.streams.values_mut() {
            stream.saved_prefix.source_position = Bytes::new();
        }
        for tap in self.streams.taps.values_mut() {
            tap.last_seal.source_position = Bytes::new();
            Arc::make_mut(&mut tap.ledger.value).uncommitted_positions.clear();
        }
    }

    fn remove_other_taps(&mut self, name: &str) {
        let own_tap = self.streams.find_tap(name);
        let is_own = |stream: &StreamId| Some(stream.tap) == own_tap;
        // A tap also compares its files with the records that were moved to it.
        let moves = own_tap.map_or_else(Vec::new, |tap| self.processing.withdrawals.list_incoming_moves(tap));
        self.streams.streams.retain(|id, stream| {
            if !is_own(id) {
                stream.saved_prefix = SavedPrefix {
                    batch_count: stream.saved_prefix.batch_count,
                    ..SavedPrefix::default()
                };
            }
            is_own(id) || moves.iter().any(|entry| entry.request.tap == id.tap)
        });
        self.processing.planned_batch_counts.retain(|stream, _| is_own(stream));
        self.processing
            .published_batch_counts
            .retain(|stream, _| is_own(stream));
        self.processing.live.position = Arc::default();
        for tap in self.streams.taps.values_mut().filter(|tap| tap.name != name) {
            *tap = Tap {
                name: std::mem::take(&mut tap.name),
                ..Tap::default()
            };
        }
    }
}
