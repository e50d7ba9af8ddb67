//! Reads batches from the store, through a cache of listings and headers.

use super::log_catalog::{CatalogEntry, LogCatalog};
use super::log_format::LogObjectIndex;
use super::object_name::{LogObjectName, format_listing_start, format_stream_directory};
use crate::Storage;
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use splitpath_log::StoredBlock;
use splitpath_objects::{LOG_DIRECTORY, OpenObject, Prefixes, is_damaged_or_missing};
use splitpath_record::{BatchHeader, SequenceSet, StreamId};
use splitpath_runtime::get_limits;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

const CONCURRENT_READ_COUNT: usize = 8;
/// Two blocks share a request if the gap between them takes less time to transfer than a round trip.
const MAX_READ_GAP_BYTES: u64 = 256 << 10;
/// What was not used for this long leaves the cache.
const CACHE_DURATION: Duration = Duration::from_mins(10);
/// What a cached object takes apart from its encoded headers.
const OBJECT_OVERHEAD_BYTES: usize = 1024;

pub(super) struct OpenLogObject {
    object: OpenObject,
    first_sequence: u64,
    index: LogObjectIndex,
}

type SharedCatalog = Arc<tokio::sync::Mutex<LogCatalog>>;

#[derive(Default)]
pub(crate) struct ObjectCache {
    /// With the time of their last use.
    catalogs: Mutex<BTreeMap<StreamId, (Prefixes, SharedCatalog, Instant)>>,
    /// Oldest first.
    objects: Mutex<VecDeque<Arc<OpenLogObject>>>,
}

impl ObjectCache {
    fn get_catalog(&self, stream: StreamId, prefixes: &Prefixes) -> SharedCatalog {
        let mut catalogs = self.catalogs.lock();
        let known = catalogs.remove(&stream).filter(|(known, ..)| known == prefixes);
        let catalog = known.map(|(_, catalog, _)| catalog).unwrap_or_default();
        catalogs.insert(stream, (prefixes.clone(), catalog.clone(), Instant::now()));
        catalog
    }

    fn add_object(&self, object: Arc<OpenLogObject>) {
        let mut objects = self.objects.lock();
        objects.push_back(object);
        // Decoded headers take several times their encoded size.
        let mut free_bytes = get_limits().target_page_bytes / 2;
        let kept = objects.iter().rev().take_while(|object| {
            free_bytes = free_bytes.saturating_sub(object.index.encoded_bytes + OBJECT_OVERHEAD_BYTES);
            free_bytes > 0
        });
        let removed_count = objects.len() - kept.count().max(1);
        objects.drain(..removed_count);
    }

    pub fn remove_unused_entries(&self) {
        let mut catalogs = self.catalogs.lock();
        catalogs.retain(|_, (.., used_at)| used_at.elapsed() < CACHE_DURATION);
        if catalogs.is_empty() {
            self.objects.lock().clear();
        }
    }
}

pub(super) fn format_log_directory(prefix: &str, stream: StreamId) -> String {
    format!("{prefix}/{LOG_DIRECTORY}/{}", format_stream_directory(stream))
}

impl Storage {
    /// Returns the first `max_count` entries of the uploaded `sequences` whose object `is_selected`.
    async fn find_entries(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
        is_selected: impl Fn(&LogObjectName) -> bool,
        max_count: usize,
    ) -> Result<Vec<CatalogEntry>> {
        let state = self.control.get_state();
        let prefixes = Prefixes::from_state(&state)?;
        let catalog = self.object_cache.get_catalog(stream, &prefixes);
        let mut catalog = catalog.lock().await;
        let required = catalog.find_unlisted(sequences);
        if let Some(first_sequence) = required.iter().next() {
            // The generation before a restore may have continued the stream, so only committed uploads are listed.
            let uploaded = state.object_store.get_uploaded(stream);
            let mut unlisted = catalog.find_unlisted(&uploaded.difference(&(0..first_sequence).into()));
            for (prefix_index, prefix) in prefixes.list_all().iter().enumerate() {
                let (directory, start) = (
                    format_log_directory(prefix, stream),
                    format_listing_start(first_sequence),
                );
                let objects = self.get_store()?.list_objects(&directory, &start).await?;
                for name in objects
                    .iter()
                    .filter_map(|object| LogObjectName::from_text(&object.name))
                {
                    catalog.add_object(prefix_index, name, &mut unlisted);
                }
            }
            if let Some(missing) = catalog.find_unlisted(&required).ranges().first() {
                let message = format!("no object has the batches {missing:?} of stream {stream}");
                self.report_unreadable_batch(stream, missing.start, &message).await;
                bail!(message);
            }
        }
        let entries = catalog.select_entries(sequences);
        Ok(entries
            .filter(|entry| is_selected(&entry.name))
            .take(max_count)
            .collect())
    }

    async fn report_unreadable_batch(&self, stream: StreamId, sequence: u64, cause: &str) {
        if let Ok(state) = self.control.fetch_state().await
            && state.get_stored_sequences(stream).contains(sequence)
            && let Some(store) = &self.object_store
        {
            store.alarms.report_unreadable(cause);
        }
    }

    /// Returns the result of `read`, which uses the object of `entry`. One that was replaced is found by the next call.
    async fn check_object_read<T>(
        &self,
        stream: StreamId,
        entry: &CatalogEntry,
        read: impl AsyncFnOnce(&OpenLogObject) -> Result<T>,
    ) -> Result<T> {
        let prefixes = Prefixes::from_state(&self.control.get_state())?;
        let directory = format_log_directory(&prefixes.list_all()[entry.prefix_index], stream);
        let name = format!("{directory}/{}", entry.name.format_text());
        let cached = (self.object_cache.objects.lock().iter())
            .find(|open| open.object.name == name)
            .cloned();
        let is_cached = cached.is_some();
        let open_and_read = async {
            match cached {
                Some(object) => read(&object).await,
                None => read(&*self.open_log_object(&name, &entry.name).await?).await,
            }
        };
        let result = open_and_read.await;
        if let Err(error) = &result
            && is_damaged_or_missing(error)
        {
            self.object_cache.objects.lock().retain(|open| open.object.name != name);
            if splitpath_objects::is_missing(error) {
                self.object_cache.catalogs.lock().remove(&stream);
            } else if !is_cached {
                (self.report_unreadable_batch(stream, entry.sequences.start, &format!("{error:#}"))).await;
            }
        }
        result
    }

    async fn open_log_object(&self, full_name: &str, name: &LogObjectName) -> Result<Arc<OpenLogObject>> {
        let store = self.get_store()?;
        let (object, mut start) = store.open_object(full_name).await?;
        let length = LogObjectIndex::parse_length(&start)?;
        if length > start.len() {
            start = store.read_range(&object, 0..length as u64).await?;
        }
        let index = LogObjectIndex::decode(&start).with_context(|| format!("invalid object {full_name}"))?;
        ensure!(
            index.headers.len() as u64 == name.sequences.end - name.sequences.start,
            "object {full_name} has {} batches",
            index.headers.len()
        );
        let open = Arc::new(OpenLogObject {
            object,
            first_sequence: name.sequences.start,
            index,
        });
        self.object_cache.add_object(open.clone());
        Ok(open)
    }

    /// Returns the first of the uploaded `sequences`, of which only a few objects have anything in `time_ms`.
    pub(crate) async fn limit_object_count(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
        time_ms: &Range<u64>,
    ) -> Result<SequenceSet> {
        let is_selected = |name: &LogObjectName| name.overlaps_time(time_ms);
        let entries = (self.find_entries(stream, sequences, is_selected, CONCURRENT_READ_COUNT + 1)).await?;
        let end_sequence = (entries.get(CONCURRENT_READ_COUNT)).map_or(u64::MAX, |entry| entry.sequences.start);
        Ok(sequences.clone().take_before(end_sequence))
    }

    /// Returns the rows that `list_rows` takes from the headers of the uploaded `sequences`, in their order. With
    /// `time_ms`, it may skip a batch that has no block or mark in that time.
    pub(crate) async fn list_stored_rows<T>(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
        time_ms: Option<&Range<u64>>,
        list_rows: impl Fn(u64, &BatchHeader) -> Vec<T>,
    ) -> Result<Vec<T>> {
        if sequences.is_empty() {
            return Ok(Vec::new());
        }
        let is_selected = |name: &LogObjectName| time_ms.is_none_or(|time_ms| name.overlaps_time(time_ms));
        let entries = self.find_entries(stream, sequences, is_selected, usize::MAX).await?;
        let list_rows = &list_rows;
        let read_entry = |entry: CatalogEntry| async move {
            let sequences = entry.sequences.clone();
            let read = async move |open: &OpenLogObject| {
                let get_header = |sequence| &open.index.headers[(sequence - open.first_sequence) as usize];
                Ok(Vec::from_iter(
                    sequences.flat_map(|sequence| list_rows(sequence, get_header(sequence))),
                ))
            };
            self.check_object_read(stream, &entry, read).await
        };
        (stream::iter(entries).map(read_entry).buffered(CONCURRENT_READ_COUNT))
            .try_concat()
            .await
    }

    /// Returns the verified content of each of `blocks`, which are uploaded and of one stream.
    pub(crate) async fn read_stored_blocks(&self, mut blocks: Vec<StoredBlock>) -> Result<Vec<Bytes>> {
        let Some(stream) = blocks.first().map(|block| block.stream) else {
            return Ok(Vec::new());
        };
        ensure!(
            blocks.is_sorted_by_key(|block| block.sequence) && blocks.iter().all(|block| block.stream == stream),
            "the blocks are not those of one stream in ascending order"
        );
        let sequences = SequenceSet::from_iter(blocks.iter().map(|block| block.sequence..block.sequence + 1));
        let mut entries = self.find_entries(stream, &sequences, |_| true, usize::MAX).await?;
        entries.dedup_by(|next, kept| {
            let is_same_object = (next.prefix_index, &next.name) == (kept.prefix_index, &kept.name);
            kept.sequences.end = if is_same_object {
                next.sequences.end
            } else {
                kept.sequences.end
            };
            is_same_object
        });
        let read_entry = |entry: CatalogEntry| {
            let block_count = blocks.partition_point(|block| block.sequence < entry.sequences.end);
            let blocks = Vec::from_iter(blocks.drain(..block_count));
            async move {
                let read = async move |open: &OpenLogObject| self.read_object_blocks(open, &blocks).await;
                self.check_object_read(stream, &entry, read).await
            }
        };
        (stream::iter(entries).map(read_entry).buffered(CONCURRENT_READ_COUNT))
            .try_concat()
            .await
    }

    async fn read_object_blocks(&self, open: &OpenLogObject, blocks: &[StoredBlock]) -> Result<Vec<Bytes>> {
        let mut extents = Vec::new();
        for batch_blocks in blocks.chunk_by(|left, right| left.sequence == right.sequence) {
            let StoredBlock { stream, sequence, .. } = batch_blocks[0];
            let mut stored = open.index.list_blocks((sequence - open.first_sequence) as usize);
            for block in batch_blocks {
                let found = stored.find(|(info, range)| **info == block.info && !range.is_empty());
                let (_, range) =
                    found.with_context(|| format!("a block of batch {sequence} of stream {stream} has expired"))?;
                extents.push((range, extents.len()));
            }
        }
        extents.sort_by_key(|(range, _)| range.start);
        let mut contents = vec![Bytes::new(); extents.len()];
        for run in extents.chunk_by(|(left, _), (right, _)| right.start <= left.end + MAX_READ_GAP_BYTES) {
            let (start, end) = (run[0].0.start, run[run.len() - 1].0.end);
            let content = self.get_store()?.read_range(&open.object, start..end).await?;
            for (range, index) in run {
                contents[*index] = content.slice((range.start - start) as usize..(range.end - start) as usize);
            }
        }
        Ok(contents)
    }
}
