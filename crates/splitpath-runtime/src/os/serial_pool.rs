//! A thread pool that always wakes its idle thread with the lowest index.
//!
//! The allocator keeps freed memory for each thread. Work that rotates over many threads therefore faults in new pages
//! on each of them, whereas this pool uses only as many as run at once (journal/design/node-speed.md).

use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak, mpsc};

type Work = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct PoolState {
    thread_count: usize,
    /// By index. Dropping a sender ends its thread.
    idle_threads: BTreeMap<usize, mpsc::SyncSender<Work>>,
    /// Empty while a thread is idle.
    queue: VecDeque<Work>,
}

#[derive(Default)]
pub(super) struct SerialPool(Arc<Mutex<PoolState>>);

impl SerialPool {
    /// Runs `work` on one of at most `max_thread_count` threads. A new thread first calls `initialize_thread`.
    pub fn spawn_work(&self, name: &str, work: Work, max_thread_count: usize, initialize_thread: fn()) {
        let mut state = self.0.lock();
        if let Some((_, sender)) = state.idle_threads.pop_first() {
            drop(state);
            return sender.send(work).expect("an idle thread waits for work");
        }
        if state.thread_count >= max_thread_count {
            return state.queue.push_back(work);
        }
        let thread_index = state.thread_count;
        state.thread_count += 1;
        let pool = Arc::downgrade(&self.0);
        let run_thread = move || {
            initialize_thread();
            work();
            while let Some(work) = wait_for_work(&pool, thread_index) {
                work();
            }
        };
        std::thread::Builder::new()
            .name(name.to_owned())
            .spawn(run_thread)
            .expect("cannot start a thread");
    }
}

/// Returns `None` once the pool is dropped.
fn wait_for_work(pool: &Weak<Mutex<PoolState>>, thread_index: usize) -> Option<Work> {
    let receiver = {
        let pool = pool.upgrade()?;
        let mut state = pool.lock();
        if let Some(work) = state.queue.pop_front() {
            return Some(work);
        }
        let (sender, receiver) = mpsc::sync_channel(1);
        state.idle_threads.insert(thread_index, sender);
        receiver
    };
    receiver.recv().ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;
    use std::sync::Barrier;

    #[test]
    fn all_work_runs_on_the_maximum_number_of_threads() {
        let pool = SerialPool::default();
        let barrier = Arc::new(Barrier::new(3));
        let (sender, receiver) = mpsc::channel();
        for (sender, barrier) in vec![(sender, barrier); 300] {
            let work = move || {
                barrier.wait();
                sender.send(std::thread::current().id()).unwrap();
            };
            pool.spawn_work("test", Box::new(work), 3, || ());
        }
        let thread_ids = Vec::from_iter(receiver);
        assert_eq!(thread_ids.len(), 300);
        assert_eq!(HashSet::<_>::from_iter(thread_ids).len(), 3);
    }
}
