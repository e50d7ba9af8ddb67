//! The tap registry and the life cycle of streams: open, paused, fenced, sealed.

use super::Rejection;
use super::announced_marks::{AnnouncedMarks, MarkAnnouncement};
pub use super::tap::Tap;
use super::tap_changes::TapChange;
use serde::{Deserialize, Serialize};
pub use splitpath_record::SavedPrefix;
use splitpath_record::{BlobRef, LedgerContent, NodeId, PipeSpool, SequenceSet, StreamId, TapId};
use std::collections::{BTreeMap, BTreeSet};

/// The number of nodes that must sync a batch before it is saved.
pub const COPY_COUNT: usize = 2;
const MAX_POSITION_BYTES: usize = 1 << 20;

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
    /// Increases with each change of `eligible`.
    pub eligible_version: u64,
    /// Exact once the stream is sealed. Until then it is a lower bound, and nodes know a longer one. A sealed
    /// stream has no source position: the last one is in [`Tap::last_seal`].
    pub saved_prefix: SavedPrefix,
    /// The stream is open, but its writer has ended with all its batches saved. The tap's next run may continue it.
    #[serde(with = "splitpath_record::since_v3")]
    pub is_paused: bool,
    #[serde(with = "splitpath_record::since_v4")]
    pub late_announcement: Option<LateAnnouncement>,
    #[serde(with = "splitpath_record::since_v4")]
    pub announced_marks: AnnouncedMarks,
    #[serde(with = "splitpath_record::since_v5")]
    pub pipe_spool: Option<PipeSpool>,
}

/// States that the first `batch_count` batches of a stream, which may not all be saved, have late records from `from_ms` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateAnnouncement {
    pub batch_count: u64,
    pub from_ms: u64,
}

impl Stream {
    /// Returns the earliest start of a late record in the batches after `saved_prefix`, if they can have one.
    pub fn find_late_from_ms(&self, saved_prefix: &SavedPrefix) -> Option<u64> {
        let announced_ms = self.find_announced_ms(saved_prefix);
        announced_ms
            .into_iter()
            .chain(saved_prefix.totals.find_late_from_ms())
            .min()
    }

    fn find_announced_ms(&self, saved_prefix: &SavedPrefix) -> Option<u64> {
        let announcement = self.late_announcement?;
        (announcement.batch_count > saved_prefix.batch_count).then_some(announcement.from_ms)
    }

    pub(super) fn add_late_announcement(&mut self, announcement: LateAnnouncement) {
        let known_count = self.late_announcement.map_or(0, |known| known.batch_count);
        let known_ms = self.find_announced_ms(&self.saved_prefix).unwrap_or(u64::MAX);
        self.late_announcement = Some(LateAnnouncement {
            batch_count: announcement.batch_count.max(known_count),
            from_ms: announcement.from_ms.min(known_ms),
        });
    }

    /// Whether `saved_prefix` is exact: the stream is sealed or paused.
    pub fn has_known_end(&self) -> bool {
        self.status == StreamStatus::Sealed || self.is_paused
    }

    /// Returns the first `eligible_version` of the next writer. No delayed change of an earlier writer reaches it.
    pub fn get_next_writer_version(&self) -> u64 {
        (self.eligible_version + 1).next_multiple_of(1 << 32)
    }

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
    /// In a tap's view, the result of [`ClusterState::compute_open_delay_ms`](crate::ClusterState). Otherwise 0.
    #[serde(with = "splitpath_record::since_v6")]
    pub open_delay_ms: u64,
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
        /// No other live tap takes the place of the writer. See [`Tap::interrupted_epoch`].
        #[serde(with = "splitpath_record::since_v4")]
        is_temporary: bool,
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
    LockLedger { stream: StreamId, version: u64 },
    /// Replaces the ledger's content and releases its lock. `saved_prefix` covers all files that `content` lists.
    CommitLedger {
        stream: StreamId,
        version: u64,
        content: LedgerContent,
        saved_prefix: SavedPrefix,
    },
    /// States that the writer of `stream` was still running when it was fenced.
    ReportFence { stream: StreamId, time_ms: u64 },
    /// Records where the source continues after batches that are about to be counted, in case their nodes are lost.
    ExtendSavedPrefixes(BTreeMap<StreamId, SavedPrefix>),
    /// Like `Seal`, where later batches may have been saved on two nodes that are gone.
    SealAfterLoss {
        stream: StreamId,
        saved_prefix: SavedPrefix,
        wall_time_ms: u64,
        /// The earliest event time in those batches, if a damaged copy still shows it.
        #[serde(with = "splitpath_record::since_v4")]
        damaged_from_ms: Option<u64>,
    },
    /// Ends a run whose batches are all saved. The tap's next run can then use the same stream, so the number of
    /// streams does not grow with the number of file commands. Seals a stream that cannot be continued.
    Pause {
        stream: StreamId,
        writer_id: u64,
        saved_prefix: SavedPrefix,
    },
    /// Makes `writer_id` the writer of the stream that `previous_writer_id` has paused.
    Continue {
        stream: StreamId,
        previous_writer_id: u64,
        writer_id: u64,
        eligible: BTreeSet<NodeId>,
        zones: EligibleZones,
    },
    AnnounceLateRecords {
        stream: StreamId,
        announcement: LateAnnouncement,
    },
    AnnounceMarks {
        stream: StreamId,
        announcement: MarkAnnouncement,
    },
    /// Sets the ledger's `reserved_ms` and increments its version, if `stream` holds the lock of `version`.
    ReserveTimes {
        stream: StreamId,
        version: u64,
        time_ms: SequenceSet,
    },
    /// States that the live `stream` waits for the release of the lock of `version`.
    RequestLedgerRelease { stream: StreamId, version: u64 },
    /// Replaces the tap's decoder checkpoint, which must have `version`.
    CommitDecoderCheckpoint {
        stream: StreamId,
        version: u64,
        blobs: Vec<BlobRef>,
    },
    /// States that the batches which the restore `restore_number` has lost had late records from `from_ms` on.
    ExtendRestoreMarks {
        stream: StreamId,
        restore_number: u32,
        from_ms: u64,
    },
    /// Sets [`Tap::first_link`].
    SetFirstLink { stream: StreamId, first_link: TapId },
    /// Sets [`Stream::pipe_spool`], before the stream's first batch.
    SetPipeSpool { stream: StreamId, spool: PipeSpool },
}

impl StreamsCommand {
    /// Returns the tap whose credential may propose this command. `None` means that no tap may.
    pub fn get_authorized_tap(&self) -> Option<TapId> {
        match self {
            Self::Open { stream, .. }
            | Self::SetEligible { stream, .. }
            | Self::Fence { stream, .. }
            | Self::Pause { stream, .. }
            | Self::Continue { stream, .. }
            | Self::LockLedger { stream, .. }
            | Self::CommitLedger { stream, .. }
            | Self::ReserveTimes { stream, .. }
            | Self::RequestLedgerRelease { stream, .. }
            | Self::CommitDecoderCheckpoint { stream, .. }
            | Self::ReportFence { stream, .. }
            | Self::AnnounceLateRecords { stream, .. }
            | Self::AnnounceMarks { stream, .. }
            | Self::ExtendRestoreMarks { stream, .. }
            | Self::SetFirstLink { stream, .. }
            | Self::SetPipeSpool { stream, .. }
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

    /// Returns the paused stream of `tap`, which is its newest one.
    pub fn find_paused_stream(&self, tap: TapId) -> Option<(StreamId, &Stream)> {
        self.list_streams(tap)
            .next_back()
            .filter(|(_, stream)| stream.is_paused)
    }

    pub(super) fn remove_sealed_positions(&mut self) {
        for stream in self.streams.values_mut() {
            if stream.status == StreamStatus::Sealed {
                stream.saved_prefix.source_position = Default::default();
            }
        }
    }

    /// Returns the streams of `tap` that are neither sealed nor paused.
    pub fn list_unsealed_streams(&self, tap: TapId) -> impl DoubleEndedIterator<Item = (StreamId, &Stream)> {
        self.list_streams(tap).filter(|(_, stream)| !stream.has_known_end())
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
        splitpath_record::check_tap_name(name).map_err(|error| Rejection::Invalid(error.to_string()))?;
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
    pub(super) fn get_unsealed_mut(&mut self, stream: StreamId) -> Result<Option<&mut Stream>, Rejection> {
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

    pub(super) fn get_open_mut(&mut self, stream: StreamId) -> Result<&mut Stream, Rejection> {
        let open = self
            .get_unsealed_mut(stream)?
            .filter(|stream| stream.status == StreamStatus::Open && !stream.is_paused);
        open.ok_or_else(|| Rejection::Invalid(format!("stream {stream} is no longer open")))
    }

    pub(super) fn open_stream(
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
        tap.interrupted_epoch.take_if(|_| kind == StreamKind::Live);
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
                is_paused: false,
                late_announcement: None,
                pipe_spool: None,
                announced_marks: Default::default(),
                saved_prefix,
            },
        );
        Ok(())
    }
}

pub(super) fn check_position(saved_prefix: &SavedPrefix) -> Result<(), Rejection> {
    match saved_prefix.source_position.len() {
        ..=MAX_POSITION_BYTES => Ok(()),
        length => Err(Rejection::Invalid(format!(
            "source position of {length} bytes exceeds {MAX_POSITION_BYTES} bytes"
        ))),
    }
}
