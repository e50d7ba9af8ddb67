//! The coordinator's lists of the nodes that hold each stream, and a node's cache of them.

use parking_lot::Mutex;
use splitpath_record::{NodeId, SequenceSet, StreamId};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// The least time between two requests for one stream.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A list that was not refreshed for this long is freed.
const MAX_LIST_AGE: Duration = Duration::from_secs(600);
/// A node has at most this many requests at a time, and all owners together about [`TARGET_REQUEST_COUNT`].
const MAX_LOCK_COUNT: usize = 16;
const TARGET_REQUEST_COUNT: usize = 256;

pub(crate) type CopyList = Vec<(NodeId, SequenceSet)>;

/// Divides `sequences` into few parts, each with a node of `copies` that has all its batches, if any has. After a
/// hedged save, no node may have all of `sequences`.
pub(crate) fn divide_by_holder<'a>(
    copies: impl Iterator<Item = (NodeId, &'a SequenceSet)> + Clone,
    mut sequences: SequenceSet,
) -> Vec<(Option<NodeId>, SequenceSet)> {
    let mut parts = Vec::new();
    while !sequences.is_empty() {
        let (holder, part) = copies
            .clone()
            .map(|(node, held)| (Some(node), held.intersection(&sequences)))
            .filter(|(_, part)| !part.is_empty())
            .max_by_key(|(_, part)| part.len())
            .unwrap_or_else(|| (None, sequences.clone()));
        sequences = sequences.difference(&part);
        parts.push((holder, part));
    }
    parts
}

/// Gives `sequences` to `preferred_holder`, except those that only other nodes have reported.
pub(crate) fn assign_batches<'a>(
    copies: impl Iterator<Item = (NodeId, &'a SequenceSet)> + Clone,
    sequences: SequenceSet,
    preferred_holder: NodeId,
) -> BTreeMap<NodeId, SequenceSet> {
    let preferred_copy = copies.clone().find(|(node, _)| *node == preferred_holder);
    let held = preferred_copy.map_or_else(SequenceSet::default, |(_, held)| sequences.intersection(held));
    let missing = sequences.difference(&held);
    let mut parts = BTreeMap::from([(preferred_holder, held)]);
    for (holder, added) in divide_by_holder(copies, missing) {
        let part = parts.entry(holder.unwrap_or(preferred_holder)).or_default();
        *part = part.union(&added);
    }
    parts.retain(|_, part| !part.is_empty());
    parts
}

#[derive(Default)]
pub(crate) struct CopyLists {
    /// Each stream's newest list, and the end of the last request for it.
    lists: Mutex<BTreeMap<StreamId, (CopyList, Instant)>>,
    /// Each allows one request at a time. All owners asking for all streams at once would only time out.
    request_locks: [tokio::sync::Mutex<()>; MAX_LOCK_COUNT],
}

impl CopyLists {
    /// Returns the nodes that have batch `sequence` according to the cached list.
    pub fn list_holders(&self, stream: StreamId, sequence: u64) -> Vec<NodeId> {
        let lists = self.lists.lock();
        let copies = lists.get(&stream).into_iter().flat_map(|(copies, _)| copies);
        let holders = copies.filter(|(_, held)| held.contains(sequence));
        holders.map(|(node, _)| *node).collect()
    }

    /// Replaces the list of `stream` with the result of `fetch`, unless another call has just done so or `fetch` fails.
    pub async fn refresh_list(
        &self,
        stream: StreamId,
        owner_count: usize,
        fetch: impl Future<Output = Option<CopyList>>,
    ) {
        let called_at = Instant::now();
        let lock_count = (TARGET_REQUEST_COUNT / owner_count.max(1)).clamp(1, MAX_LOCK_COUNT);
        let _guard = self.request_locks[usize::from(stream.tap) % lock_count].lock().await;
        let is_recent = |(_, fetched_at): &(_, Instant)| *fetched_at + MIN_REFRESH_INTERVAL > called_at;
        if self.lists.lock().get(&stream).is_some_and(is_recent) {
            return;
        }
        tracing::debug!(%stream, "asking the leader for the holders of a stream");
        let fetched = fetch.await;
        let mut lists = self.lists.lock();
        let previous = lists.remove(&stream).map(|(copies, _)| copies);
        lists.retain(|_, (_, fetched_at)| fetched_at.elapsed() < MAX_LIST_AGE);
        lists.insert(stream, (fetched.or(previous).unwrap_or_default(), Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use std::future::ready;
    use tokio::time::sleep;

    #[test]
    fn preferred_holder_gets_its_batches_and_the_unreported_ones() {
        let copies = [(1, &SequenceSet::from_iter([0..3, 5..8])), (2, &(0..7).into())];
        let expected = [(1, SequenceSet::from_iter([1..3, 5..9])), (2, (3..5).into())];
        assert_eq!(assign_batches(copies.into_iter(), (1..9).into(), 1), expected.into());
        assert_eq!(
            assign_batches(copies.into_iter(), (3..5).into(), 1),
            [(2, (3..5).into())].into()
        );
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_misses_cause_one_request_per_stream_and_one_at_a_time_among_many_owners() {
        const STREAM_COUNT: u16 = 5;
        const REQUEST_DURATION: Duration = Duration::from_secs(2);

        for (owner_count, expected_round_count) in [(240, STREAM_COUNT.into()), (16, 1)] {
            let lists = CopyLists::default();
            let started_at = Instant::now();
            let refresh_list = |index| {
                let tap = index % STREAM_COUNT;
                lists.refresh_list(StreamId { tap, epoch: 0 }, owner_count, async {
                    sleep(REQUEST_DURATION).await;
                    Some(CopyList::new())
                })
            };
            join_all((0..100).map(refresh_list)).await;
            assert_eq!(started_at.elapsed(), REQUEST_DURATION * expected_round_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn newer_list_replaces_the_cached_one_and_a_failed_request_keeps_it() {
        let stream = StreamId { tap: 0, epoch: 0 };
        let lists = CopyLists::default();
        for (holder, expected) in [(Some(1), 1), (None, 1), (Some(2), 2)] {
            let fetched = holder.map(|node| vec![(node, (0..5).into()), (9, (5..9).into())]);
            lists.refresh_list(stream, 1, ready(fetched)).await;
            assert_eq!(lists.list_holders(stream, 4), [expected]);
            sleep(MIN_REFRESH_INTERVAL).await;
        }
    }
}
