//! The size limits that taps and nodes must agree on.
//!
//! Together they guarantee that whatever a tap accepts can be saved, and that whatever is saved can be processed. A
//! `max_` limit is enforced by the receiver. A producer ends its unit at the first item that reaches a `target_` size,
//! and the distance between the two is larger than any item.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The serialized request or response of a remote procedure call.
    pub max_header_bytes: usize,
    /// The body of a request or response, and therefore a blob.
    pub max_body_bytes: usize,
    /// The payload of a batch.
    pub max_batch_bytes: usize,
    /// The decoded records of a batch, which are larger than their encoding.
    pub target_batch_bytes: usize,
    /// The part of `target_batch_bytes` that is evidence or block headers.
    pub target_batch_text_bytes: usize,
    /// The payloads in one request or response that carries batches.
    pub target_transfer_bytes: usize,
    /// A page of decoded records, or a part of a checkpoint, of totals or of sums.
    pub target_page_bytes: usize,
    /// The decoded records that a holder hashes at once.
    pub target_chunk_bytes: usize,
    /// A holder combines the records of a key that has this many entries in one slice of a chunk.
    pub hot_key_entry_count: usize,
    /// A holder forwards a block that has this many records for every 32 of the owners' ranges of partitions.
    pub forwarded_record_count: usize,
    /// The coordinator has other nodes sum the commits of a span only if there are more than this.
    pub local_commit_count: usize,
    /// The encoded control state. Beyond it, the commands that saving and publishing do not need are refused.
    pub max_state_bytes: usize,
    /// From this many members on, the voters own no partitions.
    pub large_cluster_member_count: usize,
    /// From this many members on, owners reach holders through relays.
    pub relayed_cluster_member_count: usize,
}

impl Limits {
    pub const DEFAULT: Self = Self {
        max_header_bytes: 16 << 20,
        max_body_bytes: 64 << 20,
        max_batch_bytes: 32 << 20,
        target_batch_bytes: 19 << 20,
        target_batch_text_bytes: 12 << 20,
        target_transfer_bytes: 4 << 20,
        target_page_bytes: 8 << 20,
        target_chunk_bytes: 32 << 20,
        hot_key_entry_count: 512,
        forwarded_record_count: 3072,
        local_commit_count: 8,
        max_state_bytes: 8 << 20,
        large_cluster_member_count: 64,
        relayed_cluster_member_count: 400,
    };

    /// The largest divisor at which a record and a block's headers still fit between a target and its limit.
    pub const MAX_DIVISOR: usize = 1024;

    /// The control state of a few nodes and taps fits into this size, at any traffic.
    const MIN_STATE_BYTES: usize = 64 << 10;

    /// Returns these limits divided by `divisor`, so that a small test reaches them. Headers keep their limit, because
    /// their size depends on the cluster and not on the traffic.
    pub const fn scale_down(self, divisor: usize) -> Self {
        assert!(divisor <= Self::MAX_DIVISOR, "divisor exceeds Limits::MAX_DIVISOR");
        Self {
            max_header_bytes: self.max_header_bytes,
            max_body_bytes: self.max_body_bytes / divisor,
            max_batch_bytes: self.max_batch_bytes / divisor,
            target_batch_bytes: self.target_batch_bytes / divisor,
            target_batch_text_bytes: self.target_batch_text_bytes / divisor,
            target_transfer_bytes: self.target_transfer_bytes / divisor,
            target_page_bytes: self.target_page_bytes / divisor,
            target_chunk_bytes: self.target_chunk_bytes / divisor,
            hot_key_entry_count: 2 + (self.hot_key_entry_count - 2) / divisor,
            forwarded_record_count: self.forwarded_record_count / divisor,
            local_commit_count: self.local_commit_count.div_ceil(divisor),
            max_state_bytes: Self::MIN_STATE_BYTES + (self.max_state_bytes - Self::MIN_STATE_BYTES) / divisor,
            large_cluster_member_count: 7 + (self.large_cluster_member_count - 7) / divisor,
            relayed_cluster_member_count: 5 + (self.relayed_cluster_member_count - 5) / divisor,
        }
    }

    const fn is_consistent(self) -> bool {
        self.target_batch_text_bytes < self.target_batch_bytes
            && self.target_batch_bytes < self.max_batch_bytes
            && self.target_transfer_bytes + self.max_batch_bytes <= self.max_body_bytes
            && self.target_chunk_bytes + self.max_batch_bytes <= self.max_body_bytes
            && 2 * self.max_state_bytes <= self.max_header_bytes
            && 4 * self.target_page_bytes <= self.max_body_bytes
    }
}

const _: () = assert!(Limits::DEFAULT.is_consistent());

thread_local! {
    static LIMITS: Cell<Limits> = const { Cell::new(Limits::DEFAULT) };
}

/// Returns [`Limits::DEFAULT`], unless the calling thread has replaced it.
#[inline]
pub fn get_limits() -> Limits {
    LIMITS.get()
}

/// Replaces the limits of the calling thread. This is for tests and the simulator, which runs a cluster on one thread.
pub fn set_thread_limits(limits: Limits) {
    LIMITS.set(limits);
}
