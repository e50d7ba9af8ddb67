//! The global allocator: mimalloc for small blocks, and one best-fit heap of the C library for large ones.
//!
//! Nearly all of a node's memory is in large blocks that one thread allocates and another frees. mimalloc rounds those
//! up, and keeps up to 6 MiB of pages for them on each thread (journal/design/node-memory.md).
//!
//! No thread waits for that heap, since its current user may have a low priority and be preempted. While it is busy,
//! mimalloc serves large blocks too, and frees are left to its next user.

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::ops::RangeInclusive;
use std::ptr::{NonNull, null_mut};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize};
use std::time::Duration;

/// The largest block in mimalloc's pages of 64 KiB.
const MAX_SMALL_BYTES: usize = 10 << 10;
/// glibc gives a block of this size its own mapping, whatever its settings.
const MIN_MAPPED_BYTES: usize = 32 << 20;
/// A few microseconds, in which a running thread finishes its use of the heap.
const LOCK_ATTEMPT_COUNT: usize = 200;
/// Memory that is released more often is only faulted in again for the next slice.
const RELEASE_INTERVAL: Duration = Duration::from_secs(600);

#[global_allocator]
static ALLOCATOR: HybridAllocator = HybridAllocator {
    is_heap_busy: AtomicBool::new(false),
    deferred_frees: AtomicPtr::new(null_mut()),
    heap_bytes: AtomicUsize::new(0),
    peak_heap_bytes: AtomicUsize::new(0),
};

struct HybridAllocator {
    is_heap_busy: AtomicBool,
    /// A stack of the heap's blocks, linked by their first words.
    deferred_frees: AtomicPtr<u8>,
    /// The total size of the heap's blocks, and its maximum in the current `RELEASE_INTERVAL`.
    heap_bytes: AtomicUsize,
    peak_heap_bytes: AtomicUsize,
}

/// Whether a block of `layout` comes from the heap, unless that is busy.
#[inline]
fn prefers_heap(layout: Layout) -> bool {
    (MAX_SMALL_BYTES + 1..MIN_MAPPED_BYTES).contains(&layout.size())
        && layout.align() <= align_of::<libc::max_align_t>()
}

/// glibc searches a list of the distinct sizes of its free blocks, which this rounding keeps short.
fn round_heap_size(size_bytes: usize) -> usize {
    const GRANULARITY_BYTES: usize = 4 << 10;
    const HEADER_BYTES: usize = size_of::<usize>();
    (size_bytes + HEADER_BYTES).next_multiple_of(GRANULARITY_BYTES) - HEADER_BYTES
}

#[inline]
fn is_in_heap(block: *mut u8, layout: Layout) -> bool {
    // SAFETY: the function accepts any pointer.
    prefers_heap(layout) && unsafe { !mimalloc::sys::mi_any_heap_contains(block.cast()) }
}

impl HybridAllocator {
    /// Runs `operation` as the only user of the heap. Returns `None` if that is busy.
    fn try_use_heap<T>(&self, operation: impl FnOnce() -> T) -> Option<T> {
        (0..LOCK_ATTEMPT_COUNT).find(|_| {
            let is_busy = self.is_heap_busy.load(Relaxed) || self.is_heap_busy.swap(true, Acquire);
            if is_busy {
                std::hint::spin_loop();
            }
            !is_busy
        })?;
        let mut block = self.deferred_frees.swap(null_mut(), Acquire);
        while !block.is_null() {
            // SAFETY: `free_in_heap` has written the link, and no other thread has the blocks of this stack.
            unsafe {
                let next_block = block.cast::<*mut u8>().read();
                libc::free(block.cast());
                block = next_block;
            }
        }
        let result = operation();
        self.is_heap_busy.store(false, Release);
        Some(result)
    }

    #[inline(never)]
    fn try_allocate_in_heap(&self, size_bytes: usize) -> Option<NonNull<u8>> {
        // SAFETY: `malloc` accepts any size.
        let block = NonNull::new(self.try_use_heap(|| unsafe { libc::malloc(round_heap_size(size_bytes)) })?)?;
        let heap_bytes = self.heap_bytes.fetch_add(size_bytes, Relaxed) + size_bytes;
        self.peak_heap_bytes.fetch_max(heap_bytes, Relaxed);
        Some(block.cast())
    }

    /// # Safety
    ///
    /// `block` must be from the heap, and must not be used again.
    #[inline(never)]
    unsafe fn free_in_heap(&self, block: *mut u8, size_bytes: usize) {
        self.heap_bytes.fetch_sub(size_bytes, Relaxed);
        _ = self.deferred_frees.fetch_update(Release, Relaxed, |next_block| {
            // SAFETY: the block is large enough and aligned for a pointer, and only this thread has it.
            unsafe { block.cast::<*mut u8>().write(next_block) };
            Some(block)
        });
        if !self.is_heap_busy.load(Relaxed) {
            self.try_use_heap(|| ());
        }
    }
}

// SAFETY: each block is resized and freed by the allocator that it is from.
unsafe impl GlobalAlloc for HybridAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if prefers_heap(layout)
            && let Some(block) = self.try_allocate_in_heap(layout.size())
        {
            return block.as_ptr();
        }
        // SAFETY: the caller's guarantees apply unchanged.
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if prefers_heap(layout)
            && let Some(block) = self.try_allocate_in_heap(layout.size())
        {
            // SAFETY: the block has this size.
            unsafe { block.write_bytes(0, layout.size()) };
            return block.as_ptr();
        }
        // SAFETY: the caller's guarantees apply unchanged.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives up `block`.
        unsafe {
            if is_in_heap(block, layout) {
                self.free_in_heap(block, layout.size());
            } else {
                MiMalloc.dealloc(block, layout);
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid for the alignment.
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        if !prefers_heap(layout) && !prefers_heap(new_layout) {
            // SAFETY: the block is from this allocator.
            return unsafe { MiMalloc.realloc(block, layout, new_size) };
        }
        // A growing block would be copied while the heap is busy.
        if new_size <= layout.size() && prefers_heap(new_layout) && is_in_heap(block, layout) {
            // SAFETY: the block is from `malloc`, and stays valid if the call fails.
            let shrunk = self.try_use_heap(|| unsafe { libc::realloc(block.cast(), round_heap_size(new_size)) });
            if let Some(shrunk) = shrunk.and_then(NonNull::new) {
                self.heap_bytes.fetch_sub(layout.size() - new_size, Relaxed);
                return shrunk.as_ptr().cast();
            }
        }
        // SAFETY: the new block does not overlap `block`, and both have the copied length.
        unsafe {
            let new_block = self.alloc(new_layout);
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

/// Makes both allocators keep freed memory for reuse.
///
/// # Safety
///
/// No other thread may exist yet.
pub unsafe fn configure_allocators() {
    // mimalloc multiplies this delay by 4 for whole pages.
    let purge_delay_ms = RELEASE_INTERVAL.as_millis() / 4;
    // SAFETY: the option is a valid constant, and no other thread reads it.
    unsafe { mimalloc::sys::mi_option_set_default(mimalloc::sys::mi_option_purge_delay, purge_delay_ms as _) };
    #[cfg(target_env = "gnu")]
    for (parameter, value) in [
        (libc::M_ARENA_MAX, 1),
        (libc::M_MMAP_THRESHOLD, MIN_MAPPED_BYTES as i32),
        (libc::M_TOP_PAD, MIN_MAPPED_BYTES as i32),
        (libc::M_TRIM_THRESHOLD, i32::MAX),
    ] {
        // SAFETY: as above.
        unsafe { libc::mallopt(parameter, value) };
    }
}

/// Returns the free part of the heap to the system whenever the demand for it has halved. Never returns.
pub fn release_unused_memory() {
    let mut resident_bytes = 0;
    loop {
        std::thread::sleep(RELEASE_INTERVAL);
        let peak_bytes = ALLOCATOR
            .peak_heap_bytes
            .swap(ALLOCATOR.heap_bytes.load(Relaxed), Relaxed);
        resident_bytes = peak_bytes.max(resident_bytes);
        if peak_bytes < resident_bytes / 2 {
            resident_bytes = peak_bytes;
            trim_heap();
        }
    }
}

/// Waits for the heap, whose user is often preempted on a busy machine.
fn trim_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: the function is thread-safe, and touches only free memory.
    while ALLOCATOR.try_use_heap(|| unsafe { libc::malloc_trim(0) }).is_none() {
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Returns the free memory of both allocators to the system whenever the process nears `budget_bytes`. Returns only
/// if the resident size is unknown.
pub fn release_memory_near_budget(budget_bytes: usize) {
    /// About the rate at which one thread touches fresh pages.
    const GROWTH_BYTES_PER_MS: usize = 1 << 20;
    const POLL_INTERVAL_MS: RangeInclusive<usize> = 25..=5000;
    // After a release, a smaller growth cannot have left much to release.
    let min_growth_bytes = (budget_bytes / 32).max(4 << 20);
    let max_bytes = budget_bytes / 8 * 7;
    let mut min_resident_bytes = 0;
    while let Some(resident_bytes) = read_resident_bytes() {
        min_resident_bytes = resident_bytes.min(min_resident_bytes);
        if resident_bytes > max_bytes.max(min_resident_bytes + min_growth_bytes) {
            trim_heap();
            // SAFETY: the function is thread-safe, and touches only free memory.
            unsafe { mimalloc::sys::mi_collect(true) };
            min_resident_bytes = read_resident_bytes().unwrap_or_default();
            tracing::debug!(
                resident_bytes,
                remaining_bytes = min_resident_bytes,
                "released free memory"
            );
        }
        let delay_ms = max_bytes.saturating_sub(resident_bytes) / GROWTH_BYTES_PER_MS;
        let delay_ms = delay_ms.clamp(*POLL_INTERVAL_MS.start(), *POLL_INTERVAL_MS.end());
        std::thread::sleep(Duration::from_millis(delay_ms as u64));
    }
}

/// See proc_pid_statm(5).
fn read_resident_bytes() -> Option<usize> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(sizes.split(' ').nth(1)?.parse::<usize>().ok()? * rustix::param::page_size())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_heap_delays_no_allocation_and_frees_blocks_later() {
        const SIZE_BYTES: usize = 2 * MAX_SMALL_BYTES;
        let is_heap_block = |block: &Vec<u8>| is_in_heap(block.as_ptr().cast_mut(), Layout::for_value(&block[..]));
        let mut heap_block = std::iter::repeat_with(|| vec![1; SIZE_BYTES]).find(is_heap_block);
        let mut use_busy_heap = || {
            assert!(!is_heap_block(&vec![2; SIZE_BYTES]));
            drop(heap_block.take());
            assert!(!ALLOCATOR.deferred_frees.load(Relaxed).is_null());
        };
        while ALLOCATOR.try_use_heap(&mut use_busy_heap).is_none() {}
    }

    #[test]
    fn concurrent_threads_get_disjoint_blocks() {
        std::thread::scope(|scope| {
            for value in 0..8_u8 {
                scope.spawn(move || {
                    let mut random = fastrand::Rng::with_seed(value.into());
                    let expected = vec![value; 4 * MAX_SMALL_BYTES];
                    let mut blocks = vec![Vec::new(); 16];
                    for _ in 0..20_000 {
                        let block = &mut blocks[random.usize(..16)];
                        assert!(expected.starts_with(block));
                        *block = expected[..random.usize(..expected.len())].to_vec();
                    }
                });
            }
        });
    }

    #[test]
    fn resizing_keeps_the_content_within_and_between_the_allocators() {
        let sizes = [
            100,
            MAX_SMALL_BYTES,
            MAX_SMALL_BYTES + 1,
            1 << 20,
            MIN_MAPPED_BYTES,
            MIN_MAPPED_BYTES + 5000,
        ];
        let content = Vec::from_iter(0..=250_u8).repeat(sizes[sizes.len() - 1] / 250);
        for old_size in sizes {
            assert!(vec![0_u8; old_size][old_size - 100..] == [0; 100]);
            for new_size in sizes {
                let mut block = content[..old_size].to_vec();
                block.truncate(new_size);
                block.shrink_to_fit();
                block.reserve_exact(new_size - block.len());
                block.extend_from_slice(&content[block.len()..new_size]);
                assert!(block == content[..new_size], "from {old_size} to {new_size} bytes");
            }
        }
    }
}
