//! Frozen: taps and streams. `None` rejects a command.

use serde::Deserialize;
use splitpath_record::legacy::SavedPrefixV1;
use splitpath_record::time::MAX_TIME_MS;
use splitpath_record::{NodeId, StreamId, TapId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

const ELIGIBLE_COUNTS: RangeInclusive<usize> = 2..=8;
const MAX_TAP_NAME_BYTES: usize = 128;
const MAX_POSITION_BYTES: usize = 1 << 20;
const MAX_CHANGE_COUNT: usize = 1000;

#[derive(Clone, Copy, PartialEq, Deserialize)]
pub enum TapChangeKindV1 {
    Added,
    Retired,
    Restored,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
pub struct TapChangeV1 {
    pub kind: TapChangeKindV1,
    pub time_ms: u64,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct TapV1 {
    pub name: String,
    pub next_epoch: u32,
    pub last_seal: SavedPrefixV1,
    pub changes: Vec<TapChangeV1>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
pub enum StreamStatusV1 {
    Open,
    Fenced,
    Sealed,
}

#[derive(Clone, PartialEq, Deserialize)]
pub struct StreamV1 {
    pub status: StreamStatusV1,
    pub writer_id: u64,
    pub eligible: BTreeSet<NodeId>,
    pub eligible_version: u64,
    pub saved_prefix: SavedPrefixV1,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct StreamsStateV1 {
    pub taps: BTreeMap<TapId, TapV1>,
    pub streams: BTreeMap<StreamId, StreamV1>,
}

#[derive(Deserialize)]
pub enum StreamsCommandV1 {
    Open {
        stream: StreamId,
        writer_id: u64,
        eligible: BTreeSet<NodeId>,
    },
    SetEligible {
        stream: StreamId,
        eligible_version: u64,
        eligible: BTreeSet<NodeId>,
        saved_prefix: SavedPrefixV1,
    },
    Fence {
        stream: StreamId,
    },
    Seal {
        stream: StreamId,
        saved_prefix: SavedPrefixV1,
    },
    ChangeTap {
        name: String,
        change_index: usize,
        change: TapChangeV1,
    },
}

impl StreamV1 {
    fn extend_prefix(&mut self, prefix: &SavedPrefixV1) {
        if prefix.batch_count > self.saved_prefix.batch_count {
            self.saved_prefix.clone_from(prefix);
        }
    }
}

impl StreamsStateV1 {
    /// `planned_counts` holds the number of batches of each stream that a plan has taken into account.
    pub fn apply_command(&mut self, command: StreamsCommandV1, planned_counts: &BTreeMap<StreamId, u64>) -> Option<()> {
        use StreamsCommandV1::*;
        match command {
            Open { eligible, .. } | SetEligible { eligible, .. } if !ELIGIBLE_COUNTS.contains(&eligible.len()) => {
                return None;
            }
            SetEligible { saved_prefix, .. } | Seal { saved_prefix, .. }
                if saved_prefix.source_position.len() > MAX_POSITION_BYTES =>
            {
                return None;
            }
            Open {
                stream,
                writer_id,
                eligible,
            } => self.open_stream(stream, writer_id, eligible)?,
            SetEligible {
                stream,
                eligible_version,
                eligible,
                saved_prefix,
            } => {
                let stream = self
                    .streams
                    .get_mut(&stream)
                    .filter(|stream| stream.status == StreamStatusV1::Open)?;
                if eligible_version > stream.eligible_version {
                    (stream.eligible_version, stream.eligible) = (eligible_version, eligible);
                    stream.extend_prefix(&saved_prefix);
                }
            }
            Fence { stream } | Seal { stream, .. } if stream.epoch >= self.taps.get(&stream.tap)?.next_epoch => {
                return None;
            }
            Fence { stream } | Seal { stream, .. }
                if self
                    .streams
                    .get(&stream)
                    .is_none_or(|stream| stream.status == StreamStatusV1::Sealed) => {}
            Fence { stream } => self.streams.get_mut(&stream)?.status = StreamStatusV1::Fenced,
            Seal {
                stream: id,
                saved_prefix,
            } => {
                let stream = self.streams.get_mut(&id)?;
                if saved_prefix.batch_count
                    < stream
                        .saved_prefix
                        .batch_count
                        .max(*planned_counts.get(&id).unwrap_or(&0))
                {
                    return None;
                }
                stream.status = StreamStatusV1::Sealed;
                stream.extend_prefix(&saved_prefix);
                match saved_prefix.batch_count {
                    0 => drop(self.streams.remove(&id)),
                    _ => self.taps.get_mut(&id.tap)?.last_seal = saved_prefix,
                }
            }
            ChangeTap {
                name,
                change_index,
                change,
            } => self.change_tap(&name, change_index, change)?,
        }
        Some(())
    }

    pub fn find_tap(&self, name: &str) -> Option<TapId> {
        self.taps.iter().find_map(|(&id, tap)| (tap.name == name).then_some(id))
    }

    pub fn register_tap(&mut self, name: &str) -> Option<TapId> {
        let is_valid = (1..=MAX_TAP_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control);
        let id = self
            .find_tap(name)
            .or(TapId::try_from(self.taps.len()).ok())
            .filter(|_| is_valid)?;
        self.taps.entry(id).or_default().name = name.to_owned();
        Some(id)
    }

    fn open_stream(&mut self, id: StreamId, writer_id: u64, eligible: BTreeSet<NodeId>) -> Option<()> {
        if self
            .streams
            .get(&id)
            .is_some_and(|stream| stream.writer_id == writer_id)
        {
            return Some(());
        }
        let newest = self.streams.iter().rfind(|(other, _)| other.tap == id.tap);
        let is_sealed = newest.is_none_or(|(_, stream)| stream.status == StreamStatusV1::Sealed);
        let tap = self
            .taps
            .get_mut(&id.tap)
            .filter(|tap| is_sealed && tap.next_epoch == id.epoch)?;
        tap.next_epoch += 1;
        let saved_prefix = SavedPrefixV1 {
            batch_count: 0,
            totals: Default::default(),
            ..tap.last_seal.clone()
        };
        let stream = StreamV1 {
            status: StreamStatusV1::Open,
            writer_id,
            eligible,
            eligible_version: 0,
            saved_prefix,
        };
        self.streams.insert(id, stream);
        Some(())
    }

    fn change_tap(&mut self, name: &str, change_index: usize, change: TapChangeV1) -> Option<()> {
        let known_id = self.find_tap(name);
        let id = if change.kind == TapChangeKindV1::Added {
            self.register_tap(name)
        } else {
            known_id
        }?;
        let changes = &mut self.taps.get_mut(&id)?.changes;
        if changes.get(change_index) == Some(&change) {
            return Some(());
        }
        let is_allowed = match change.kind {
            TapChangeKindV1::Added => known_id.is_none(),
            TapChangeKindV1::Retired => true,
            TapChangeKindV1::Restored => changes.last()?.kind == TapChangeKindV1::Retired,
        };
        (is_allowed
            && change_index == changes.len()
            && change_index < MAX_CHANGE_COUNT
            && change.time_ms <= MAX_TIME_MS)
            .then(|| changes.push(change))
    }
}
