//! The memory that the joiners of one node share.

use super::store::SpillStore;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Counts the flows and frames that are in memory.
pub struct MemoryPool {
    capacity_bytes: usize,
    reserved_bytes: AtomicUsize,
}

/// Belongs to an allocation, so that a snapshot or a prefetch that shares the allocation also keeps it counted.
pub struct Reservation {
    pool: Arc<MemoryPool>,
    size_bytes: usize,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.pool.reserved_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}

impl MemoryPool {
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            capacity_bytes,
            reserved_bytes: AtomicUsize::new(0),
        })
    }

    /// Exceeds the capacity only by memory that could not be spilled.
    pub fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn get_capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    /// Returns how much must be freed before a further `size_bytes` fit.
    pub(crate) fn get_excess_bytes(&self, size_bytes: usize) -> usize {
        (self.get_reserved_bytes() + size_bytes).saturating_sub(self.capacity_bytes)
    }

    pub(crate) fn try_reserve(self: &Arc<Self>, size_bytes: usize) -> Option<Reservation> {
        let reservation = self.force_reserve(size_bytes);
        (size_bytes == 0 || self.get_excess_bytes(0) == 0).then_some(reservation)
    }

    /// Counts `size_bytes` until the result is dropped. Joiners spill what then exceeds the capacity.
    pub fn force_reserve(self: &Arc<Self>, size_bytes: usize) -> Reservation {
        self.reserved_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        Reservation {
            pool: self.clone(),
            size_bytes,
        }
    }
}

/// The limits of a joiner, and the store for what exceeds them.
#[derive(Clone)]
pub struct JoinMemory {
    pub pool: Arc<MemoryPool>,
    pub store: Arc<dyn SpillStore>,
    /// The memory outside `pool` for the frames that one pass loads and the flows that it creates.
    pub pass_bytes: usize,
}
