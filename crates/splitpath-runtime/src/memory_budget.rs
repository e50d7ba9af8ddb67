//! The division of a node's memory among the activities that could otherwise grow with their input.
//!
//! The shares are fixed, so no activity can starve another or wait for it. The rest of the budget is for the buffers
//! that [`Limits`](crate::Limits) bounds, and for what the allocator keeps.

/// The program, one chunk that is being hashed, and the batches and blobs in transit. No budget scales these.
const FIXED_BYTES: usize = 160 << 20;

#[derive(Clone, Copy, Debug)]
pub struct MemoryBudget {
    pub total_bytes: usize,
}

impl MemoryBudget {
    /// Returns the budget of a process that may use `available_bytes`. It leaves a quarter to a tap and the system.
    pub fn from_available_bytes(available_bytes: usize) -> Self {
        Self {
            total_bytes: available_bytes / 4 * 3,
        }
    }

    /// The live flows and fetched records that stay in memory, of live work and corrections together.
    pub fn get_pool_bytes(self) -> usize {
        (self.total_bytes - self.get_pass_bytes())
            .saturating_sub(FIXED_BYTES)
            .clamp(self.total_bytes / 8, self.total_bytes / 2)
    }

    /// What live work allocates beside the pool while it joins some partitions, or loads a checkpoint.
    pub fn get_pass_bytes(self) -> usize {
        self.total_bytes / 8
    }

    /// The same for a correction, which also lists its differing keys in it.
    pub fn get_correction_pass_bytes(self) -> usize {
        self.total_bytes / 16
    }

    /// The live flows and fetched records of live work, while nothing can be spilled.
    pub fn get_join_bytes(self) -> usize {
        (self.total_bytes.saturating_sub(FIXED_BYTES)).clamp(self.total_bytes / 2, self.total_bytes / 4 * 3)
    }

    /// The same for a correction, while live work uses `live_bytes`.
    pub fn get_correction_bytes(self, live_bytes: usize) -> usize {
        self.get_join_bytes()
            .saturating_sub(live_bytes)
            .max(self.total_bytes / 16)
    }

    /// The threads of each compute pool. Each keeps a few MiB of buffers and of the allocator's pages.
    pub fn get_max_thread_count(self) -> usize {
        const BYTES_PER_THREAD: usize = 32 << 20;
        (self.total_bytes / BYTES_PER_THREAD).max(2)
    }

    /// The hashed records of one revision that a holder keeps for owners.
    pub fn get_holder_bytes(self) -> usize {
        self.total_bytes / 16
    }

    /// The buffers of the chunks that a holder is hashing, for live work or for corrections.
    pub fn get_hashing_bytes(self) -> usize {
        self.total_bytes / 8
    }

    /// The results of queries, while they are computed and rendered.
    pub fn get_query_bytes(self) -> usize {
        const MIN_QUERY_BYTES: usize = 64 << 20;
        (self.total_bytes / 8).max(MIN_QUERY_BYTES)
    }

    /// The HTTP responses that clients have not read yet.
    pub fn get_response_bytes(self) -> usize {
        const MAX_RESPONSE_BYTES: usize = 128 << 20;
        (self.total_bytes / 16).min(MAX_RESPONSE_BYTES)
    }
}
