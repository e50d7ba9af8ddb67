//! Decides which lists of blobs move from the control state into manifests, and replaces them.

use super::coverage::Patch;
use super::manifest::{MANIFEST_VERSION, Manifest, ManifestRef};
use super::plan::LogPosition;
use super::state::ProcessingState;
use super::stored_data::BlobPurpose;
use super::track::{Checkpoint, Revision};
use super::track_changes::accept_floor;
use crate::{ClusterState, Conflict, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_limits::get_limits;
use splitpath_record::Digest;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

/// The revision in the purposes of manifests. It is above those of tracks, and below those of decoder checkpoints.
pub(super) const MANIFEST_REVISION: Revision = Revision::MAX / 4;
/// The finished stages of a correction may list one blob for every so many bytes of the state's budget.
const BUDGET_BYTES_PER_STAGE_BLOB: usize = 4096;

/// What a manifest replaces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ManifestTarget {
    LiveFlows { time_ms: u64 },
    CheckpointPatches { time_ms: u64, indexes: Range<usize> },
    StageTotals { end_ms: u64 },
    StagePatch { end_ms: u64 },
}

/// A manifest that is yet to be stored.
#[derive(Clone, Debug)]
pub struct ManifestPlan {
    pub revision: Revision,
    pub target: ManifestTarget,
    /// Its patches can have manifests, which must be replaced by their content.
    pub content: Manifest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ManifestCommand {
    /// Rejected unless the state has accepted exactly `manifest_index` such commands.
    Add {
        manifest_index: u64,
        /// That of the live track or of the correction with `target`.
        revision: Revision,
        target: ManifestTarget,
        manifest: ManifestRef,
    },
    /// Sets `is_uploaded` of the manifests with these digests.
    MarkUploaded(BTreeSet<Digest>),
    /// Applies [`ClusterState::plan_eviction`].
    Evict {
        until_ms: u64,
    },
    /// Like [`TrackChange::AdvanceFloor`](super::TrackChange::AdvanceFloor), for an evicted checkpoint. `position` is from its manifest.
    AdvanceFloor {
        revision: Revision,
        floor_ms: u64,
        position: Arc<LogPosition>,
    },
    AddGap(super::LogGap),
}

impl ManifestPlan {
    /// Returns the command for the stored `manifest`. `state` is the one that has given this plan.
    pub fn create_command(&self, state: &ClusterState, manifest: ManifestRef) -> ManifestCommand {
        ManifestCommand::Add {
            manifest_index: state.processing.manifest_count,
            revision: self.revision,
            target: self.target.clone(),
            manifest,
        }
    }
}

/// Returns the indexes of the last patches of `checkpoint`, unless they are one manifest. A large one is not rewritten,
/// and nor is an uploaded one, whose blobs the nodes may lack.
fn find_mergeable_patches(checkpoint: &Checkpoint) -> Option<Range<usize>> {
    let is_final = |manifest: &ManifestRef| {
        manifest.is_uploaded || manifest.blob.length >= get_limits().target_page_bytes as u64 / 8
    };
    let patches = &checkpoint.patches;
    let last_final_index = patches.iter().rposition(|patch| patch.manifest.iter().any(is_final));
    let indexes = last_final_index.map_or(0, |index| index + 1)..patches.len();
    (indexes.len() > 1 || patches.get(indexes.start)?.manifest.is_none()).then_some(indexes)
}

fn list_patches(patches: &[Arc<Patch>]) -> Manifest {
    Manifest {
        patches: patches.to_vec(),
        ..Manifest::default()
    }
}

impl ProcessingState {
    /// Returns the purpose of the next manifest.
    pub fn get_manifest_purpose(&self) -> BlobPurpose {
        BlobPurpose {
            revision: MANIFEST_REVISION,
            time_ms: self.manifest_count,
        }
    }

    /// An owner that recovers reads no manifest, unless the live track has restarted from an older checkpoint.
    fn plan_checkpoint_manifests(&self) -> impl Iterator<Item = (ManifestTarget, Manifest)> {
        let old_checkpoints = self.live.checkpoints.range(..self.live.get_recovery_checkpoint().0);
        old_checkpoints.flat_map(|(&time_ms, checkpoint)| {
            let live_flows = (!checkpoint.live_flows.parts.is_empty()).then(|| {
                let content = Manifest {
                    position: checkpoint.position.clone(),
                    live_flows: checkpoint.live_flows.parts.clone(),
                    ..Manifest::default()
                };
                (ManifestTarget::LiveFlows { time_ms }, content)
            });
            let patches = find_mergeable_patches(checkpoint).map(|indexes| {
                let content = list_patches(&checkpoint.patches[indexes.clone()]);
                (ManifestTarget::CheckpointPatches { time_ms, indexes }, content)
            });
            live_flows.into_iter().chain(patches)
        })
    }

    fn plan_stage_manifests(&self) -> impl Iterator<Item = (Revision, (ManifestTarget, Manifest))> {
        self.corrections.iter().flat_map(|correction| {
            let results = correction.results.split_last().map_or(&[][..], |(_, earlier)| earlier);
            let listed_patches =
                (results.iter().flat_map(|result| &result.patch)).filter(|patch| patch.manifest.is_none());
            let blob_count = listed_patches.flat_map(|patch| patch.list_blobs()).count()
                + results.iter().map(|result| result.totals.len()).sum::<usize>();
            let is_large = blob_count * BUDGET_BYTES_PER_STAGE_BLOB > get_limits().max_state_bytes;
            results.iter().filter(move |_| is_large).flat_map(|result| {
                let end_ms = result.end_ms;
                let totals = (!result.totals.is_empty()).then(|| {
                    let content = Manifest {
                        totals: result.totals.clone(),
                        ..Manifest::default()
                    };
                    (ManifestTarget::StageTotals { end_ms }, content)
                });
                let patch = result.patch.iter().filter(|patch| !patch.keys.is_empty());
                let patch = patch.map(move |patch| {
                    let content = list_patches(std::slice::from_ref(patch));
                    (ManifestTarget::StagePatch { end_ms }, content)
                });
                (totals.into_iter().chain(patch)).map(|plan| (correction.revision, plan))
            })
        })
    }

    /// Returns `None`, and changes nothing, if `target` does not exist, is already a manifest, or has been uploaded.
    fn add_manifest(&mut self, revision: Revision, target: ManifestTarget, manifest: ManifestRef) -> Option<()> {
        let create_patch = |manifest| {
            Arc::new(Patch {
                manifest: Some(manifest),
                ..Patch::default()
            })
        };
        match target {
            ManifestTarget::LiveFlows { time_ms } | ManifestTarget::CheckpointPatches { time_ms, .. } => {
                self.find_track(revision)?;
                let checkpoint = Arc::make_mut(self.live.checkpoints.get_mut(&time_ms)?);
                if let ManifestTarget::CheckpointPatches { indexes, .. } = target {
                    let mut replaced = checkpoint
                        .patches
                        .get(indexes.clone())?
                        .iter()
                        .flat_map(|patch| &patch.manifest);
                    replaced.all(|manifest| !manifest.is_uploaded).then_some(())?;
                    checkpoint.patches.splice(indexes, [create_patch(manifest)]);
                } else {
                    checkpoint.live_flows.parts.first()?;
                    (checkpoint.live_flows.parts, checkpoint.manifest) = (Vec::new(), Some(manifest));
                }
            }
            ManifestTarget::StageTotals { end_ms } | ManifestTarget::StagePatch { end_ms } => {
                let correction = self
                    .corrections
                    .iter_mut()
                    .find(|running| running.revision == revision)?;
                let results = &mut Arc::make_mut(correction).results;
                let result = results.iter_mut().find(|result| result.end_ms == end_ms)?;
                if matches!(target, ManifestTarget::StagePatch { .. }) {
                    *result.patch.as_mut()? = create_patch(manifest);
                } else {
                    result.totals.first()?;
                    (result.totals, result.totals_manifest) = (Vec::new(), Some(manifest));
                }
            }
        }
        Some(())
    }
}

impl ClusterState {
    /// Returns the manifests that would make the state smaller, oldest first.
    pub fn plan_manifests(&self) -> impl Iterator<Item = ManifestPlan> {
        let processing = Some(&self.processing).filter(|_| self.cluster_version >= MANIFEST_VERSION);
        let plans = processing.into_iter().flat_map(|processing| {
            (processing
                .plan_checkpoint_manifests()
                .map(|plan| (processing.live.revision, plan)))
            .chain(processing.plan_stage_manifests())
        });
        plans.map(|(revision, (target, content))| ManifestPlan {
            revision,
            target,
            content,
        })
    }
}

pub(super) fn apply_command(state: &mut ClusterState, command: ManifestCommand) -> Result<(), Rejection> {
    let processing = &mut state.processing;
    match command {
        ManifestCommand::Add {
            manifest_index,
            revision,
            target,
            manifest,
        } => {
            if manifest_index != processing.manifest_count {
                return Err(Conflict::Revision.into());
            }
            // A manifest whose target has gone counts too, so that its purpose closes and nodes delete it.
            processing.add_manifest(revision, target, manifest);
            processing.manifest_count += 1;
        }
        ManifestCommand::MarkUploaded(digests) => processing.change_manifests(
            |manifest| digests.contains(&manifest.blob.digest),
            |manifest| manifest.is_uploaded = true,
        ),
        ManifestCommand::AddGap(gap) => state.add_gap(gap)?,
        ManifestCommand::Evict { until_ms } => state.evict_until(until_ms)?,
        ManifestCommand::AdvanceFloor {
            revision,
            floor_ms,
            position,
        } => {
            processing.find_track(revision).ok_or(Conflict::Revision)?;
            let checkpoint = processing.live.checkpoints.get_mut(&floor_ms).ok_or(Conflict::Floor)?;
            Arc::make_mut(checkpoint).position = position;
            accept_floor(state, floor_ms)?;
        }
    }
    Ok(())
}
