//! Brings the coverage evidence of batches from a holder's log index to the coordinator.

use super::Holder;
use crate::protocol::HolderPage;
use crate::services::Services;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_record::{CoverageEvidence, NodeId, SequenceSet, StreamId};
use splitpath_runtime::define_rpc;
use std::ops::Range;
use std::sync::Arc;

const MAX_PAGE_BATCH_COUNT: u64 = 1 << 10;
/// A page ends before the first batch after this many ranges and assumptions.
const MAX_PAGE_ITEM_COUNT: usize = 1 << 14;

/// The evidence of each batch that has any, in ascending order of sequence.
pub(crate) type BatchEvidence = Vec<(u64, CoverageEvidence)>;

/// Requires cluster version 5.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadEvidence {
    stream: StreamId,
    sequences: SequenceSet,
}

define_rpc!(ReadEvidence => HolderPage<BatchEvidence>, method = 309, lane = Bulk, access = Node);

impl Holder {
    pub(super) async fn read_evidence(self: Arc<Self>, request: ReadEvidence) -> Result<HolderPage<BatchEvidence>> {
        let mut held = self.find_held_prefix(request.stream, &request.sequences)?;
        let bounds = held.get_bounds();
        let mut end_sequence = bounds.end.min(bounds.start.saturating_add(MAX_PAGE_BATCH_COUNT));
        let storage = &self.services.storage;
        let mut content = storage
            .list_evidence(request.stream, &held.take_before(end_sequence))
            .await?;
        let mut item_count = 0;
        content.retain(|(sequence, evidence)| {
            if item_count >= MAX_PAGE_ITEM_COUNT {
                end_sequence = end_sequence.min(*sequence);
            }
            item_count += evidence.ranges.len() + evidence.assumptions.len();
            *sequence < end_sequence
        });
        Ok(HolderPage { end_sequence, content })
    }
}

impl Services {
    /// Returns the end of a prefix of `sequences`, and its evidence. Skipped batches have none. Waits for as long as
    /// the first batch is unavailable, and returns `None` if the stream has expired.
    pub(crate) async fn fetch_evidence(
        &self,
        stream: StreamId,
        sequences: Range<u64>,
        holder: NodeId,
    ) -> Option<(u64, BatchEvidence)> {
        let create_request = |sequences, _| ReadEvidence { stream, sequences };
        let mut states = self.control.subscribe();
        tokio::select! {
            biased;
            _ = states.wait_for(|state| !state.streams.streams.contains_key(&stream)) => None,
            page = self.fetch_page(stream, sequences.into(), holder, create_request) => {
                page.map(|(page, _)| (page.end_sequence, page.content))
            }
        }
    }
}
