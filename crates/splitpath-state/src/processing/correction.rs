//! A correction: the difference between the counted results and those after one change of their input or rules.
//!
//! The coordinator divides the affected event time into [`CorrectionStage`]s. For each, nodes join the changed keys
//! with and without the change, and store the difference of the totals and a [`Patch`] of the keys whose state still
//! differs. One entry then adds the differences to the hours, and the patches to the checkpoints and the live flows.

use super::cancellation::Cancellation;
use super::coverage::{PartitionCommits, Patch};
use super::late_blocks::LateBlocks;
use super::manifest::ManifestRef;
use super::policies::PolicySchedule;
use super::track::Revision;
use serde::{Deserialize, Serialize};
use splitpath_record::{BlobRef, NodeId, StreamId};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

#[derive(Debug, Serialize, Deserialize)]
pub enum CorrectionKind {
    LateRecords(Vec<LateBlocks>),
    /// Late blocks past retention, whose counted input is empty. It also applies the masks of withdrawals.
    ExpiredRecords(Vec<LateBlocks>),
    Withdrawals,
    /// Changed rules, or shed labels.
    Policies(PolicySchedule),
    /// Only shows the effect of other policies. The client chooses `id` at random.
    DryRun {
        id: u64,
        policies: PolicySchedule,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CorrectionPhase {
    /// The coordinator chooses the next stage. `is_final` is that of the previous one.
    Planning {
        is_final: bool,
    },
    Joining(Box<CorrectionStage>),
    /// No state differs any more, or the last stage ends where the live track's plan does.
    Publishing,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagePlan {
    /// Has no checkpoint inside.
    pub time_ms: Range<u64>,
    /// From this time on, both joins have the same input and policies.
    pub changes_until_ms: u64,
    /// Holders send only the records of the changed keys.
    pub is_filtered: bool,
    /// Each owner joins its own partitions. Otherwise one node joins all.
    pub is_distributed: bool,
    /// The live track plans no step until the correction ends, so that a patch can catch up with it.
    pub is_final: bool,
    /// The node that is asked first for each stream.
    pub holders: BTreeMap<StreamId, NodeId>,
    /// Set if the stage is both filtered and distributed.
    #[serde(with = "splitpath_record::since_v3")]
    pub shared_scan: Option<SharedScan>,
}

/// What makes the requests of all owners equal, so that a holder scans its log once for all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedScan {
    /// The pages of a filter that passes every changed or differing key.
    pub filter: Vec<BlobRef>,
    /// The consecutive pieces of the encoded steps, from the checkpoint before the stage to its end.
    pub steps: Vec<BlobRef>,
    /// The cluster version whose fields `steps` has. `None` stands for 4.
    #[serde(with = "splitpath_record::since_v5")]
    pub schema_version: Option<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CorrectionStage {
    pub plan: StagePlan,
    /// The batches that were known when it was planned. Equal requests of all nodes let holders hash once.
    pub batch_counts: BTreeMap<StreamId, u64>,
    pub totals: PartitionCommits,
    pub patch: Patch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageResult {
    pub end_ms: u64,
    pub totals: Vec<BlobRef>,
    /// `None` once neither a checkpoint nor the next stage needs it.
    pub patch: Option<Arc<Patch>>,
    /// If set, it has the totals.
    #[serde(with = "splitpath_record::since_v5")]
    pub totals_manifest: Option<ManifestRef>,
    /// It ends at a gap of the log, where flows still differed. Its patch is empty.
    #[serde(with = "splitpath_record::since_v5")]
    pub is_cut: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Correction {
    /// The first value of `revision`.
    pub id: Revision,
    /// Changes when another correction invalidates some of its work.
    pub revision: Revision,
    pub kind: Arc<CorrectionKind>,
    /// The bounds of the changed input time.
    pub time_ms: Range<u64>,
    /// What its versions state.
    pub reason: String,
    /// The number of withdrawals that preceded it.
    pub withdrawal_count: u64,
    /// The wall time of its first stage.
    pub started_at_ms: Option<u64>,
    pub results: Vec<StageResult>,
    pub phase: CorrectionPhase,
    /// While it is set, the correction is not published.
    #[serde(with = "splitpath_record::since_v4")]
    pub cancellation: Option<Cancellation>,
}

impl Correction {
    pub fn get_late_blocks(&self) -> &[LateBlocks] {
        match &*self.kind {
            CorrectionKind::LateRecords(late) | CorrectionKind::ExpiredRecords(late) => late,
            _ => &[],
        }
    }

    pub fn is_expired(&self) -> bool {
        matches!(*self.kind, CorrectionKind::ExpiredRecords(_))
    }

    pub fn get_dry_run_id(&self) -> Option<u64> {
        if let CorrectionKind::DryRun { id, .. } = *self.kind {
            Some(id)
        } else {
            None
        }
    }

    /// Returns what `applied` becomes through this correction, if it changes policies.
    pub fn get_new_policies(&self, applied: &PolicySchedule) -> Option<PolicySchedule> {
        match &*self.kind {
            CorrectionKind::Policies(policies) | CorrectionKind::DryRun { policies, .. } => {
                Some(applied.replace_range(&self.time_ms, policies))
            }
            _ => None,
        }
    }

    pub fn get_stage(&self) -> Option<&CorrectionStage> {
        if let CorrectionPhase::Joining(stage) = &self.phase {
            Some(stage)
        } else {
            None
        }
    }

    /// Returns the end of the last complete stage, or else the start of the changes.
    pub fn get_joined_until_ms(&self) -> u64 {
        self.results.last().map_or(self.time_ms.start, |result| result.end_ms)
    }

    /// Returns the patch at the end of the last complete stage, unless it is empty.
    pub fn get_last_patch(&self) -> Option<&Arc<Patch>> {
        self.results.last()?.patch.as_ref().filter(|patch| !patch.is_empty())
    }

    pub fn pauses_live_track(&self) -> bool {
        match &self.phase {
            CorrectionPhase::Planning { is_final } => *is_final,
            CorrectionPhase::Joining(stage) => stage.plan.is_final,
            CorrectionPhase::Publishing => self.get_last_patch().is_some() && self.get_dry_run_id().is_none(),
        }
    }

    /// Whether it has late records that version 1 of an hour before `closed_until_ms` waits for.
    pub fn delays_publication(&self, closed_until_ms: u64) -> bool {
        self.get_late_blocks()
            .iter()
            .any(|late| late.withheld_hour_ms.is_some_and(|hour_ms| hour_ms < closed_until_ms))
    }

    pub(super) fn list_manifests(&self) -> impl Iterator<Item = &ManifestRef> {
        let patches = self.results.iter().flat_map(|result| &result.patch);
        (patches.flat_map(|patch| &patch.manifest))
            .chain(self.results.iter().flat_map(|result| &result.totals_manifest))
    }

    pub(super) fn list_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        let patches = self.results.iter().filter_map(|result| result.patch.as_deref());
        let pending = self.get_stage().into_iter().flat_map(|stage| {
            let scan_blobs = stage
                .plan
                .shared_scan
                .iter()
                .flat_map(|scan| scan.filter.iter().chain(&scan.steps));
            stage
                .totals
                .list_blobs()
                .chain(stage.patch.list_blobs())
                .chain(scan_blobs)
        });
        self.results
            .iter()
            .flat_map(|result| {
                (result.totals.iter()).chain(result.totals_manifest.iter().map(|manifest| &manifest.blob))
            })
            .chain(patches.flat_map(Patch::list_blobs))
            .chain(pending)
    }
}
