//! Divides work among the threads of the caller's pool. Outside a pool, the caller does all of it.

use splitpath_report::get_pool_thread_count;
pub(crate) use splitpath_report::map_in_parallel;

/// A further thread is woken for this many entries, which take a few milliseconds.
const MIN_ENTRIES_PER_THREAD: usize = 1 << 14;
/// A thread with fewer entries would spend much of its time on loading its cells and the rules into its cache.
const ENTRIES_PER_CELL: usize = 8;
/// This many entries take about 25 ms, which repays a further thread in any case.
const MAX_ENTRIES_PER_THREAD: usize = 1 << 18;

/// Returns the number of threads that should share work on `entry_count` entries, if each has `cell_count` sums.
pub(crate) fn choose_thread_count(entry_count: usize, cell_count: usize) -> usize {
    let entries_per_thread = (cell_count * ENTRIES_PER_CELL).clamp(MIN_ENTRIES_PER_THREAD, MAX_ENTRIES_PER_THREAD);
    (entry_count / entries_per_thread).clamp(1, get_pool_thread_count())
}
