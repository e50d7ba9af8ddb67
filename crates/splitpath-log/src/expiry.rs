//! Deletes expired batches: whole segments where possible, else after moving the batches that remain.

use crate::index::IndexSection;
use crate::log::Shared;
use crate::requests::Expiry;
use crate::segment::SegmentId;
use anyhow::{Context, Result};
use splitpath_record::{SequenceSet, StreamId};
use splitpath_runtime::Disk;
use std::collections::BTreeSet;
use std::io;
use std::path::Path;

/// Batches are moved in writes of this size, so that appends never wait long.
const MOVE_BYTES: u64 = 2 << 20;
/// Read errors count as permanent after this many scans.
const MIN_RESCAN_COUNT: u32 = 16;

impl Shared {
    pub(crate) fn expire_batches(&self, expiry: &Expiry) -> Result<()> {
        let catalog = &self.reader.catalog;
        let empty_segments: Vec<_> = {
            let _writer = self.writer.lock();
            let mut catalog = catalog.write();
            catalog.remove_batches(&expiry.sequences);
            // An unreadable segment may hold more than is known. It stays until the rest of it has expired.
            let is_known = |id: &SegmentId| {
                let is_permanent = catalog.rescan_counts.get(id) >= Some(&MIN_RESCAN_COUNT);
                !catalog.unreadable_segments.contains(id) || (is_permanent && catalog.shrunk_segments.contains(id))
            };
            let segments = catalog
                .segments
                .iter()
                .filter(|(_, segment)| segment.list_held().is_empty());
            segments.map(|(id, _)| *id).filter(is_known).collect()
        };
        // Empty segments go first, because moving batches needs free space.
        // On a full disk, one that needs a write must not keep the others.
        let results = Vec::from_iter(empty_segments.into_iter().map(|id| self.compact_segment(id, expiry)));
        results.into_iter().collect::<Result<()>>()?;
        if expiry.compacts_all || expiry.blocks != catalog.read().expired_blocks {
            self.find_expired_blocks(expiry)?;
        }
        let shrunk_segments: BTreeSet<_> = {
            let catalog = catalog.read();
            let partly_expired = catalog.partly_expired_segments.iter().filter(|_| expiry.compacts_all);
            let segments = catalog.shrunk_segments.iter().chain(partly_expired);
            segments
                .copied()
                .filter(|id| !catalog.unreadable_segments.contains(id))
                .collect()
        };
        for id in shrunk_segments {
            if expiry.compacts_all || self.is_mostly_expired(id, expiry)? {
                self.compact_segment(id, expiry)?;
            } else {
                catalog.write().partly_expired_segments.insert(id);
            }
            catalog.write().shrunk_segments.remove(&id);
        }
        self.reader.directory.sync_entries()
    }

    /// Adds the segments whose held batches have expired blocks to the shrunk ones.
    fn find_expired_blocks(&self, expiry: &Expiry) -> Result<()> {
        let catalog = &self.reader.catalog;
        let segments = Vec::from_iter(catalog.read().segments.keys().copied());
        for id in segments {
            let is_readable = !catalog.read().unreadable_segments.contains(&id);
            if is_readable && self.count_expired_block_bytes(id, expiry)? > 0 {
                catalog.write().shrunk_segments.insert(id);
            }
        }
        catalog.write().expired_blocks.clone_from(&expiry.blocks);
        Ok(())
    }

    fn count_expired_block_bytes(&self, id: SegmentId, expiry: &Expiry) -> Result<u64> {
        let mut candidates = Vec::new();
        for (&stream, summary) in self.reader.catalog.read().segments[&id].list_streams() {
            let Some(expired) = expiry.blocks.get(&stream) else {
                continue;
            };
            let may_have_slices = |first_ms, last_ms| {
                summary.may_have_rows(&(IndexSection::Slice(first_ms)..=IndexSection::Slice(last_ms)))
            };
            let withdrawn = expired
                .withdrawn
                .iter()
                .filter(|(_, time_ms)| may_have_slices(time_ms.start, time_ms.end));
            let mut sequences = SequenceSet::from_iter(withdrawn.map(|(end, _)| 0..*end));
            if may_have_slices(0, expired.floor_ms) {
                sequences = sequences.union(&expired.sequences);
            }
            if !sequences.is_empty() {
                candidates.push((stream, summary.held.intersection(&sequences), expired));
            }
        }
        let mut size_bytes = 0;
        for (stream, sequences, expired) in candidates {
            let blocks = self.reader.list_blocks(stream, &sequences, &(0..u64::MAX))?;
            for batch in blocks.chunk_by(|left, right| left.sequence == right.sequence) {
                let infos = Vec::from_iter(batch.iter().map(|block| block.info));
                for (info, is_expired) in infos.iter().zip(expired.list_expiry_flags(batch[0].sequence, &infos)) {
                    size_bytes += if is_expired { info.length.into() } else { 0 };
                }
            }
        }
        Ok(size_bytes)
    }

    /// Moving the rest of such a segment writes no more bytes than it frees.
    fn is_mostly_expired(&self, id: SegmentId, expiry: &Expiry) -> Result<bool> {
        let length = self.reader.catalog.read().segments[&id].get_length();
        let mut held_bytes = 0;
        for (stream, held) in self.list_held(id) {
            held_bytes += self.reader.count_frame_bytes(stream, &held)?;
        }
        Ok(held_bytes <= length / 2 + self.count_expired_block_bytes(id, expiry)?)
    }

    fn list_held(&self, id: SegmentId) -> Vec<(StreamId, SequenceSet)> {
        self.reader.catalog.read().segments[&id].list_held()
    }

    /// Appends the held batches of segment `id` and the prefixes of unsealed streams again, then deletes it.
    fn compact_segment(&self, id: SegmentId, expiry: &Expiry) -> Result<()> {
        self.writer.lock().close_segment(id);
        for (stream, mut unmoved) in self.list_held(id) {
            while !unmoved.is_empty() {
                let mut batches = self.reader.read_batches(stream, &unmoved, MOVE_BYTES)?;
                unmoved = unmoved.difference(&(0..batches[batches.len() - 1].0 + 1).into());
                if let Some(expired) = expiry.blocks.get(&stream) {
                    for (sequence, batch) in &mut batches {
                        expired.empty_expired_blocks(*sequence, batch);
                    }
                }
                self.writer.lock().rewrite_batches(stream, batches)?;
            }
        }
        self.writer.lock().rewrite_prefixes(id, &expiry.unsealed_streams)?;

        let directory = &self.reader.directory;
        for path in [directory.get_index_path(id), directory.get_segment_path(id)] {
            remove_file_if_present(&*directory.disk, &path)
                .with_context(|| format!("cannot remove {}", path.display()))?;
        }
        let _writer = self.writer.lock();
        self.reader.catalog.write().remove_segment(id);
        Ok(())
    }
}

pub(crate) fn remove_file_if_present(disk: &dyn Disk, path: &Path) -> io::Result<()> {
    disk.remove_file(path).or_else(|error| {
        if error.kind() == io::ErrorKind::NotFound {
            Ok(())
        } else {
            Err(error)
        }
    })
}
