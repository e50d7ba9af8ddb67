//! The requests that the coordinator and the owners send to holders.

use crate::load::OwnerLoad;
use serde::{Deserialize, Serialize};
use splitpath_join::{HeadRange, HeadVolumes};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, align_down};
use splitpath_record::{
    Attribution, BlobRef, NodeId, PartitionSet, SequenceSet, SourceQuality, StreamId, TapCounters, TapId,
};
use splitpath_runtime::{Access, Lane, Rpc, define_rpc};
use splitpath_state::processing::{BlobPurpose, BlockSelection, BlockStatus, BlockTrace, InputCounters, Revision};
use splitpath_storage::Inventory;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// The longest time that [`PollNode`] waits for a change.
pub(crate) const POLL_DURATION: Duration = Duration::from_secs(2);

/// Returns a node's inventory: at once, or when its version differs from `known_version`.
#[derive(Serialize, Deserialize)]
pub(crate) struct PollNode {
    pub node: NodeId,
    pub known_version: Option<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    pub version: u64,
    pub inventory: Inventory,
    pub load: OwnerLoad,
    pub stage_progress: StageProgress,
    pub alarms: Vec<String>,
}

/// For each correction, the end of the stage that a node is joining, and the share of its input that is done.
pub(crate) type StageProgress = BTreeMap<Revision, (u64, f64)>;

define_rpc!(PollNode => NodeReport, method = 300, lane = Control, access = Node);

/// Asks the coordinator which batches of a stream each node has last reported.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListCopies(pub StreamId);

define_rpc!(ListCopies => Vec<(NodeId, SequenceSet)>, method = 1701, lane = Control, access = Node);

/// Tells the coordinator the totals of a preview, which will probably be parts of the commit of `purpose`.
#[derive(Serialize, Deserialize)]
pub(crate) struct AnnounceTotals {
    pub owner: NodeId,
    pub purpose: BlobPurpose,
    pub blobs: Vec<BlobRef>,
}

define_rpc!(AnnounceTotals => (), method = 1711, lane = Control, access = Node);

/// Returns for how many milliseconds a holder's oldest unfinished read of its log has waited for the disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetReadDelay;

// In the lane of the reads, so that a slow holder gets no second connection from every owner.
define_rpc!(GetReadDelay => u64, method = 331, lane = Bulk, access = Node);

/// A holder's answer for a non-empty prefix of the requested batches. The caller requests the rest again.
#[derive(Serialize, Deserialize)]
pub(crate) struct HolderPage<T> {
    /// The answer covers exactly the requested batches below this sequence number.
    pub end_sequence: u64,
    pub content: T,
}

/// Describes batches from the log's index, without reading their records.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadSliceIndex {
    pub selection: BlockSelection,
    /// A multiple of [`BUCKET_MS`]. The slices from this time on are combined into one entry per bucket.
    pub bucketed_from_ms: u64,
    /// Whether the caller reads [`SliceIndexPage::remainder`].
    pub accepts_remainder: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SliceIndexPage {
    pub index: SliceIndex,
    /// The later time of the page's batches, which `index` has no space for. The caller requests it again.
    pub remainder: Option<BlockSelection>,
}

/// The unit of event time in which input that is far ahead of the plan is summarized.
pub(crate) const BUCKET_MS: u64 = 6 * HOUR_MS;

/// What some batches of a stream hold, by the start of the slice.
pub(crate) type SliceIndex = BTreeMap<u64, SliceExtent>;

/// What some batches of a stream hold for one slice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SliceExtent {
    /// From the first to the last batch that contributes.
    pub sequences: Range<u64>,
    pub size_bytes: u64,
    pub record_count: u64,
    pub counters: TapCounters,
    pub quality: Option<Box<SourceQuality>>,
    /// Set by the coordinator, for withdrawn and moved blocks. `counters` and `quality` lack those.
    #[serde(skip)]
    pub reassigned: Option<Box<ReassignedBlocks>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ReassignedBlocks {
    /// Their share of the extent's `size_bytes`.
    size_bytes: u64,
    pub byte_count: u128,
    counters: InputCounters,
}

impl SliceExtent {
    /// Returns what the slice at `slice_ms` counts after the withdrawals and moves of `trace`.
    pub fn apply_trace(self, slice_ms: u64, trace: &BlockTrace) -> Self {
        let is_joined = trace.status == BlockStatus::Joined;
        if is_joined && trace.moves.is_empty() {
            return self;
        }
        let interval_ms = align_down(slice_ms, INTERVAL_MS);
        let mut counters = InputCounters::default();
        for &(source, destination) in trace.moves.iter().filter(|_| self.size_bytes > 0) {
            *counters.withdrawn.entry((interval_ms, source)).or_default() += self.counters;
            *counters.added.entry((interval_ms, destination)).or_default() += self.counters;
        }
        let (size_bytes, record_count) = if is_joined {
            self.add_counters_to(&mut counters, slice_ms, trace.attribution.tap);
            (self.size_bytes, self.record_count)
        } else {
            *counters
                .withdrawn
                .entry((interval_ms, trace.attribution.tap))
                .or_default() += self.counters;
            (0, 0)
        };
        let byte_count = self.counters.bytes;
        Self {
            sequences: self.sequences,
            size_bytes,
            record_count,
            reassigned: Some(Box::new(ReassignedBlocks {
                size_bytes,
                byte_count,
                counters,
            })),
            ..Self::default()
        }
    }

    pub fn add_counters_to(&self, counters: &mut InputCounters, slice_start_ms: u64, tap: TapId) {
        let key = (align_down(slice_start_ms, INTERVAL_MS), tap);
        if self.size_bytes > self.reassigned.as_ref().map_or(0, |reassigned| reassigned.size_bytes) {
            *counters.traffic.entry(key).or_default() += self.counters;
        }
        if let Some(reassigned) = &self.reassigned {
            counters.merge(&reassigned.counters);
        }
        if let Some(quality) = &self.quality {
            *counters.quality.entry(key).or_default() += **quality;
        }
    }

    pub fn merge(&mut self, other: Self) {
        if self.sequences.is_empty() {
            self.sequences = other.sequences;
        } else {
            self.sequences =
                self.sequences.start.min(other.sequences.start)..self.sequences.end.max(other.sequences.end);
        }
        self.size_bytes += other.size_bytes;
        self.record_count += other.record_count;
        self.counters += other.counters;
        if let Some(added) = other.reassigned {
            let reassigned = self.reassigned.get_or_insert_default();
            reassigned.size_bytes += added.size_bytes;
            reassigned.byte_count += added.byte_count;
            reassigned.counters.merge(&added.counters);
        }
        if let Some(quality) = other.quality {
            **self.quality.get_or_insert_default() += *quality;
        }
    }
}

define_rpc!(ReadSliceIndex => HolderPage<SliceIndexPage>, method = 301, lane = Bulk, access = Node);

/// Returns the records of `selection` whose flow keys hash to `partitions`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FetchRecords {
    pub revision: Revision,
    pub selection: BlockSelection,
    pub partitions: PartitionSet,
    /// The owner is repeating past work or avoiding the step's holder, so only the other owners of a takeover will ask
    /// for this selection.
    pub is_replay: bool,
    /// The planned holders in two zones, the owner's first. The owners that are nearer to the second ask that one.
    pub zone_holders: Option<[NodeId; 2]>,
    /// Unless empty, only the records that pass the [`KeyFilter`](splitpath_join::KeyFilter) of these pages are returned.
    pub key_lists: Vec<BlobRef>,
    /// Set if the records count otherwise than they were saved.
    #[serde(with = "splitpath_record::since_v5")]
    pub moved: Option<Attribution>,
    /// An owner may start this read only after those of the same step and stream that have a lower index.
    #[serde(with = "splitpath_record::since_v6")]
    pub read_index: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RecordPage {
    /// The prefix of the requested partitions that the page covers. The caller requests the rest again.
    pub partitions: PartitionSet,
    pub slices: Vec<SliceInput>,
}

/// Describes consecutive bytes of a response's body: one input of a joiner.
#[derive(Serialize, Deserialize)]
pub(crate) struct SliceInput {
    pub slice_start_ms: u64,
    pub length: usize,
}

impl Rpc for FetchRecords {
    const METHOD: u16 = 302;
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Node;
    type Response = HolderPage<RecordPage>;

    /// Live work must not wait for a correction or a replay.
    fn get_latency_class(&self) -> u64 {
        2 * self.revision + u64::from(self.is_replay)
    }
}

/// Returns the volumes that the records of `selection` contribute to each of `heads`.
#[derive(Serialize, Deserialize)]
pub(crate) struct MeasureHeads {
    pub revision: Revision,
    pub selection: BlockSelection,
    pub heads: Vec<HeadRange>,
}

define_rpc!(MeasureHeads => HolderPage<Vec<HeadVolumes>>, method = 330, lane = Bulk, access = Node);

/// Returns, as the body, the encoded list of the keys that have records in `selection`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListKeys {
    pub revision: Revision,
    pub selection: BlockSelection,
}

define_rpc!(ListKeys => HolderPage<()>, method = 1100, lane = Bulk, access = Node);
