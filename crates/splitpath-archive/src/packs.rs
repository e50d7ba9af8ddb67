//! Packs: the files that have the start of a large publication's body. They are synced before it, one by one.

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use splitpath_record::time::{HOUR_MS, format_time};
use splitpath_runtime::WorkClass;
use splitpath_state::processing::Revision;
use splitpath_state::{ClusterState, PublicationId};

use crate::Archive;
use crate::body::Extent;
use crate::publication::encode_pack;

const FIRST_OPEN_HOUR_SEQUENCE: u64 = PublicationId::FIRST_PACK_SEQUENCE + (1 << 61);
const FIRST_CORRECTION_SEQUENCE: u64 = PublicationId::FIRST_PACK_SEQUENCE + (1 << 62);
pub(crate) const CONCURRENT_PACK_COUNT: usize = 4;
/// The most packs that one request for a publication downloads, so that a spare node does not start to copy all of them.
const MAX_DOWNLOADED_PACK_COUNT: usize = 32;
/// The free space that optional files leave. It equals the default `reserve_bytes`.
const RESERVE_BYTES: u64 = 256 << 20;

/// What a pack was made for. Once that has ended, the pack is garbage unless a committed publication names it.
#[derive(Clone, Copy)]
pub enum PackPurpose {
    /// The publication of this sequence.
    Publication(u64),
    /// The first version of the hour with this start, before which others can be published.
    OpenHour(u64),
    /// The correction with this `id`, during which others can be published.
    Correction(Revision),
}

impl PackPurpose {
    /// Returns `None` unless `sequence` is that of a pack.
    pub fn from_sequence(sequence: u64) -> Option<Self> {
        match sequence {
            FIRST_CORRECTION_SEQUENCE.. => Some(Self::Correction(sequence - FIRST_CORRECTION_SEQUENCE)),
            FIRST_OPEN_HOUR_SEQUENCE.. => Some(Self::OpenHour(
                (sequence - FIRST_OPEN_HOUR_SEQUENCE).saturating_mul(HOUR_MS),
            )),
            _ => (sequence.checked_sub(PublicationId::FIRST_PACK_SEQUENCE)).map(Self::Publication),
        }
    }

    fn to_sequence(self) -> u64 {
        match self {
            Self::Publication(sequence) => PublicationId::FIRST_PACK_SEQUENCE + sequence,
            Self::OpenHour(start_ms) => FIRST_OPEN_HOUR_SEQUENCE + start_ms / HOUR_MS,
            Self::Correction(id) => FIRST_CORRECTION_SEQUENCE + id,
        }
    }

    /// Whether the state machine rejects every further commit for this purpose.
    pub fn has_ended(self, state: &ClusterState) -> bool {
        match self {
            Self::Publication(sequence) => state.archive.latest_id.is_some_and(|id| sequence <= id.sequence),
            Self::OpenHour(start_ms) => start_ms < state.archive.published_until_ms,
            Self::Correction(id) => state.processing.has_correction_ended(id),
        }
    }
}

/// Names the file of `id` in a message.
pub fn describe_file(id: PublicationId) -> String {
    match PackPurpose::from_sequence(id.sequence) {
        None => format!("publication {}", id.sequence),
        Some(PackPurpose::Publication(sequence)) => format!("pack {:.16} of publication {sequence}", id.digest),
        Some(PackPurpose::OpenHour(start_ms)) => {
            format!("pack {:.16} of the hour {}", id.digest, format_time(start_ms))
        }
        Some(PackPurpose::Correction(correction_id)) => format!("pack {:.16} of correction {correction_id}", id.digest),
    }
}

impl Archive {
    /// Syncs a pack for each of `contents` on enough nodes, and returns them in that order.
    pub(crate) async fn store_packs(&self, purpose: PackPurpose, contents: Vec<Bytes>) -> Result<Vec<Extent>> {
        let store_pack = |content: Bytes| async move {
            let encode_file = move || encode_pack(purpose.to_sequence(), &content);
            let (pack, file) = self.environment.run_blocking(WorkClass::Urgent, encode_file).await;
            self.store_publication(pack.file, file, &[]).await.map(|_| pack)
        };
        let packs = stream::iter(contents).map(store_pack);
        packs.buffered(CONCURRENT_PACK_COUNT).try_collect().await
    }

    /// Downloads those of `packs` that have no local file, if possible from `address`. Fails if they are too many.
    pub(crate) async fn copy_missing_packs(&self, packs: &[Extent], address: Option<&str>) -> Result<()> {
        if packs.is_empty() {
            return Ok(());
        }
        let ids = Vec::from_iter(packs.iter().map(|pack| pack.file));
        let missing_ids = self.access_store(move |store| store.list_missing_files(&ids)).await?;
        for &id in missing_ids.iter().take(MAX_DOWNLOADED_PACK_COUNT) {
            let pack = packs.iter().find(|pack| pack.file == id);
            self.check_free_space(pack.map_or(0, |pack| pack.length)).await?;
            match address {
                Some(address) if self.download_from(address, id).await.is_ok() => {}
                _ => self.restore_file(id).await?,
            }
        }
        let remaining_count = missing_ids.len().saturating_sub(MAX_DOWNLOADED_PACK_COUNT);
        ensure!(remaining_count == 0, "the node still lacks {remaining_count} packs");
        Ok(())
    }

    /// Fails if a file of `size_bytes` would take the space that a vote-only node needs for its Raft log. Other nodes
    /// refuse no file, because new hours can wait for the correction that it belongs to.
    pub(crate) async fn check_free_space(&self, size_bytes: u64) -> Result<()> {
        if !self.control.profile().is_vote_only {
            return Ok(());
        }
        let available_bytes = self.access_store(|store| store.get_available_bytes()).await?;
        ensure!(
            available_bytes >= size_bytes.saturating_add(RESERVE_BYTES),
            "the vote-only node has {available_bytes} free bytes, and keeps {RESERVE_BYTES} for its Raft log"
        );
        Ok(())
    }
}
