//! Lets all callers share one request and its result, so that the request rate does not grow with their number.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::OnceCell;
use tokio::time::Instant;

/// A result, and when it expires. It is empty while the request runs.
type Entry<T> = Arc<OnceCell<(T, Instant)>>;

pub(crate) struct SharedResults<K, T>(Mutex<BTreeMap<K, Entry<T>>>);

impl<K, T> Default for SharedResults<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, T: Clone> SharedResults<K, T> {
    /// Polls `fetch` only if no other call for `key` is running or has finished within `max_age`.
    pub async fn get_or_fetch(&self, key: K, max_age: Duration, fetch: impl Future<Output = T>) -> T {
        let entry = self.get_entry(key);
        let (result, _) = entry
            .get_or_init(|| async { (fetch.await, Instant::now() + max_age) })
            .await;
        result.clone()
    }

    fn get_entry(&self, key: K) -> Entry<T> {
        let now = Instant::now();
        let mut entries = self.0.lock();
        entries.retain(|_, entry| {
            entry
                .get()
                .map_or(Arc::strong_count(entry) > 1, |(_, expiry)| *expiry > now)
        });
        entries.entry(key).or_default().clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;
    use tokio::time::sleep;

    #[tokio::test(start_paused = true)]
    async fn request_count_does_not_depend_on_the_caller_count() {
        const INTERVAL: Duration = Duration::from_secs(1);

        for caller_count in [1, 1000] {
            let results = SharedResults::default();
            let request_count = Cell::new(0);
            let send_request = async || {
                sleep(INTERVAL / 10).await;
                request_count.replace(request_count.get() + 1)
            };
            let poll_repeatedly = async |_| {
                for expected in 0..5 {
                    sleep(INTERVAL).await;
                    assert_eq!(results.get_or_fetch((), INTERVAL, send_request()).await, expected);
                }
            };
            futures::future::join_all((0..caller_count).map(poll_repeatedly)).await;
            assert_eq!(request_count.get(), 5);
        }
    }
}
