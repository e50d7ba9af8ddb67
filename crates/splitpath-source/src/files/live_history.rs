//! When a tap has had input from sockets or standard input. Its position carries this, so it needs no ledger.

use super::entry::{EntryKind, FileEntry, MAX_RANGE_COUNT};
use crate::position_encoding::encode_position;
use crate::shared_position::{SourceKind, decode_shared_position};
use anyhow::{Context, Result};
use bytes::Bytes;
use splitpath_record::time::MIN_TIME_MS;
use splitpath_record::{Ledger, RunStart, SequenceSet};

/// Begins a list of entries, which is all that 0.2.0 reads or writes. The epochs follow it.
const LIVE_POSITION_TAG: &[u8] = b"R\x01";

#[derive(Default)]
pub(super) struct LiveHistory {
    pub entries: Vec<FileEntry>,
    /// Those of the streams that had such input.
    pub epochs: SequenceSet,
}

impl LiveHistory {
    /// `watermark_ms` is the tap's.
    pub fn from_run_start(start: &RunStart, watermark_ms: u64) -> Result<Self> {
        let positions = decode_shared_position(&start.position).unwrap_or_default();
        if positions.get(&SourceKind::Spool).is_none_or(Bytes::is_empty) {
            return Ok(Self::default());
        }
        let Some(position) = positions.get(&SourceKind::LiveSample) else {
            // 0.1.0 did not note the times.
            let time_ms = (MIN_TIME_MS..watermark_ms).into();
            return Ok(Self {
                entries: vec![FileEntry::from_time(EntryKind::Live, &time_ms, &Ledger::default())],
                epochs: start.live_epochs.clone(),
            });
        };
        let content = position.strip_prefix(LIVE_POSITION_TAG);
        let (entries, rest) =
            postcard::take_from_bytes(content.context("the tap's saved position has a later version")?)?;
        let epochs = if rest.is_empty() {
            start.live_epochs.clone()
        } else {
            postcard::from_bytes(rest)?
        };
        Ok(Self { entries, epochs })
    }

    /// Adds the stream of `start`, and leaves one entry.
    pub fn begin_run(&mut self, start: &RunStart) {
        self.entries = vec![FileEntry::merge_entries(
            EntryKind::Live,
            self.entries.iter(),
            &start.ledger,
        )];
        let first_epoch = start.stream_times_ms.keys().next().unwrap_or(&start.epoch);
        self.epochs.take_before((*first_epoch).into());
        self.epochs.insert_range(start.epoch.into()..u64::from(start.epoch) + 1);
    }

    /// Requires `begin_run`.
    pub fn add_times(&mut self, added_ms: &SequenceSet) {
        let time_ms = &mut self.entries[0].summary.time_ms;
        if !added_ms.is_subset(time_ms) {
            *time_ms = time_ms.union(added_ms).limit_range_count(MAX_RANGE_COUNT);
        }
    }

    pub fn encode(&self) -> Bytes {
        encode_position(LIVE_POSITION_TAG, &(&self.entries, &self.epochs))
    }
}
