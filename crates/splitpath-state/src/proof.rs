//! Where the coordinator has stored the links' proofs of completeness, and which published hours lack their result.
//!
//! The proofs themselves are documents. A publication uses only the marks of committed ones, so every published hour
//! has those marks, except in `stale_ms`.

use crate::archive::ArchiveCommand;
use crate::streams::StreamKind;
use crate::{ClusterState, Conflict, Rejection};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::{SequenceSet, StreamId, TapId};
use std::collections::BTreeMap;

/// Bounds the state. Further ranges are merged, and their hours are checked without getting a version.
const MAX_STALE_RANGE_COUNT: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProofState {
    /// The number of the latest [`ProofCheckpoint`], from 1.
    pub checkpoint_number: u64,
    /// The batches whose evidence the stored proofs have.
    pub batch_counts: BTreeMap<StreamId, u64>,
    /// The stored proofs have the moves before this index of the withdrawals.
    pub move_count: u64,
    /// For each link with evidence, the checkpoint that has its latest proof.
    pub link_checkpoints: BTreeMap<TapId, u64>,
    /// For each link, the event time up to which a release without message ranges has saved its records.
    pub ranges_from_ms: BTreeMap<TapId, u64>,
    /// For each link, the hours whose latest version may have other derived marks than it should.
    pub stale_ms: BTreeMap<TapId, SequenceSet>,
}

/// The changes of the proofs since the previous checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProofCheckpoint {
    pub number: u64,
    pub move_count: u64,
    pub batch_counts: BTreeMap<StreamId, u64>,
    /// The links whose proofs `documents` have.
    pub links: Vec<TapId>,
    pub documents: Vec<(String, Bytes)>,
    pub stale_ms: BTreeMap<TapId, SequenceSet>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ProofCommand {
    SaveCheckpoint(ProofCheckpoint),
    /// Gives the hours `updated_ms` the marks of the checkpoint `checkpoint_number`.
    PublishMarks {
        checkpoint_number: u64,
        updated_ms: BTreeMap<TapId, SequenceSet>,
        publication: ArchiveCommand,
    },
}

impl ClusterState {
    /// Begins the proofs after the input of cluster version 4.
    pub(crate) fn start_proofs(&mut self) {
        self.proof
            .batch_counts
            .clone_from(&self.processing.planned_batch_counts);
        for (&tap_id, tap) in self.streams.taps.iter().filter(|(_, tap)| tap.next_epoch > 0) {
            let times_ms = self.streams.list_streams(tap_id).map(|(_, stream)| {
                // The state has only an earlier prefix of a running live stream.
                let is_running = stream.kind == StreamKind::Live && !stream.has_known_end();
                let ready_until_ms = self.processing.live.ready_until_ms * u64::from(is_running);
                stream.saved_prefix.watermark_ms.max(ready_until_ms)
            });
            (self.proof.ranges_from_ms).insert(tap_id, times_ms.fold(tap.last_seal.watermark_ms, u64::max));
        }
    }

    pub(crate) fn apply_proof_command(&mut self, command: ProofCommand) -> Result<(), Rejection> {
        let proof = &mut self.proof;
        match command {
            ProofCommand::SaveCheckpoint(checkpoint) => {
                if checkpoint.number != proof.checkpoint_number + 1 {
                    return Err(Conflict::Plan.into());
                }
                proof.checkpoint_number = checkpoint.number;
                proof.move_count = checkpoint.move_count;
                proof.batch_counts.extend(checkpoint.batch_counts);
                (proof.batch_counts).retain(|stream, _| self.streams.streams.contains_key(stream));
                (proof.link_checkpoints).extend(checkpoint.links.iter().map(|&tap| (tap, checkpoint.number)));
                for (tap, added_ms) in checkpoint.stale_ms {
                    let stale_ms = proof.stale_ms.entry(tap).or_default();
                    *stale_ms = stale_ms.union(&added_ms).limit_range_count(MAX_STALE_RANGE_COUNT);
                }
                for (key, content) in checkpoint.documents {
                    self.documents.insert(key, content);
                }
            }
            ProofCommand::PublishMarks {
                checkpoint_number,
                updated_ms,
                publication,
            } => {
                if publication.expected != self.archive {
                    return Err(Conflict::Archive.into());
                }
                self.archive.apply_command(publication)?;
                // A later checkpoint may have changed the same hours again.
                for (tap, updated_ms) in updated_ms
                    .iter()
                    .filter(|_| checkpoint_number == proof.checkpoint_number)
                {
                    (proof.stale_ms.entry(*tap)).and_modify(|stale_ms| *stale_ms = stale_ms.difference(updated_ms));
                }
            }
        }
        proof.stale_ms.retain(|_, stale_ms| !stale_ms.is_empty());
        Ok(())
    }
}
