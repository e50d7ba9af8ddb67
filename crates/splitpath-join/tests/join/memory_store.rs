//! A spill store in memory, with injected faults.

use proptest::prelude::*;
use splitpath_join::{JoinMemory, Joiner, MemoryPool, SpillBuffer, SpillLifetime, SpillStore};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

#[derive(Default)]
pub struct StoreState {
    pub stored_bytes: AtomicUsize,
    pub read_bytes: AtomicUsize,
    pub corrupts_reads: AtomicBool,
    pub has_reported_corruption: AtomicBool,
    write_count: AtomicUsize,
}

struct MemoryStore {
    state: Arc<StoreState>,
    refusal_period: usize,
}

struct MemoryBuffer {
    state: Arc<StoreState>,
    content: Vec<u8>,
}

impl SpillStore for MemoryStore {
    fn write_buffer(&self, content: &[u8], _: SpillLifetime) -> Option<Arc<dyn SpillBuffer>> {
        if (self.state.write_count.fetch_add(1, Relaxed) + 1).is_multiple_of(self.refusal_period) {
            return None;
        }
        self.state.stored_bytes.fetch_add(content.len(), Relaxed);
        Some(Arc::new(MemoryBuffer {
            state: self.state.clone(),
            content: content.to_vec(),
        }))
    }
}

impl SpillBuffer for MemoryBuffer {
    fn read_range(&self, range: Range<usize>) -> Result<Vec<u8>, String> {
        self.state.read_bytes.fetch_add(range.len(), Relaxed);
        let mut content = self.content[range].to_vec();
        if let Some(byte) = content.last_mut() {
            *byte ^= u8::from(self.state.corrupts_reads.load(Relaxed));
        }
        Ok(content)
    }

    fn report_corruption(&self) {
        self.state.has_reported_corruption.store(true, Relaxed);
    }
}

impl Drop for MemoryBuffer {
    fn drop(&mut self) {
        self.state.stored_bytes.fetch_sub(self.content.len(), Relaxed);
    }
}

#[derive(Clone, Copy, Debug)]
pub struct MemorySettings {
    pub pool_bytes: usize,
    pub pass_bytes: usize,
    /// The store refuses one in this many writes.
    pub refusal_period: usize,
}

impl MemorySettings {
    pub fn create_memory(self) -> (JoinMemory, Arc<StoreState>) {
        let state = Arc::<StoreState>::default();
        let store = MemoryStore {
            state: state.clone(),
            refusal_period: self.refusal_period,
        };
        let memory = JoinMemory {
            pool: MemoryPool::new(self.pool_bytes),
            store: Arc::new(store),
            pass_bytes: self.pass_bytes,
        };
        (memory, state)
    }
}

pub fn generate_memory_settings() -> impl Strategy<Value = MemorySettings> {
    let sizes = || prop_oneof![Just(0), 0..3000usize];
    (sizes(), sizes(), prop_oneof![Just(usize::MAX), 1..5usize]).prop_map(|(pool_bytes, pass_bytes, refusal_period)| {
        MemorySettings {
            pool_bytes,
            pass_bytes,
            refusal_period,
        }
    })
}

/// Returns `joiner` with the limits of `memory`, if there are any.
pub fn limit_joiner(joiner: Joiner, memory: Option<&JoinMemory>) -> Joiner {
    match memory {
        Some(memory) => joiner.with_memory(memory.clone()),
        None => joiner,
    }
}
