//! Reads the batches that this node can serve: those in its log, and the evicted ones from the object store.

use crate::Storage;
use anyhow::Result;
use bytes::Bytes;
use futures::future::try_join;
use splitpath_log::StoredBlock;
use splitpath_record::{BatchHeader, CoverageEvidence, DatedQuality, SequenceSet, StreamId};
use std::ops::Range;

/// Returns the rows of both lists, which are ordered by sequence, in that order.
fn merge_rows<T>((mut local, stored): (Vec<T>, Vec<T>), get_sequence: impl Fn(&T) -> u64) -> Vec<T> {
    if !stored.is_empty() {
        local.extend(stored);
        local.sort_by_key(get_sequence);
    }
    local
}

impl Storage {
    /// Returns the batches among `sequences` that this node can serve.
    pub fn find_held(&self, stream: StreamId, sequences: &SequenceSet) -> SequenceSet {
        let local = self.log.find_held(stream, sequences);
        local.union(&self.find_evicted(stream, &sequences.difference(&local)))
    }

    fn find_evicted(&self, stream: StreamId, sequences: &SequenceSet) -> SequenceSet {
        match sequences.is_empty() {
            true => SequenceSet::default(),
            false => sequences.intersection(&self.control.get_state().get_evicted_sequences(stream)),
        }
    }

    /// Returns those of `sequences` to read from the log, and those to read from the store. It omits evicted batches with
    /// nothing from `start_ms` on, so that no work on recent time depends on the store.
    fn divide_by_location(&self, stream: StreamId, sequences: &SequenceSet, start_ms: u64) -> [SequenceSet; 2] {
        let state = self.control.get_state();
        // A node deletes the evicted batches of its log at any moment, and a read would then fail.
        let evicted = self.find_evicted(stream, &sequences.intersection(&state.object_store.get_evicted(stream)));
        [
            sequences.difference(&evicted),
            state.select_evicted_from(stream, evicted, start_ms),
        ]
    }

    /// Returns a non-empty prefix of the held `sequences`. See [`Log::limit_block_count`](splitpath_log::Log::limit_block_count).
    pub async fn limit_block_count(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
        time_ms: &Range<u64>,
        max_block_count: u64,
    ) -> Result<SequenceSet> {
        let [local, stored] = self.divide_by_location(stream, sequences, time_ms.start);
        let mut omitted = SequenceSet::default();
        if !local.is_empty() {
            omitted = local.difference(&self.log.limit_block_count(stream, &local, time_ms, max_block_count));
        }
        if !stored.is_empty() {
            omitted = omitted.union(&stored.difference(&self.limit_object_count(stream, &stored, time_ms).await?));
        }
        Ok(sequences.clone().take_before(omitted.iter().next().unwrap_or(u64::MAX)))
    }

    /// See [`Log::list_blocks`](splitpath_log::Log::list_blocks). Omits the expired blocks that a forced quorum has put
    /// after the floor. They have a mark.
    pub async fn list_blocks(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
        time_ms: Range<u64>,
    ) -> Result<Vec<StoredBlock>> {
        let [local, stored] = self.divide_by_location(stream, sequences, time_ms.start);
        let list_rows = |sequence, header: &BatchHeader| {
            let selected = header
                .blocks
                .iter()
                .filter(|info| time_ms.contains(&info.slice_start_ms));
            let mut blocks = Vec::from_iter(selected.map(|&info| StoredBlock::from_info(stream, sequence, info)));
            blocks.sort_by_key(|block| block.info.slice_start_ms);
            blocks
        };
        let rows = try_join(
            self.log.list_blocks(stream, &local, time_ms.clone()),
            self.list_stored_rows(stream, &stored, Some(&time_ms), list_rows),
        );
        let mut blocks = merge_rows(rows.await?, |block| block.sequence);
        let is_lost = |block: &StoredBlock, floor_ms| block.is_expired() && block.info.slice_start_ms >= floor_ms;
        let known_floor_ms = self.control.get_state().processing.live.get_floor().0;
        if blocks.iter().any(|block| is_lost(block, known_floor_ms)) {
            let floor_ms = self.control.fetch_state().await?.processing.live.get_floor().0;
            blocks.retain(|block| !is_lost(block, floor_ms));
        }
        Ok(blocks)
    }

    /// See [`Log::list_quality`](splitpath_log::Log::list_quality). It may omit the rows outside `time_ms`.
    pub async fn list_quality(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
        time_ms: &Range<u64>,
    ) -> Result<Vec<(u64, DatedQuality)>> {
        let [local, stored] = self.divide_by_location(stream, sequences, time_ms.start);
        let list_rows =
            |sequence, header: &BatchHeader| header.quality.iter().map(|row| (sequence, row.clone())).collect();
        let rows = try_join(
            self.log.list_quality(stream, &local),
            self.list_stored_rows(stream, &stored, Some(time_ms), list_rows),
        );
        Ok(merge_rows(rows.await?, |&(sequence, _)| sequence))
    }

    /// See [`Log::list_evidence`](splitpath_log::Log::list_evidence).
    pub async fn list_evidence(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
    ) -> Result<Vec<(u64, CoverageEvidence)>> {
        let stored = self.find_evicted(stream, sequences);
        let list_rows = |sequence, header: &BatchHeader| {
            Vec::from_iter((!header.evidence.is_empty()).then(|| (sequence, header.evidence.clone())))
        };
        let local = sequences.difference(&stored);
        let rows = try_join(
            self.log.list_evidence(stream, &local),
            self.list_stored_rows(stream, &stored, None, list_rows),
        );
        Ok(merge_rows(rows.await?, |&(sequence, _)| sequence))
    }

    /// Returns the verified content of each of `blocks`, which are part of a result of [`Self::list_blocks`].
    pub async fn read_blocks(&self, blocks: &[StoredBlock]) -> Result<Vec<Bytes>> {
        if blocks.iter().all(StoredBlock::is_local) {
            return self.log.read_blocks(blocks).await;
        }
        let (local, stored): (Vec<_>, Vec<_>) = blocks.iter().copied().partition(StoredBlock::is_local);
        let (local, stored) = try_join(self.log.read_blocks(&local), self.read_stored_blocks(stored)).await?;
        let mut contents = [stored.into_iter(), local.into_iter()];
        Ok((blocks
            .iter()
            .flat_map(|block| contents[usize::from(block.is_local())].next()))
        .collect())
    }

    /// Returns the header of the batch, without its source position, if the store has it.
    pub(crate) async fn find_stored_header(&self, stream: StreamId, sequence: u64) -> Result<Option<BatchHeader>> {
        let stored = self.control.get_state().get_stored_sequences(stream);
        let stored = stored.intersection(&(sequence..sequence.saturating_add(1)).into());
        Ok((self
            .list_stored_rows(stream, &stored, None, |_, header| vec![header.clone()])
            .await?)
            .pop())
    }
}
