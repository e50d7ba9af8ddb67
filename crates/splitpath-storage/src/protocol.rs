//! The requests that a tap sends to the eligible nodes of its stream.
//!
//! For each request, the node first:
//! - authorizes the peer for the stream's tap,
//! - fails unless `node` is its own identity, since a node with an empty disk can reuse an address,
//! - fails unless its control state has caught up since the process started, since the fence is part of that state.

use anyhow::{Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
pub use splitpath_log::DiskDurations;
use splitpath_record::{Batch, BatchHeader, BlobRef, Digest, NodeId, PieceFilter, StreamId, TapId};
use splitpath_runtime::{Access, Lane, Rpc, define_rpc};
pub use splitpath_state::streams::SavedPrefix;
use std::ops::Range;
use std::time::Duration;

/// Over two heartbeats of an idle writer.
pub const APPEND_WAIT_TIMEOUT: Duration = Duration::from_secs(3);

/// Tells a node the saved prefix, and stores zero or more consecutive batches. The body is their payloads.
///
/// The node waits (briefly) until its control state has the stream, and responds `Fenced` unless the stream is open.
/// It then adopts `saved_prefix` if that is longer than the one it knows. If it holds every batch from its prefix to
/// `first_sequence`, it stores those of the batches that it lacks, together with the prefix, and syncs them.
/// Otherwise it stores nothing. A request without batches does not write to the disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendBatches {
    pub node: NodeId,
    pub stream: StreamId,
    pub saved_prefix: SavedPrefix,
    /// The `incarnation` of this node's latest response. Beyond `saved_prefix`, the tap relies on no acknowledgement
    /// from another incarnation. If it is the current one, the node becomes authoritative for the stream.
    pub known_incarnation: Option<u64>,
    /// The node is not in the zone of the tap.
    pub crosses_zones: bool,
    /// The tap runs on the machine of the node.
    pub is_from_home_tap: bool,
    pub first_sequence: u64,
    pub headers: Vec<BatchHeader>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AppendResponse {
    Acknowledged {
        /// A random number that the node draws at each start.
        incarnation: u64,
        /// The first sequence, at or after the node's saved prefix, that the node has not synced.
        synced_until: u64,
        /// From the arrival of the whole request to this response.
        node_duration: Duration,
        /// A part of `node_duration`.
        disk_durations: DiskDurations,
    },
    /// The stream is fenced or sealed. The node checks this again after the sync, just before it acknowledges.
    Fenced,
}

impl AppendBatches {
    /// Pairs each header with its part of `body`.
    pub fn split_body(headers: Vec<BatchHeader>, mut body: Bytes) -> Result<Vec<Batch>> {
        let get_length = |header: &BatchHeader| header.blocks.iter().map(|block| block.length as usize).sum::<usize>();
        let expected_length: usize = headers.iter().map(get_length).sum();
        ensure!(
            body.len() == expected_length,
            "the body has {} bytes, the headers list {expected_length}",
            body.len()
        );
        Ok(headers
            .into_iter()
            .map(|header| Batch {
                payload: body.split_to(get_length(&header)),
                header,
            })
            .collect())
    }
}

define_rpc!(AppendBatches => AppendResponse, method = 200, lane = Save, access = Tap);

/// Reads the end of a fenced stream. The node waits (briefly) until its control state shows that the stream is no
/// longer open, so the response covers every batch that it will ever acknowledge. A node that is not authoritative
/// fails the request while part of its log has recent read errors.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadStreamTail {
    pub node: NodeId,
    pub stream: StreamId,
    /// The stream may be open. The response then does not show its end, only what this node could prove after a fence.
    pub is_dry_run: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamTail {
    /// The longest saved prefix that the node knows.
    pub saved_prefix: SavedPrefix,
    /// [`SavedPrefix::from_last_batch`] of each synced batch beyond `saved_prefix`, in ascending order.
    pub held: Vec<SavedPrefix>,
    /// Proves that the node has lost no batch that the tap relies on. True if the stream was opened after this process
    /// caught up, or an append named this incarnation; and if the node has found no damage to the stream since.
    /// It is kept in memory only, because a restarted node cannot tell whether its disk is old.
    pub is_authoritative: bool,
    /// Lasting read errors may hide further batches.
    pub has_read_errors: bool,
    /// See [`Log::list_damaged_batches`](splitpath_log::Log::list_damaged_batches).
    pub damaged_batches: std::collections::BTreeMap<u64, u64>,
}

define_rpc!(ReadStreamTail => StreamTail, method = 201, lane = Save, access = Tap);

/// Makes `node` fetch those of `sequences` that it lacks from `source`, also for a fenced stream and beyond the saved
/// prefix. It succeeds once all of `sequences` are synced on `node`, and does not change the saved prefix.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyBatches {
    pub node: NodeId,
    pub stream: StreamId,
    pub sequences: Range<u64>,
    pub source: NodeId,
}

define_rpc!(CopyBatches => (), method = 202, lane = Save, access = Tap);

/// Responds with the saved prefix at the next [`AppendBatches`] of `stream`, or `None` after [`APPEND_WAIT_TIMEOUT`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WaitForAppend {
    pub node: NodeId,
    pub stream: StreamId,
}

define_rpc!(WaitForAppend => Option<SavedPrefix>, method = 203, lane = Control, access = Tap);

/// Keeps the body, which is input of a standby, in memory for the writer of `stream`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ForwardInput {
    pub node: NodeId,
    pub stream: StreamId,
}

define_rpc!(ForwardInput => (), method = 3150, lane = Bulk, access = Tap);

/// Returns the bodies of the [`ForwardInput`] requests since the previous call, as its body.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TakeForwardedInput {
    pub node: NodeId,
    pub stream: StreamId,
}

define_rpc!(TakeForwardedInput => (), method = 3151, lane = Bulk, access = Tap);

/// Returns the number of bytes that the running totals in the tap's exporter state may take. Needs cluster version 4.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetTotalsBudget {
    pub tap: TapId,
}

define_rpc!(GetTotalsBudget => u64, method = 2033, lane = Control, access = Tap);

/// Stores the body on two nodes, for the commit of the locked `version` of the tap's ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteLedgerBlob {
    pub tap: TapId,
    pub version: u64,
    /// The nodes with the tap's batches, in order of preference. The tap then depends on no other node.
    #[serde(with = "splitpath_record::since_v5")]
    pub preferred_nodes: Vec<NodeId>,
}

impl Rpc for WriteLedgerBlob {
    const METHOD: u16 = 204;
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Tap;
    /// The blob, and the number of bytes that the tap's ledger may take.
    type Response = (BlobRef, u64);
}

/// Like [`WriteLedgerBlob`], for the commit that replaces `version` of the tap's decoder checkpoint.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WriteDecoderBlob {
    pub tap: TapId,
    pub version: u64,
}

define_rpc!(WriteDecoderBlob => (BlobRef, u64), method = 217, lane = Bulk, access = Tap);

/// Returns a blob of the locked `version` of the tap's ledger, or of its decoder checkpoint, as the body.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadLedgerBlob {
    pub tap: TapId,
    pub version: u64,
    pub digest: Digest,
}

define_rpc!(ReadLedgerBlob => (), method = 205, lane = Bulk, access = Tap);

pub const LEDGER_WAIT_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns whether the ledger of `tap` has had more than `change_count` changes, once it has or after [`LEDGER_WAIT_TIMEOUT`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WaitForLedgerChange {
    pub tap: TapId,
    /// The ledger's version, and its number of withdrawals.
    pub change_count: (u64, usize),
}

define_rpc!(WaitForLedgerChange => bool, method = 2000, lane = Control, access = Tap);

/// Returns, as the body, the digests of the pieces that pass `filter` in the first of the saved batches `sequences`.
/// Batches that are expired, released or withdrawn have none. Fails if the node lacks the first other batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPieceDigests {
    pub stream: StreamId,
    /// The node waits until its control state has this version.
    pub state_version: u64,
    pub sequences: Range<u64>,
    pub filter: PieceFilter,
    /// Selects the pieces that were moved to this tap, instead of those that still count on the tap of `stream`.
    #[serde(with = "splitpath_record::since_v5")]
    pub destination: Option<TapId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PieceDigestPage {
    pub end_sequence: u64,
    /// Pieces before this time may be missing.
    pub retained_from_ms: u64,
}

define_rpc!(ReadPieceDigests => PieceDigestPage, method = 1200, lane = Bulk, access = Tap);

/// Returns a saved prefix of at least `batch_count` batches, which the caller knows to be saved.
/// Fails unless the node knows one, or holds the last of those batches.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadSavedPrefix {
    pub node: NodeId,
    pub stream: StreamId,
    pub batch_count: u64,
}

define_rpc!(ReadSavedPrefix => SavedPrefix, method = 208, lane = Control, access = Tap);
