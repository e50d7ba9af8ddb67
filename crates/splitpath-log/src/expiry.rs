//! Deletes expired batches: whole segments where possible, else after moving the batches that remain.

use crate::catalog::SEGMENTS_PER_LOCK;
use crate::index::IndexSection;
use crate::log::Shared;
use crate::requests::Expiry;
use crate::segment::SegmentId;
use anyhow::{Context, Result};
use parking_lot::{MutexGuard, RwLockWriteGuard};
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
        let empty_segments: Vec<_> = loop {
            let writer = self.writer.lock();
            let mut catalog = catalog.write();
            if catalog.remove_next_batches(&expiry.sequences) {
                // An unreadable segment may hold more than is known. It stays until the rest of it has expired.
                let is_known = |id: &SegmentId| {
                    let is_permanent = catalog.rescan_counts.get(id) >= Some(&MIN_RESCAN_COUNT);
                    !catalog.unreadable_segments.contains(id) || (is_permanent && catalog.shrunk_segments.contains(id))
                };
                break catalog.empty_segments.iter().copied().filter(is_known).collect();
            }
            RwLockWriteGuard::unlock_fair(catalog);
            MutexGuard::unlock_fair(writer);
        };
        // Empty segments go first, because moving batches needs free space.
        // On a full disk, one that needs a write must not keep the others.
        let groups = empty_segments.chunks(SEGMENTS_PER_LOCK);
        Vec::from_iter(groups.map(|ids| self.compact_segments(ids, expiry)))
            .into_iter()
            .collect::<Result<()>>()?;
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
                self.compact_segments(&[id], expiry)?;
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
        let mut segments = BTreeSet::new();
        for (&stream, expired) in &expiry.blocks {
            let sequences = expired
                .sequences
                .union(&expired.withdrawn.iter().map(|(end, _)| 0..*end).collect());
            segments.append(&mut catalog.read().sequence_index.find_segments(stream, &sequences));
        }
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
        for (&stream, summary) in self.reader.catalog.read().get_segments()[&id].list_streams() {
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
        let length = self.reader.catalog.read().get_segments()[&id].get_length();
        let mut held_bytes = 0;
        for (stream, held) in self.list_held(id) {
            held_bytes += self.reader.count_frame_bytes(stream, &held)?;
        }
        Ok(held_bytes <= length / 2 + self.count_expired_block_bytes(id, expiry)?)
    }

    fn list_held(&self, id: SegmentId) -> Vec<(StreamId, SequenceSet)> {
        self.reader.catalog.read().get_segments()[&id].list_held()
    }

    /// Appends the held batches of the segments `ids` and the prefixes of unsealed streams again, then deletes those
    /// segments. One that fails does not keep the others, and its error is returned.
    fn compact_segments(&self, ids: &[SegmentId], expiry: &Expiry) -> Result<()> {
        let mut writer = self.writer.lock();
        ids.iter().for_each(|&id| writer.close_segment(id));
        drop(writer);
        let mut result = Ok(());
        let mut ids = ids.to_vec();
        let mut check_result = |outcome: Result<()>| {
            let is_ok = outcome.is_ok();
            result = std::mem::replace(&mut result, Ok(())).and(outcome);
            is_ok
        };
        ids.retain(|&id| check_result(self.move_batches(id, expiry)));
        let mut writer = self.writer.lock();
        ids.retain(|&id| check_result(writer.rewrite_prefixes(id, &expiry.unsealed_streams)));
        drop(writer);
        ids.retain(|&id| check_result(self.remove_files(id)));
        let _writer = self.writer.lock();
        let mut catalog = self.reader.catalog.write();
        ids.into_iter().for_each(|id| catalog.remove_segment(id));
        result
    }

    fn move_batches(&self, id: SegmentId, expiry: &Expiry) -> Result<()> {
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
        Ok(())
    }

    fn remove_files(&self, id: SegmentId) -> Result<()> {
        let directory = &self.reader.directory;
        for path in [directory.get_index_path(id), directory.get_segment_path(id)] {
            remove_file_if_present(&*directory.disk, &path)
                .with_context(|| format!("cannot remove {}", path.display()))?;
        }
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
