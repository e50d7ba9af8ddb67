//! The archive service of one node.

use std::any::{Any, TypeId};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use parking_lot::RwLock;
use splitpath_control::Control;
use splitpath_objects::EncryptedStore;
use splitpath_record::NodeId;
use splitpath_report::range::QueryError;
use splitpath_runtime::{Environment, MemoryBudget, WorkClass};
use splitpath_state::PublicationId;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::catalog::{ArchivedVersion, UnreadableFiles, VersionCatalog};
use crate::copies::CopyCheck;
use crate::document_catalog::DocumentCatalog;
use crate::publication::Manifest;
use crate::query_budget::QueryBudget;
use crate::store::{PublicationStore, READ_HEDGE_DELAY};

const WRITE_ALARM_DELAY: std::time::Duration = std::time::Duration::from_secs(10);

/// Stores, replicates and serves report versions. Clones share one service.
#[derive(Clone)]
pub struct Archive {
    pub(crate) environment: Environment,
    pub(crate) control: Control,
    pub(crate) object_store: Option<EncryptedStore>,
    pub(crate) store: Arc<PublicationStore>,
    pub(crate) catalog: Arc<RwLock<VersionCatalog>>,
    pub(crate) documents: Arc<RwLock<DocumentCatalog>>,
    /// Held while documents are being decoded into `documents`.
    pub(crate) document_load_lock: Arc<tokio::sync::Mutex<()>>,
    pub query_budget: QueryBudget,
    /// That of reading and aggregating versions. A query lowers it in its clone, and publishing does not.
    pub(crate) read_class: WorkClass,
    pub(crate) cancellation: CancellationToken,
    pub(crate) query_caches: Arc<parking_lot::Mutex<BTreeMap<TypeId, Arc<dyn Any + Send + Sync>>>>,
    /// Set while the background repair keeps failing.
    pub(crate) repair_alarm: Arc<RwLock<Option<String>>>,
    pub(crate) damaged_file_count: Arc<AtomicU64>,
    write_started_at: Arc<RwLock<Option<Instant>>>,
    /// Held during a write, so that a hung disk blocks only one thread.
    write_lock: Arc<tokio::sync::Mutex<()>>,
    /// Held while a large file is being downloaded page by page, since two downloads would share a partial file.
    pub(crate) partial_file_lock: Arc<tokio::sync::Mutex<()>>,
    /// Like `write_lock`, for the reads of [`Self::read_hedged`].
    read_lock: Arc<tokio::sync::Mutex<()>>,
    pub(crate) copy_check: Arc<tokio::sync::Mutex<CopyCheck>>,
    /// The nodes that synced the last file that this node prepared. They have the packs before it too.
    pub(crate) last_holders: Arc<RwLock<Vec<NodeId>>>,
    /// Held while the catalog is being extended.
    pub(crate) catch_up_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Archive {
    pub(crate) async fn open(
        environment: Environment,
        directory: PathBuf,
        control: Control,
        object_store: Option<EncryptedStore>,
        memory_budget: MemoryBudget,
    ) -> Result<Self> {
        let disk = environment.disk.clone();
        let store = Arc::new(
            environment
                .run_blocking(WorkClass::Io, || PublicationStore::open(disk, directory))
                .await?,
        );
        Ok(Self {
            environment,
            control,
            object_store,
            store,
            query_budget: QueryBudget::new(memory_budget),
            read_class: WorkClass::Io,
            cancellation: CancellationToken::new(),
            query_caches: Arc::default(),
            catalog: Arc::default(),
            documents: Arc::default(),
            document_load_lock: Arc::default(),
            repair_alarm: Arc::default(),
            damaged_file_count: Arc::default(),
            write_started_at: Arc::default(),
            write_lock: Arc::default(),
            partial_file_lock: Arc::default(),
            read_lock: Arc::default(),
            copy_check: Arc::default(),
            last_holders: Arc::default(),
            catch_up_lock: Arc::default(),
        })
    }

    pub fn get_control(&self) -> &Control {
        &self.control
    }

    /// Returns the time on which the members of `state` agree, since this node's own clock can be wrong. With
    /// `requires_agreement`, fails with a [`QueryError`] if there is no majority for one time.
    pub async fn fetch_cluster_time_ms(
        &self,
        state: &splitpath_state::ClusterState,
        requires_agreement: bool,
    ) -> Result<u64> {
        let members = state.membership.members.values();
        let addresses: Vec<_> = members.map(|member| member.address.clone()).collect();
        if addresses.len() < 2 {
            return Ok(self.environment.host.get_wall_time_ms());
        }
        let client = splitpath_control::ControlClient::new(self.environment.clone(), addresses);
        let time_ms = client.fetch_clock().await?.get_checked_time_ms(requires_agreement);
        Ok(time_ms.map_err(|rejection| QueryError(rejection.to_string()))?)
    }

    /// In a query, the token is cancelled once nobody waits for the result.
    pub fn get_cancellation_token(&self) -> CancellationToken {
        self.cancellation.clone()
    }

    /// Runs a part of a query on a blocking thread.
    pub async fn run_blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.environment.run_blocking(WorkClass::Query, work).await
    }

    /// Runs `operation` on a blocking thread.
    pub(crate) fn access_store<T: Send + 'static, O: FnOnce(&PublicationStore) -> T + Send + 'static>(
        &self,
        operation: O,
    ) -> impl Future<Output = T> + use<T, O> {
        let store = self.store.clone();
        self.environment.run_blocking(WorkClass::Io, move || operation(&store))
    }

    /// Like `access_store`, for an `operation` that reads only `id`. Pinned content is read even if the disk hangs.
    pub(crate) fn read_publication<T: Send + 'static, O: FnOnce(&PublicationStore) -> T + Send + 'static>(
        &self,
        id: PublicationId,
        operation: O,
    ) -> impl Future<Output = T> + use<T, O> {
        let store = self.store.clone();
        let pinned_content = store.find_pinned_content(id);
        let class = pinned_content.as_ref().map_or(WorkClass::Io, |_| WorkClass::Urgent);
        self.environment.run_blocking(class, move || {
            let _pinned_content = pinned_content;
            operation(&store)
        })
    }

    /// See [`PublicationStore::pin_content`].
    pub(crate) async fn pin_content(&self, id: PublicationId, content: Vec<u8>) -> Result<Arc<Vec<u8>>> {
        let store = self.store.clone();
        (self
            .environment
            .run_blocking(WorkClass::Urgent, move || store.pin_content(id, content)))
        .await
    }

    /// Returns how often this process has found a file to be damaged or unreadable.
    pub fn get_damaged_file_count(&self) -> u64 {
        self.damaged_file_count.load(Ordering::Relaxed)
    }

    /// Syncs `content`, a result of [`PublicationStore::pin_content`], as the file of `id`.
    pub(crate) async fn write_file(&self, id: PublicationId, content: Arc<Vec<u8>>) -> Result<()> {
        self.run_write(move |store| store.write_publication(id, &content)).await
    }

    /// Like `access_store`, after all earlier writes.
    pub(crate) async fn run_write(
        &self,
        write: impl FnOnce(&PublicationStore) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let guard = self.write_lock.clone().lock_owned().await;
        let started_at = self.write_started_at.clone();
        *started_at.write() = Some(Instant::now());
        self.access_store(move |store| {
            let _guard = guard;
            let result = write(store);
            *started_at.write() = None;
            result
        })
        .await
    }

    /// Returns why this node cannot keep its copy of the archive complete, if it cannot.
    pub(crate) fn get_repair_alarm(&self) -> Option<String> {
        let is_hung = self
            .write_started_at
            .read()
            .is_some_and(|time| time.elapsed() >= WRITE_ALARM_DELAY);
        let hung_alarm = is_hung.then(|| format!("a write to the report archive has taken over {WRITE_ALARM_DELAY:?}"));
        self.repair_alarm.read().clone().or(hung_alarm)
    }

    /// Extends the catalog to `latest_id`, which must be committed. This needs manifests only, not whole files.
    pub(crate) async fn extend_catalog(&self, latest_id: Option<PublicationId>) -> Result<()> {
        let _guard = self.catch_up_lock.lock().await;
        let known_count = self.catalog.read().chain.len() as u64;
        let manifests = self.read_manifests(known_count, latest_id).await?;
        let state = self.control.get_state();
        let mut catalog = self.catalog.write();
        for (id, manifest) in manifests {
            catalog.append_publication(&self.store, id, manifest, &state.restores);
        }
        Ok(())
    }

    /// Returns the manifests of a chain from `first_sequence` to `latest_id`, oldest first.
    pub(crate) async fn read_manifests(
        &self,
        first_sequence: u64,
        latest_id: Option<PublicationId>,
    ) -> Result<Vec<(PublicationId, Manifest)>> {
        let mut manifests = Vec::new();
        let mut next_id = latest_id;
        while let Some(id) = next_id.filter(|id| id.sequence >= first_sequence) {
            let local_read = self.access_store(move |store| Manifest::decode(id, &store.read_manifest(id)?));
            let manifest = read_with_fallback(local_read, || self.download_manifest(id)).await?;
            next_id = manifest.previous;
            manifests.push((id, manifest));
        }
        manifests.reverse();
        Ok(manifests)
    }

    /// Returns the known publications of both chains, and their packs.
    pub(crate) fn list_publications(&self) -> Vec<PublicationId> {
        let mut ids = self.catalog.read().list_files(0..u64::MAX);
        ids.extend(&self.documents.read().chain);
        ids
    }

    /// Reads `version` for the coordinator, which cannot be forwarded to a peer like a query. While the disk hangs, this
    /// downloads the version's files, so the abandoned read still ends this node's leadership.
    pub(crate) async fn read_hedged<
        T: Send + 'static,
        F: Fn(&ArchivedVersion) -> Result<T> + Clone + Send + 'static,
    >(
        &self,
        version: Arc<ArchivedVersion>,
        read: F,
    ) -> Result<T> {
        let read_downloaded = read.clone();
        let local_read = async {
            let guard = self.read_lock.clone().lock_owned().await;
            let (archive, versions) = (self.clone(), vec![version.clone()]);
            let task = tokio::spawn(async move {
                let _guard = guard;
                let fold = archive.fold_versions(versions, (read, None), |(read, value), version| {
                    *value = Some(read(version)?);
                    Ok(())
                });
                archive.control.resign_if_stalled(fold).await
            });
            Ok(task.await??.1.expect("the version was visited"))
        };
        let hedged_read = async {
            let mut pinned_contents = Vec::new();
            let mut ids = version.list_files()?;
            self.store.wait_for_stalled_read(READ_HEDGE_DELAY).await;
            while let Some(&id) = ids.first() {
                match self.fetch_publication(id).await {
                    Ok(content) => pinned_contents.push((ids.pop_first(), content)),
                    Err(_) => self.store.wait_for_stalled_read(READ_HEDGE_DELAY).await,
                }
            }
            let version = version.clone();
            (self
                .environment
                .run_blocking(WorkClass::Urgent, move || read_downloaded(&version)))
            .await
        };
        tokio::select! {
            biased;
            result = local_read => result,
            result = hedged_read => result,
        }
    }

    /// Calls `visit` for each of `versions` on a blocking thread, and returns the final `state`.
    ///
    /// If `visit` cannot read a file, that is fetched from a peer and `visit` is called again, so a failing
    /// call must leave `state` unchanged. That does not depend on the local disk.
    pub(crate) async fn fold_versions<S: Send + 'static>(
        &self,
        versions: Vec<Arc<ArchivedVersion>>,
        mut state: S,
        visit: fn(&mut S, &ArchivedVersion) -> Result<()>,
    ) -> Result<S> {
        let versions: Arc<[_]> = versions.into();
        let mut retried_index = None;
        // Both are of the version at `retried_index`.
        let mut retried_ids = BTreeSet::new();
        let mut pinned_contents = Vec::new();
        let mut is_writable = !self.control.profile().is_vote_only;
        loop {
            let remaining = versions.clone();
            let visit_remaining = move || {
                let mut indexed = remaining.iter().enumerate().skip(retried_index.unwrap_or(0));
                let failure = indexed.find_map(|(index, version)| Some((index, visit(&mut state, version).err()?)));
                (state, failure)
            };
            let failure;
            (state, failure) = self.environment.run_blocking(self.read_class, visit_remaining).await;
            let Some((index, error)) = failure else {
                return Ok(state);
            };
            if retried_index.replace(index) != Some(index) {
                retried_ids.clear();
                pinned_contents.clear();
            }
            let mut ids = (error.downcast_ref()).map_or_else(Vec::new, |UnreadableFiles(ids)| ids.clone());
            ids.retain(|&id| retried_ids.insert(id));
            if ids.is_empty() {
                return Err(error);
            }
            for id in ids {
                if self.has_intact_file(id, WorkClass::Io).await || is_writable && self.restore_large_file(id).await {
                    continue;
                }
                let content = self.fetch_publication(id).await?;
                let write = tokio::time::timeout(READ_HEDGE_DELAY, self.write_file(id, content.clone()));
                is_writable = is_writable && matches!(write.await, Ok(Ok(())));
                pinned_contents.push(content);
            }
        }
    }
}

/// Returns the result of `local_read`, or that of `download` if the local disk fails or is slow.
pub(crate) async fn read_with_fallback<T, F: Future<Output = Result<T>>>(
    local_read: impl Future<Output = Result<T>>,
    download: impl Fn() -> F,
) -> Result<T> {
    let hedged_read = async {
        tokio::time::sleep(READ_HEDGE_DELAY).await;
        download().await
    };
    let result = tokio::select! {
        biased;
        result = local_read => result,
        Ok(value) = hedged_read => Ok(value),
    };
    match result {
        Ok(value) => Ok(value),
        Err(_) => download().await,
    }
}
