//! Cache prefetch hints. The gain is measured in journal/design/join-speed.md.

pub(crate) use splitpath_record::prefetch_element;

pub(crate) const CACHE_LINE_BYTES: usize = 64;
/// How far ahead a sequential reader prefetches.
pub(crate) const STREAM_PREFETCH_BYTES: usize = 2048;
/// How far ahead a writer prefetches that appends to many buffers in turn.
pub(crate) const WRITE_PREFETCH_BYTES: usize = 192;

/// Starts loading the two cache lines that an item of typical size at `offset` can span.
#[inline(always)]
pub(crate) fn prefetch_item(buffer: &[u8], offset: usize) {
    const TYPICAL_ITEM_BYTES: usize = 64;
    prefetch_element(buffer, offset);
    prefetch_element(buffer, offset + TYPICAL_ITEM_BYTES);
}

/// Starts loading the front of `values`. The processor prefetches the rest once it is read in order.
#[inline(always)]
pub(crate) fn prefetch_front<T>(values: &[T]) {
    for offset in (0..size_of_val(values).min(STREAM_PREFETCH_BYTES) + CACHE_LINE_BYTES).step_by(CACHE_LINE_BYTES) {
        prefetch_element(values, offset / size_of::<T>());
    }
}
