//! The global allocator: mimalloc for small blocks, and one best-fit heap of the C library for large ones.
//!
//! Nearly all of a node's memory is in large blocks that one thread allocates and another frees. mimalloc rounds those
//! up, and keeps up to 6 MiB of pages for them on each thread (journal/node-memory.md).

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// The largest block in mimalloc's pages of 64 KiB.
const MAX_SMALL_BYTES: usize = 10 << 10;
/// A block of this size gets its own mapping. glibc accepts no higher threshold.
const MIN_MAPPED_BYTES: usize = 32 << 20;
/// Memory that is released more often is only faulted in again for the next slice.
const RELEASE_INTERVAL: Duration = Duration::from_secs(600);

/// The total size of the large blocks, and its maximum in the current `RELEASE_INTERVAL`.
static LARGE_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_LARGE_BYTES: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static ALLOCATOR: HybridAllocator = HybridAllocator;

struct HybridAllocator;

fn count_large_block(size_bytes: usize) {
    PEAK_LARGE_BYTES.fetch_max(
        LARGE_BYTES.fetch_add(size_bytes, Relaxed).wrapping_add(size_bytes),
        Relaxed,
    );
}

// SAFETY: a block's size selects the same allocator when it is allocated and when it is resized or freed.
unsafe impl GlobalAlloc for HybridAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() <= MAX_SMALL_BYTES {
            // SAFETY: the caller's guarantees apply unchanged.
            return unsafe { MiMalloc.alloc(layout) };
        }
        count_large_block(layout.size());
        // SAFETY: as above.
        unsafe { System.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if layout.size() <= MAX_SMALL_BYTES {
            // SAFETY: the caller's guarantees apply unchanged.
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        count_large_block(layout.size());
        // SAFETY: as above.
        unsafe { System.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if layout.size() <= MAX_SMALL_BYTES {
            // SAFETY: `block` has this size, so it is from this allocator.
            return unsafe { MiMalloc.dealloc(block, layout) };
        }
        LARGE_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: as above.
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let old_size = layout.size();
        if old_size.max(new_size) <= MAX_SMALL_BYTES {
            // SAFETY: both sizes select this allocator.
            return unsafe { MiMalloc.realloc(block, layout, new_size) };
        }
        // glibc would copy a growing block of its heap under the lock that all threads share.
        if new_size > MAX_SMALL_BYTES && (new_size <= old_size || old_size >= MIN_MAPPED_BYTES) {
            LARGE_BYTES.fetch_sub(old_size, Relaxed);
            count_large_block(new_size);
            // SAFETY: both sizes select this allocator.
            return unsafe { System.realloc(block, layout, new_size) };
        }
        // SAFETY: the caller guarantees that `new_size` is valid for the alignment, and that `block` has `layout`. The
        // new block does not overlap it, and both have the copied length.
        unsafe {
            let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, old_size.min(new_size));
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
///
/// All large allocations wait meanwhile, so it does not happen under a steady load.
pub fn release_unused_memory() {
    let mut resident_bytes = 0;
    loop {
        std::thread::sleep(RELEASE_INTERVAL);
        let peak_bytes = PEAK_LARGE_BYTES.swap(LARGE_BYTES.load(Relaxed), Relaxed);
        resident_bytes = peak_bytes.max(resident_bytes);
        if peak_bytes < resident_bytes / 2 {
            resident_bytes = peak_bytes;
            #[cfg(target_env = "gnu")]
            // SAFETY: the function is thread-safe, and touches only free memory.
            unsafe {
                libc::malloc_trim(0);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
