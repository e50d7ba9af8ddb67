//! Divides work among the threads of the caller's pool. Outside a pool, the caller does all of it.

use std::sync::Mutex;

/// A further thread is woken for this many entries, which take a few milliseconds.
const MIN_ENTRIES_PER_THREAD: usize = 1 << 14;
/// A thread with fewer entries would spend much of its time on loading its cells and the rules into its cache.
const ENTRIES_PER_CELL: usize = 8;
/// This many entries take about 25 ms, which repays a further thread in any case.
const MAX_ENTRIES_PER_THREAD: usize = 1 << 18;

/// Returns the number of threads that should share work on `entry_count` entries, if each has `cell_count` sums.
pub(crate) fn choose_thread_count(entry_count: usize, cell_count: usize) -> usize {
    let available_count = rayon_core::current_thread_index().map_or(1, |_| rayon_core::current_num_threads());
    let entries_per_thread = (cell_count * ENTRIES_PER_CELL).clamp(MIN_ENTRIES_PER_THREAD, MAX_ENTRIES_PER_THREAD);
    (entry_count / entries_per_thread).clamp(1, available_count)
}

/// Returns the result of `process_item` for each of `items`, in order. Each thread has one of `states`.
pub(crate) fn map_in_parallel<S: Send, T, R: Send>(
    states: &mut [S],
    items: impl Iterator<Item = T> + Send,
    process_item: impl Fn(&mut S, T) -> R + Sync,
) -> Vec<R> {
    if let [state] = states {
        return items.map(|item| process_item(state, item)).collect();
    }
    let queue = Mutex::new(items.enumerate());
    let mut results = Vec::from_iter(states.iter().map(|_| Vec::new()));
    let take_item = || queue.lock().expect("no thread has panicked").next();
    rayon_core::scope(|scope| {
        for (state, results) in states.iter_mut().zip(&mut results) {
            scope.spawn(|_| {
                results.extend(std::iter::from_fn(take_item).map(|(index, item)| (index, process_item(state, item))));
            });
        }
    });
    let mut results: Vec<_> = results.into_iter().flatten().collect();
    results.sort_unstable_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}
