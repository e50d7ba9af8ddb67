//! The documents in which checkpoints store the proofs, and the ranges behind them.

use crate::services::Services;
use anyhow::Result;
use bytes::Bytes;
use splitpath_archive::proofs::{LinksDocument, format_links_key};
use splitpath_proof::{LinkProof, RangeHistory};
use splitpath_record::time::DAY_MS;
use splitpath_record::{SequenceSet, TapId};
use splitpath_runtime::get_limits;
use splitpath_state::ClusterState;
use splitpath_state::encoding::{decode_with_version, encode_with_version};
use std::collections::BTreeMap;
use std::sync::Arc;

const RANGES_KEY_PREFIX: &str = "proof/ranges/";
/// About the size of an encoded range.
const RANGE_BYTES: usize = 64;

/// The ranges of one day of export time that one checkpoint has added.
pub(super) type RangesDocument = BTreeMap<TapId, RangeHistory>;

/// A checkpoint passes through the control state, so its links and its ranges each get this share of that budget.
pub(super) fn get_max_document_bytes() -> usize {
    get_limits().max_state_bytes / 8
}

pub(super) fn get_max_pending_range_count() -> usize {
    get_max_document_bytes() / RANGE_BYTES
}

/// Whether the archive has taken enough of the earlier documents.
pub(super) fn has_space(state: &Arc<ClusterState>) -> bool {
    state.documents.pending.values().map(Bytes::len).sum::<usize>() <= get_max_document_bytes()
}

fn format_day_prefix(day_ms: u64) -> String {
    format!("{RANGES_KEY_PREFIX}{:06}/", day_ms / DAY_MS)
}

pub(super) fn encode_links(state: &ClusterState, checkpoint_number: u64, links: &LinksDocument) -> (String, Bytes) {
    (
        format_links_key(checkpoint_number),
        encode_with_version(state.cluster_version, links),
    )
}

pub(super) fn encode_ranges(
    state: &ClusterState,
    checkpoint_number: u64,
    day_ms: u64,
    ranges: &RangesDocument,
) -> (String, Bytes) {
    let key = format!("{}{checkpoint_number:012}", format_day_prefix(day_ms));
    (key, encode_with_version(state.cluster_version, ranges))
}

/// Returns the proofs and marks that the latest checkpoint has changed, unless its document has left `state`.
pub fn list_pending_proofs(state: &ClusterState) -> Result<Vec<(TapId, LinkProof, SequenceSet)>> {
    let content = (state.documents.pending).get(&format_links_key(state.proof.checkpoint_number));
    let links = content.map(|content| decode_with_version::<LinksDocument>(content));
    let links = links.transpose()?.into_iter().flatten();
    Ok(links.map(|(tap, link)| (tap, link.proof, link.marks_ms)).collect())
}

/// Returns the stored ranges of `tap` whose export time is in the day at `day_ms`.
pub(super) async fn read_ranges(
    services: &Services,
    state: &ClusterState,
    tap: TapId,
    day_ms: u64,
) -> Result<RangeHistory> {
    let mut history = RangeHistory::default();
    for content in services
        .archive
        .read_documents(state, &format_day_prefix(day_ms))
        .await?
        .values()
    {
        history.merge_history(
            decode_with_version::<RangesDocument>(content)?
                .remove(&tap)
                .unwrap_or_default(),
        );
    }
    Ok(history)
}
