//! Uploads one checkpoint per hour and its patches. It runs on the leader.

use super::RETRY_INTERVAL;
use super::blobs::UploadBlob;
use super::expiry::SweepSchedule;
use crate::Storage;
use anyhow::{Context, Result};
use futures::future::join_all;
use splitpath_objects::EncryptedStore;
use splitpath_record::{BlobRef, Digest, NodeId};
use splitpath_runtime::Rpc;
use splitpath_state::processing::{ManifestCommand, ManifestRef, ProcessingCommand};
use splitpath_state::{ClusterState, Command};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const ACTIVITY: &str = "uploading a checkpoint";
/// The time between two searches for work.
const SEARCH_INTERVAL: Duration = Duration::from_millis(500);

impl Storage {
    /// Also deletes the unused blobs. A blob can be needed again, so that must not overlap an upload.
    pub(super) async fn run_checkpoint_uploads(&self, store: &EncryptedStore) {
        let _alarms = [ACTIVITY, super::expiry::BLOB_ACTIVITY, super::audit::BLOB_ACTIVITY]
            .map(|activity| store.alarms.clear_on_drop(activity));
        let mut schedule = SweepSchedule::new(store);
        // The blobs of the manifests whose upload has failed.
        let mut uploaded = BTreeSet::new();
        loop {
            if schedule.is_due() {
                uploaded.clear();
                schedule.record_result(&self.sweep_blobs(store).await);
            }
            let manifests = self.control.get_state().list_pending_uploads();
            if manifests.is_empty() {
                store.alarms.set_alarm(ACTIVITY, None);
                uploaded.clear();
                sleep(self.environment.host.align_delay(SEARCH_INTERVAL)).await;
                continue;
            }
            // One whose nodes are down does not keep the others from being uploaded.
            let mut failure = None;
            for manifest in manifests {
                let upload = self.upload_manifest(&manifest, &mut uploaded);
                if let Err(error) = upload.await {
                    failure = Some(format!("{error:#}"));
                }
                if schedule.is_due() {
                    break;
                }
            }
            let has_failed = failure.is_some();
            store.alarms.set_alarm(ACTIVITY, failure);
            if has_failed {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    async fn upload_manifest(&self, manifest: &ManifestRef, uploaded: &mut BTreeSet<Digest>) -> Result<()> {
        let digest = manifest.blob.digest;
        let is_pending = |state: &ClusterState| {
            (state.processing.list_manifests()).any(|other| other.blob.digest == digest && !other.is_uploaded)
        };
        let upload = async {
            let content = self.read_manifest(manifest).await?;
            self.upload_blobs(content.list_blobs().cloned().collect(), uploaded)
                .await?;
            self.upload_blobs(vec![manifest.blob.clone()], uploaded).await?;
            let command = ProcessingCommand::Manifest(ManifestCommand::MarkUploaded([digest].into()));
            self.control.propose(Command::Processing(command)).await?;
            content.list_blobs().for_each(|blob| _ = uploaded.remove(&blob.digest));
            Ok(())
        };
        let mut states = self.control.subscribe();
        tokio::select! {
            biased;
            _ = states.wait_for(|state| !is_pending(state)) => Ok(()),
            result = upload => result,
        }
    }

    /// Has a holder of each of `blobs` upload it, and adds it to `uploaded`.
    async fn upload_blobs(&self, blobs: Vec<BlobRef>, uploaded: &mut BTreeSet<Digest>) -> Result<()> {
        let state = &*self.control.get_state();
        let mut plans = BTreeMap::<NodeId, Vec<BlobRef>>::new();
        // Empty parts have equal digests.
        let blobs = BTreeMap::from_iter(blobs.into_iter().map(|blob| (blob.digest, blob)));
        for blob in blobs.into_values().filter(|blob| !uploaded.contains(&blob.digest)) {
            // A random choice also gets past a node with wrong credentials.
            let holders = Vec::from_iter(
                blob.holders
                    .iter()
                    .copied()
                    .filter(|&node| state.membership.is_up(node)),
            );
            let index = self.environment.host.generate_random() as usize % holders.len().max(1);
            let node = holders.get(index).copied().unwrap_or(self.control.node_id());
            plans.entry(node).or_default().push(blob);
        }
        let run_plan = |(node, blobs): (NodeId, Vec<BlobRef>)| async move {
            let mut digests = Vec::new();
            for blob in blobs {
                let request = UploadBlob(blob);
                if let Err(error) = self.request_upload(state, node, &request).await {
                    return (digests, Err(error));
                }
                digests.push(request.0.digest);
            }
            (digests, Ok(()))
        };
        let mut outcome = Ok(());
        for (digests, result) in join_all(plans.into_iter().map(run_plan)).await {
            uploaded.extend(digests);
            outcome = outcome.and(result);
        }
        outcome
    }

    /// Ends early once `node` is down.
    pub(super) async fn request_upload<R: Rpc>(
        &self,
        state: &ClusterState,
        node: NodeId,
        request: &R,
    ) -> Result<R::Response> {
        let member =
            (state.membership.members.get(&node)).with_context(|| format!("node {node:016x} is not a member"))?;
        let mut states = self.control.subscribe();
        let (started_at, timeout) = (Instant::now(), self.upload_timeout.get_duration());
        let result = tokio::select! {
            biased;
            result = self.environment.call(&member.address, request, timeout) => result.map_err(Into::into),
            _ = states.wait_for(|state| !state.membership.is_up(node)) => Err(anyhow::anyhow!("it is down")),
        };
        self.upload_timeout.record_request(started_at.elapsed());
        result.with_context(|| format!("node {:?}", member.name))
    }
}
