//! The leader's continuous backup of the publications and the control state.
//!
//! A name in a generation has one content, so a deposed leader that is still writing does no harm.

use super::backup_format::{ControlStateBackup, format_backup_name};
use super::{RETRY_INTERVAL, StoreServices};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use splitpath_archive::format_publication_name;
use splitpath_objects::{
    CONTROL_BLOBS_DIRECTORY, CONTROL_DIRECTORY, DecryptionError, MARKER_NAME, Prefixes, REPORTS_DIRECTORY,
    is_damaged_or_missing, is_missing,
};
use splitpath_record::{BlobRef, Digest};
use splitpath_state::object_store::ObjectStoreCommand;
use splitpath_state::{ClusterState, Command, PublicationId};
use splitpath_storage::MemberStores;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const ACTIVITY: &str = "backing up the reports and the control state";
/// Bounds the rate of the backups that publications trigger.
const MIN_BACKUP_INTERVAL: Duration = Duration::from_secs(1);
/// A restore beside the running cluster has this many backup intervals to read the blobs of the backup that it chose.
const KEPT_BACKUP_COUNT: usize = 20;
/// In backup intervals: how often the store is listed again, and an unchanged state is written again.
const LISTING_INTERVAL_FACTOR: u32 = 40;
/// In backup intervals: how often one stored publication is read back.
const SCRUB_INTERVAL_FACTOR: u32 = 4;
/// A backup does not wait longer for its blobs, since it must not lack an operator's change for a minute.
const BLOB_TIMEOUT: Duration = Duration::from_secs(20);
/// The same for the upload of the log.
const LOG_TIMEOUT: Duration = Duration::from_secs(10);
const CONCURRENT_UPLOAD_COUNT: usize = 4;

/// The names in the store, by the last listing and the uploads since.
struct StoredNames {
    prefixes: Prefixes,
    listed_at: Instant,
    /// Of all generations.
    publications: BTreeSet<String>,
    backups: BTreeSet<String>,
    blobs: BTreeSet<String>,
    /// The state version of the last backup since the listing, unless it lacks a blob.
    complete_version: Option<u64>,
}

struct BackupWriter<'a> {
    services: &'a StoreServices,
    /// Failed attempts share one marker. A recovery ends the leader's term, so no identifier is used twice.
    next_generation_id: u64,
    /// The name and blobs of this leader's last backups, oldest first.
    recent_backups: VecDeque<(String, BTreeSet<Digest>)>,
    /// The publications that this leader has found in the store, or has written.
    stored_publications: BTreeSet<PublicationId>,
    scrub_count: usize,
    scrubbed_at: Instant,
}

fn list_latest_ids(state: &ClusterState) -> Vec<PublicationId> {
    Vec::from_iter(state.archive.latest_id.into_iter().chain(state.documents.latest_id))
}

impl StoreServices {
    pub(super) async fn run_backups(&self) {
        let _alarm = self.store.alarms.clear_on_drop(ACTIVITY);
        let mut states = self.control.subscribe();
        _ = states.wait_for(|state| state.cluster_version >= 5).await;
        let host = &self.client.environment().host;
        let mut writer = BackupWriter {
            services: self,
            next_generation_id: host.generate_random(),
            recent_backups: VecDeque::new(),
            stored_publications: BTreeSet::new(),
            // A leader may not last for a whole pass.
            scrub_count: host.generate_random() as u32 as usize,
            scrubbed_at: Instant::now(),
        };
        let mut names = None;
        let interval = self.store.config.backup_interval;
        loop {
            let latest_ids = list_latest_ids(&self.control.get_state());
            let result = self.store.alarms.monitor_attempt(ACTIVITY, writer.run_pass(&mut names));
            if result.await.is_err() {
                sleep(RETRY_INTERVAL).await;
                continue;
            }
            let publication = async {
                sleep(MIN_BACKUP_INTERVAL).await;
                drop(states.wait_for(|state| list_latest_ids(state) != latest_ids).await);
            };
            _ = timeout(interval, publication).await;
        }
    }

    /// Returns the prefixes, after starting the generation `id` if the cluster is new or was recovered.
    async fn start_generation(&self, id: u64) -> Result<Prefixes> {
        let state = self.control.fetch_state().await?;
        if !state.object_store.is_writable() {
            // A new generation must be beside the earlier ones.
            if let Ok(earlier) = Prefixes::from_state(&state) {
                match self.store.read_object(&earlier.format_name(MARKER_NAME)).await {
                    Err(error) if is_missing(&error) => self.check_location(&earlier).await?,
                    Err(error) if !error.is::<DecryptionError>() => return Err(error),
                    _ => {}
                }
            }
            let prefixes = Prefixes::from_ids(state.settings.cluster_id, [id].into_iter()).expect("there is an id");
            // The other nodes look for the marker once they see the generation.
            (self.store.write_object(&prefixes.format_name(MARKER_NAME), Vec::new())).await?;
            let index = state.object_store.generations.len();
            let command = ObjectStoreCommand::StartGeneration { index, id };
            self.control.propose(Command::ObjectStore(command)).await?;
        }
        Prefixes::find_writable(&self.control.get_state()).context("the cluster was recovered meanwhile")
    }

    /// Fails unless this node's `url`, which lacks the marker, is the location of the cluster's objects.
    async fn check_location(&self, prefixes: &Prefixes) -> Result<()> {
        if !(self
            .store
            .list_objects(&prefixes.format_name(CONTROL_DIRECTORY), "")
            .await?)
            .is_empty()
        {
            return Ok(());
        }
        let state = self.control.fetch_state().await?;
        ensure!(
            MemberStores::is_marker_lost(self.client.environment(), &state).await,
            "this node's `url` has no objects of the cluster; all nodes need the same `url`, and must run"
        );
        ensure!(
            !state.has_evicted_data(),
            "no node's `url` has the objects of the cluster. Correct it, put the objects back, or run `splitpath \
             release-lost-data --objects`"
        );
        Ok(())
    }

    async fn list_names(&self, prefixes: Prefixes) -> Result<StoredNames> {
        // This fails with another key than that of the generation, so that no backup needs two keys.
        let marker_name = prefixes.format_name(MARKER_NAME);
        match self.store.read_object(&marker_name).await {
            Err(error) if is_damaged_or_missing(&error) => {
                if is_missing(&error) {
                    self.check_location(&prefixes).await?;
                }
                self.store.write_object(&marker_name, Vec::new()).await?;
                self.store.alarms.report_replacement(&error);
            }
            result => drop(result?),
        }
        let list_directory = async |directory: String| {
            let objects = self.store.list_objects(&directory, "").await?;
            anyhow::Ok(BTreeSet::from_iter(objects.into_iter().map(|object| object.name)))
        };
        let mut publications = BTreeSet::new();
        for prefix in prefixes.list_all() {
            publications.extend(list_directory(format!("{prefix}/{REPORTS_DIRECTORY}")).await?);
        }
        Ok(StoredNames {
            listed_at: Instant::now(),
            publications,
            backups: list_directory(prefixes.format_name(CONTROL_DIRECTORY)).await?,
            blobs: list_directory(prefixes.format_name(CONTROL_BLOBS_DIRECTORY)).await?,
            complete_version: None,
            prefixes,
        })
    }

    async fn upload_publication(&self, prefixes: &Prefixes, id: PublicationId) -> Result<()> {
        self.archive.upload_publication(&self.store, prefixes, id).await
    }

    /// Returns `None` if no node serves `blob`. A restored cluster treats it like any other lost one.
    async fn upload_blob(&self, prefixes: &Prefixes, blob: BlobRef) -> Result<Option<Digest>> {
        let Ok(content) = self.storage.get_blob(&blob).await else {
            return Ok(None);
        };
        let name = prefixes.format_name(&format!("{CONTROL_BLOBS_DIRECTORY}/{}", blob.digest));
        self.store.write_object(&name, vec![content]).await?;
        Ok(Some(blob.digest))
    }
}

impl BackupWriter<'_> {
    async fn run_pass(&mut self, names: &mut Option<StoredNames>) -> Result<()> {
        let services = self.services;
        let interval = services.store.config.backup_interval;
        let prefixes = services.start_generation(self.next_generation_id).await?;
        names.take_if(|names| {
            names.prefixes != prefixes || names.listed_at.elapsed() >= interval * LISTING_INTERVAL_FACTOR
        });
        let names = match names {
            Some(names) => names,
            None => names.insert(services.list_names(prefixes).await?),
        };
        if names.complete_version != Some(services.control.get_state().version) {
            // A restore that lacks a batch of a published hour cannot correct any of them.
            let has_published_batches = |state: &Arc<ClusterState>| {
                state.has_stored_batches(|stream| state.processing.get_published_batch_count(stream))
            };
            _ = timeout(
                LOG_TIMEOUT,
                services.control.subscribe().wait_for(has_published_batches),
            )
            .await;
            self.write_backup(names, &services.control.get_state()).await?;
            self.delete_old_backups(names).await?;
        }
        if self.scrubbed_at.elapsed() >= interval * SCRUB_INTERVAL_FACTOR {
            self.scrub_publication(names).await?;
        }
        Ok(())
    }

    async fn write_backup(&mut self, names: &mut StoredNames, earlier_state: &ClusterState) -> Result<()> {
        let services = self.services;
        let wall_time_ms = services.client.environment().host.get_wall_time_ms();
        let control_files = services.client.fetch_control_files().await?;
        // The files hold a state between these two.
        let state = services.control.fetch_state().await?;
        let blobs = (earlier_state.list_backup_blobs().chain(state.list_backup_blobs()))
            .map(|blob| (blob.digest, blob.clone()))
            .collect();
        // Nodes delete a blob soon after it was replaced, and keep a publication.
        let has_all_blobs = self.upload_blobs(names, &blobs).await?;
        self.upload_publications(names, &state).await?;
        let backup = ControlStateBackup {
            cluster_id: state.settings.cluster_id,
            generations: state.object_store.generations.clone(),
            wall_time_ms,
            latest_ids: list_latest_ids(&state),
            blobs: blobs.into_keys().collect(),
            control_files,
        };
        let name = format_backup_name(earlier_state.version);
        names.backups.insert(name.clone());
        let full_name = names.prefixes.format_name(&format!("{CONTROL_DIRECTORY}/{name}"));
        services.store.write_object(&full_name, vec![backup.encode()?]).await?;
        tracing::debug!(name = full_name, "wrote a backup");
        names.complete_version = has_all_blobs.then_some(earlier_state.version);
        self.recent_backups.push_back((name, backup.blobs));
        Ok(())
    }

    /// Returns whether the store now has all `blobs`.
    async fn upload_blobs(&self, names: &mut StoredNames, blobs: &BTreeMap<Digest, BlobRef>) -> Result<bool> {
        let mut missing = Vec::from_iter(blobs.values().cloned());
        missing.retain(|blob| !names.blobs.contains(&blob.digest.to_string()));
        let mut missing_count = missing.len();
        let StoredNames { prefixes, blobs, .. } = names;
        let uploads = stream::iter(missing)
            .map(|blob| self.services.upload_blob(prefixes, blob))
            .buffer_unordered(CONCURRENT_UPLOAD_COUNT)
            .take_until(sleep(BLOB_TIMEOUT));
        let mut uploads = std::pin::pin!(uploads);
        while let Some(result) = uploads.next().await {
            if let Some(digest) = result? {
                blobs.insert(digest.to_string());
                missing_count -= 1;
            }
        }
        Ok(missing_count == 0)
    }

    async fn upload_publications(&mut self, names: &mut StoredNames, state: &ClusterState) -> Result<()> {
        for id in self.services.archive.list_committed_publications(state).await? {
            let name = format_publication_name(id);
            if !names.publications.contains(&name) {
                self.services.upload_publication(&names.prefixes, id).await?;
                if self.stored_publications.contains(&id) {
                    let error = anyhow::anyhow!("object {REPORTS_DIRECTORY}/{name} was missing");
                    self.services.store.alarms.report_replacement(&error);
                }
                names.publications.insert(name);
            }
            self.stored_publications.insert(id);
        }
        Ok(())
    }

    async fn delete_old_backups(&mut self, names: &mut StoredNames) -> Result<()> {
        if self.recent_backups.len() <= KEPT_BACKUP_COUNT {
            return Ok(());
        }
        (self.recent_backups).drain(..self.recent_backups.len() - KEPT_BACKUP_COUNT);
        let kept_digests = BTreeSet::from_iter(self.recent_backups.iter().flat_map(|(_, blobs)| blobs));
        let kept_blobs = BTreeSet::from_iter(kept_digests.into_iter().map(Digest::to_string));
        let backups = (names.backups).extract_if(..self.recent_backups[0].0.clone(), |_| true);
        let blobs = names.blobs.extract_if(.., |name| !kept_blobs.contains(name));
        let unused = (backups.map(|name| format!("{CONTROL_DIRECTORY}/{name}")))
            .chain(blobs.map(|name| format!("{CONTROL_BLOBS_DIRECTORY}/{name}")))
            .map(|name| names.prefixes.format_name(&name))
            .collect();
        // After a failure, the next listing finds them again.
        self.services.store.delete_objects(unused).await
    }

    /// Reads the next publication back, and replaces it if it is damaged.
    async fn scrub_publication(&mut self, names: &StoredNames) -> Result<()> {
        let services = self.services;
        let index = self.scrub_count % self.stored_publications.len().max(1);
        if let Some(&id) = self.stored_publications.iter().nth(index) {
            match (services.archive.check_stored_copy(&services.store, &names.prefixes, id)).await {
                Err(error) if is_damaged_or_missing(&error) => {
                    services.upload_publication(&names.prefixes, id).await?;
                    services.store.alarms.report_replacement(&error);
                }
                result => result?,
            }
        }
        (self.scrub_count, self.scrubbed_at) = (self.scrub_count + 1, Instant::now());
        Ok(())
    }
}
