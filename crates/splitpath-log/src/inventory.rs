//! The description of a log's content that other nodes see.

use serde::{Deserialize, Serialize};
use splitpath_record::{SequenceSet, SourceQuality, StreamTotals};

/// What one node's log holds of one stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamInventory {
    /// The batches synced on this node. Those from `saved_count` on may not be saved.
    pub held: SequenceSet,
    /// Unused and empty. Nodes of cluster version 2 expect the field.
    pub late: SequenceSet,
    /// Batches `0..saved_count` are saved.
    pub saved_count: u64,
    /// The watermark of batch `saved_count - 1`.
    pub saved_watermark_ms: u64,
    pub saved_totals: StreamTotals,
    /// The cumulative source quality of the same batch.
    pub saved_quality: SourceQuality,
}
