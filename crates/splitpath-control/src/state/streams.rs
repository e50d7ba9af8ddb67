//! The tap registry and the life cycle of streams: open, fenced, sealed.

use super::file_ledger::LedgerState;
use super::tap_changes::{TapChange, change_tap};
use super::{ClusterState, Rejection};
use serde::{Deserialize, Serialize};
pub use splitpath_record::SavedPrefix;
use splitpath_record::{LedgerContent, NodeId, SourceQuality, StreamId, TapId};
use std::collections::{BTreeMap, BTreeSet};

/// The number of nodes that must sync a batch before it is saved.
pub const COPY_COUNT: usize = 2;
const MAX_ELIGIBLE_COUNT: usize = 12;
const MAX_TAP_NAME_BYTES: usize = 128;
const MAX_POSITION_BYTES: usize = 1 << 20;
const MAX_FENCE_COUNT: usize = 8;
const RECENT_FENCE_MS: u64 = 600_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tap {
    pub name: String,
    /// The epoch of the tap's next stream.
    pub next_epoch: u32,
    /// The end of the tap's last sealed stream that was no supplement, with the highest watermark of all its seals.
    pub last_seal: SavedPrefix,
    /// Oldest first. Empty for a tap that has been active since the cluster was created.
    pub changes: Vec<TapChange>,
    pub ledger: LedgerState,
    /// The sum over the sealed supplements, which `last_seal` leaves out.
    pub supplement_quality: SourceQuality,
    /// The cluster's clock when the latest running processes found their stream fenced, by epoch.
    pub fence_times_ms: BTreeMap<u32, u64>,
}

impl Tap {
    /// Returns the empty prefix with which the tap's next stream starts.
    pub fn get_resume_point(&self) -> SavedPrefix {
        SavedPrefix {
            batch_count: 0,
            totals: Default::default(),
            ..self.last_seal.clone()
        }
    }

    /// Counts the running processes that were fenced in the 10 minutes before `now_ms`.
    pub fn count_recent_fences(&self, now_ms: u64) -> usize {
        self.fence_times_ms
            .values()
            .filter(|time_ms| now_ms.abs_diff(**time_ms) < RECENT_FENCE_MS)
            .count()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamKind {
    /// Input that ends, such as a list of files.
    #[default]
    Finite,
    Live,
    /// Files that are sent while the tap's live stream is open. It neither continues nor changes that stream's
    /// position.
    Supplement,
}

impl StreamKind {
    /// Returns whether a stream of the kind `other` must be sealed before one of this kind opens.
    pub fn conflicts_with(self, other: Self) -> bool {
        !matches!(
            (self, other),
            (Self::Live, Self::Supplement) | (Self::Supplement, Self::Live)
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamStatus {
    Open,
    /// Nodes acknowledge no more batches, and the eligible set is final.
    Fenced,
    /// `saved_prefix` is the whole stream. Stored batches beyond it must never be read.
    Sealed,
}

/// The zone of each eligible node, if the two copies of a batch must be in different zones. Empty if any two nodes do.
pub type EligibleZones = BTreeMap<NodeId, String>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stream {
    pub kind: StreamKind,
    pub status: StreamStatus,
    /// A random number that identifies the tap process that opened the stream.
    pub writer_id: u64,
    /// Every saved batch beyond `saved_prefix` was acknowledged by two of these nodes.
    pub eligible: BTreeSet<NodeId>,
    pub zones: EligibleZones,
    /// The number of changes to `eligible`.
    pub eligible_version: u64,
    /// Exact once the stream is sealed. Until then it is a lower bound, and nodes know a longer one.
    pub saved_prefix: SavedPrefix,
}

impl Stream {
    /// Returns each pair of nodes whose acknowledgements can have saved a batch beyond `saved_prefix`.
    pub fn list_copy_pairs(&self) -> impl Iterator<Item = [NodeId; COPY_COUNT]> {
        let pairs = self
            .eligible
            .iter()
            .flat_map(|&first| self.eligible.range(..first).map(move |&second| [first, second]));
        pairs.filter(|[first, second]| {
            self.zones
                .get(first)
                .is_none_or(|zone| Some(zone) != self.zones.get(second))
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamsState {
    pub taps: BTreeMap<TapId, Tap>,
    /// A tap has one unsealed stream at most, or a live one and a supplement.
    /// A stream that is sealed without batches is removed.
    pub streams: BTreeMap<StreamId, Stream>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamsCommand {
    /// Opens the tap's next stream. Those that conflict with its `kind` must be sealed.
    Open {
        stream: StreamId,
        kind: StreamKind,
        writer_id: u64,
        eligible: BTreeSet<NodeId>,
        zones: EligibleZones,
    },
    /// Replaces the eligible set. `saved_prefix` covers every batch that was saved by way of a removed node.
    SetEligible {
        stream: StreamId,
        eligible_version: u64,
        eligible: BTreeSet<NodeId>,
        zones: EligibleZones,
        saved_prefix: SavedPrefix,
    },
    Fence {
        stream: StreamId,
    },
    /// Ends a stream. The first seal wins, and a later one has no effect.
    Seal {
        stream: StreamId,
        saved_prefix: SavedPrefix,
    },
    /// Adds, retires or restores a tap that has had `change_index` changes so far.
    ChangeTap {
        name: String,
        change_index: usize,
        change: TapChange,
    },
    /// Has no effect unless the tap's ledger is unlocked and has `version`.
    LockLedger {
        stream: StreamId,
        version: u64,
    },
    /// Replaces the ledger's content and releases its lock. `saved_prefix` covers all files that `content` lists.
    CommitLedger {
        stream: StreamId,
        version: u64,
        content: LedgerContent,
        saved_prefix: SavedPrefix,
    },
    /// States that the writer of `stream` was still running when it was fenced.
    ReportFence {
        stream: StreamId,
        time_ms: u64,
    },
    /// Records where the source continues after batches that are about to be counted, in case their nodes are lost.
    ExtendSavedPrefixes(BTreeMap<StreamId, SavedPrefix>),
    /// Like `Seal`, where later batches may have been saved on two nodes that are gone.
    SealAfterLoss {
        stream: StreamId,
        saved_prefix: SavedPrefix,
        wall_time_ms: u64,
    },
}

impl StreamsCommand {
    /// Returns the tap whose credential may propose this command. `None` means that no tap may.
    pub fn get_authorized_tap(&self) -> Option<TapId> {
        match self {
            Self::Open { stream, .. }
            | Self::SetEligible { stream, .. }
            | Self::Fence { stream }
            | Self::LockLedger { stream, .. }
            | Self::CommitLedger { stream, .. }
            | Self::ReportFence { stream, .. }
            | Self::SealAfterLoss { stream, .. }
            | Self::Seal { stream, .. } => Some(stream.tap),
            Self::ChangeTap { .. } | Self::ExtendSavedPrefixes(_) => None,
        }
    }
}

impl StreamsState {
    pub fn find_tap(&self, name: &str) -> Option<TapId> {
        self.taps
            .iter()
            .find(|(_, tap)| tap.name == name)
            .map(|(tap_id, _)| *tap_id)
    }

    /// Like `find_tap`, with an error that lists registered names.
    pub fn require_tap(&self, name: &str) -> Result<TapId, Rejection> {
        const MAX_LISTED_COUNT: usize = 30;
        self.find_tap(name).ok_or_else(|| {
            let names: Vec<_> = self.taps.values().take(MAX_LISTED_COUNT).map(|tap| &tap.name).collect();
            Rejection::Invalid(format!("unknown tap {name:?}: the registered taps include {names:?}"))
        })
    }

    /// Returns the streams of `tap`, oldest first.
    pub fn list_streams(&self, tap: TapId) -> impl DoubleEndedIterator<Item = (StreamId, &Stream)> {
        let range = StreamId { tap, epoch: 0 }..=StreamId { tap, epoch: u32::MAX };
        self.streams
            .range(range)
            .map(|(stream_id, stream)| (*stream_id, stream))
    }

    pub fn list_unsealed_streams(&self, tap: TapId) -> impl DoubleEndedIterator<Item = (StreamId, &Stream)> {
        self.list_streams(tap)
            .filter(|(_, stream)| stream.status != StreamStatus::Sealed)
    }

    /// Returns the unsealed stream of `tap` that is no supplement.
    pub fn find_unsealed_stream(&self, tap: TapId) -> Option<(StreamId, &Stream)> {
        self.list_unsealed_streams(tap)
            .rfind(|(_, stream)| stream.kind != StreamKind::Supplement)
    }

    /// Returns `None` if `stream` has not been opened yet. A removed stream is sealed.
    pub fn get_status(&self, stream: StreamId) -> Option<StreamStatus> {
        let is_opened = self
            .taps
            .get(&stream.tap)
            .is_some_and(|tap| stream.epoch < tap.next_epoch);
        is_opened.then(|| {
            self.streams
                .get(&stream)
                .map_or(StreamStatus::Sealed, |stream| stream.status)
        })
    }

    /// Adds a tap to the registry, or returns the identifier that `name` already has.
    pub fn register_tap(&mut self, name: &str) -> Result<TapId, Rejection> {
        if let Some(tap_id) = self.find_tap(name) {
            return Ok(tap_id);
        }
        if name.is_empty() || name.len() > MAX_TAP_NAME_BYTES || name.contains(char::is_control) {
            return Err(Rejection::Invalid(format!(
                "tap name {name:?} must have 1 to {MAX_TAP_NAME_BYTES} bytes and no control character"
            )));
        }
        let tap_id = TapId::try_from(self.taps.len())
            .map_err(|_| Rejection::Invalid(format!("the tap registry is full with {} taps", self.taps.len())))?;
        self.taps.insert(
            tap_id,
            Tap {
                name: name.to_owned(),
                ..Tap::default()
            },
        );
        Ok(tap_id)
    }

    pub(super) fn get_tap_mut(&mut self, tap: TapId) -> Result<&mut Tap, Rejection> {
        self.taps
            .get_mut(&tap)
            .ok_or_else(|| Rejection::Invalid(format!("tap {tap} is not registered")))
    }

    /// Returns `None` if the stream is sealed.
    fn get_unsealed_mut(&mut self, stream: StreamId) -> Result<Option<&mut Stream>, Rejection> {
        self.get_status(stream)
            .ok_or_else(|| Rejection::Invalid(format!("stream {stream} has not been opened")))?;
        Ok(self
            .streams
            .get_mut(&stream)
            .filter(|stream| stream.status != StreamStatus::Sealed))
    }

    /// Has no effect on a sealed stream.
    pub(super) fn extend_saved_prefix(&mut self, stream: StreamId, prefix: &SavedPrefix) -> Result<(), Rejection> {
        check_position(prefix)?;
        if let Some(stream) = self.get_unsealed_mut(stream)? {
            stream.saved_prefix.extend_to(prefix);
        }
        Ok(())
    }

    fn get_open_mut(&mut self, stream: StreamId) -> Result<&mut Stream, Rejection> {
        let open = self
            .get_unsealed_mut(stream)?
            .filter(|stream| stream.status == StreamStatus::Open);
        open.ok_or_else(|| Rejection::Invalid(format!("stream {stream} is no longer open")))
    }

    fn open_stream(
        &mut self,
        stream: StreamId,
        kind: StreamKind,
        writer_id: u64,
        eligible: BTreeSet<NodeId>,
        zones: EligibleZones,
    ) -> Result<(), Rejection> {
        if self
            .streams
            .get(&stream)
            .is_some_and(|existing| existing.writer_id == writer_id)
        {
            return Ok(());
        }
        let has_unsealed_stream = self
            .list_unsealed_streams(stream.tap)
            .any(|(_, other)| kind.conflicts_with(other.kind));
        let tap = self.get_tap_mut(stream.tap)?;
        if has_unsealed_stream || stream.epoch != tap.next_epoch {
            return Err(Rejection::Invalid(format!(
                "another process has opened a stream of tap {:?}",
                tap.name
            )));
        }
        tap.next_epoch += 1;
        let saved_prefix = tap.get_resume_point();
        let status = StreamStatus::Open;
        self.streams.insert(
            stream,
            Stream {
                kind,
                status,
                writer_id,
                eligible,
                zones,
                eligible_version: 0,
                saved_prefix,
            },
        );
        Ok(())
    }
}

fn check_eligible(eligible: &BTreeSet<NodeId>) -> Result<(), Rejection> {
    if (COPY_COUNT..=MAX_ELIGIBLE_COUNT).contains(&eligible.len()) {
        return Ok(());
    }
    let node_count = eligible.len();
    Err(Rejection::Invalid(format!(
        "a stream needs {COPY_COUNT} to {MAX_ELIGIBLE_COUNT} eligible nodes, not {node_count}"
    )))
}

fn check_position(saved_prefix: &SavedPrefix) -> Result<(), Rejection> {
    match saved_prefix.source_position.len() {
        ..=MAX_POSITION_BYTES => Ok(()),
        length => Err(Rejection::Invalid(format!(
            "source position of {length} bytes exceeds {MAX_POSITION_BYTES} bytes"
        ))),
    }
}

fn seal_stream(state: &mut ClusterState, stream_id: StreamId, saved_prefix: SavedPrefix) -> Result<(), Rejection> {
    check_position(&saved_prefix)?;
    let planned_count = state.processing.get_planned_batch_count(stream_id);
    let Some(stream) = state.streams.get_unsealed_mut(stream_id)? else {
        return Ok(());
    };
    let known_count = planned_count.max(stream.saved_prefix.batch_count);
    if saved_prefix.batch_count < known_count {
        return Err(Rejection::Invalid(format!(
            "stream {stream_id} cannot end after {} batches, because {known_count} are saved",
            saved_prefix.batch_count
        )));
    }
    stream.status = StreamStatus::Sealed;
    stream.zones.clear();
    stream.saved_prefix.extend_to(&saved_prefix);
    let kind = stream.kind;
    let tap = state.streams.get_tap_mut(stream_id.tap)?;
    tap.ledger.release_sealed_holder(stream_id, &saved_prefix);
    let watermark_ms = tap.last_seal.watermark_ms.max(saved_prefix.watermark_ms);
    if saved_prefix.batch_count == 0 {
        state.streams.streams.remove(&stream_id);
    } else if kind == StreamKind::Supplement {
        tap.supplement_quality += saved_prefix.cumulative_quality;
        tap.last_seal.watermark_ms = watermark_ms;
    } else {
        tap.last_seal = SavedPrefix {
            watermark_ms,
            ..saved_prefix
        };
    }
    Ok(())
}

pub(crate) fn apply_command(state: &mut ClusterState, command: StreamsCommand) -> Result<(), Rejection> {
    match command {
        StreamsCommand::Open {
            stream,
            kind,
            writer_id,
            eligible,
            zones,
        } => {
            check_eligible(&eligible)?;
            state.streams.open_stream(stream, kind, writer_id, eligible, zones)?;
        }
        StreamsCommand::SetEligible {
            stream: stream_id,
            eligible_version,
            eligible,
            zones,
            saved_prefix,
        } => {
            check_eligible(&eligible)?;
            check_position(&saved_prefix)?;
            let stream = state.streams.get_open_mut(stream_id)?;
            if eligible_version > stream.eligible_version {
                stream.eligible_version = eligible_version;
                (stream.eligible, stream.zones) = (eligible, zones);
                stream.saved_prefix.extend_to(&saved_prefix);
            }
        }
        StreamsCommand::Fence { stream } => {
            if let Some(stream) = state.streams.get_unsealed_mut(stream)? {
                stream.status = StreamStatus::Fenced;
            }
        }
        StreamsCommand::Seal { stream, saved_prefix } => seal_stream(state, stream, saved_prefix)?,
        StreamsCommand::SealAfterLoss {
            stream,
            saved_prefix,
            wall_time_ms,
        } => {
            let kind = state.streams.get_unsealed_mut(stream)?.map(|stream| stream.kind);
            seal_stream(state, stream, saved_prefix)?;
            // Files are read again from the position of the seal.
            if kind == Some(StreamKind::Live) {
                state.report_lost_end(stream.tap, wall_time_ms);
            }
        }
        StreamsCommand::ExtendSavedPrefixes(prefixes) => {
            prefixes
                .iter()
                .try_for_each(|(&stream, prefix)| state.streams.extend_saved_prefix(stream, prefix))?;
        }
        StreamsCommand::ChangeTap {
            name,
            change_index,
            change,
        } => change_tap(&mut state.streams, &name, change_index, change)?,
        StreamsCommand::LockLedger { stream, version } => {
            state.streams.get_open_mut(stream)?;
            let tap = state.streams.get_tap_mut(stream.tap)?;
            tap.ledger.acquire_lock(stream, version, &tap.last_seal.source_position);
        }
        StreamsCommand::CommitLedger {
            stream,
            version,
            content,
            saved_prefix,
        } => {
            check_position(&saved_prefix)?;
            state
                .streams
                .get_open_mut(stream)?
                .saved_prefix
                .extend_to(&saved_prefix);
            state
                .streams
                .get_tap_mut(stream.tap)?
                .ledger
                .commit_content(stream, version, content);
        }
        StreamsCommand::ReportFence { stream, time_ms } => {
            let times_ms = &mut state.streams.get_tap_mut(stream.tap)?.fence_times_ms;
            times_ms.insert(stream.epoch, time_ms);
            if times_ms.len() > MAX_FENCE_COUNT {
                times_ms.pop_first();
            }
        }
    }
    Ok(())
}
