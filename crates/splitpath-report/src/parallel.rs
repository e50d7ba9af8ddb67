//! Divides work among the threads of the caller's pool. Outside a pool, the caller does all of it.

use std::sync::Mutex;

/// A further thread is woken for this many bytes of cells, which take a few milliseconds.
const MIN_BYTES_PER_THREAD: usize = if cfg!(test) { 1 << 10 } else { 1 << 20 };

pub fn get_pool_thread_count() -> usize {
    rayon_core::current_thread_index().map_or(1, |_| rayon_core::current_num_threads())
}

/// Returns the number of threads that should share work on `size_bytes` of encoded cells.
pub(crate) fn choose_thread_count(size_bytes: usize) -> usize {
    (size_bytes / MIN_BYTES_PER_THREAD).clamp(1, get_pool_thread_count())
}

/// Returns the `states` of `map_in_parallel` for work on `size_bytes` of encoded cells.
pub(crate) fn create_states<S: Default>(size_bytes: usize) -> Vec<S> {
    Vec::from_iter((0..choose_thread_count(size_bytes)).map(|_| S::default()))
}

/// Returns the results of two tasks on `size_bytes` of encoded cells.
pub(crate) fn run_both<A: Send, B: Send>(
    size_bytes: usize,
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    match choose_thread_count(size_bytes) {
        1 => (first(), second()),
        _ => rayon_core::join(first, second),
    }
}

/// Returns the result of `process_item` for each of `items`, in order. Each thread has one of `states`.
pub fn map_in_parallel<S: Send, T, R: Send>(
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
