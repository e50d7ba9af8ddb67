# Sparse cells in groups

## Problem

Sparse traffic cost about a third more than in 0.4.0. In a profile of one day at 77 flows/s on 24 links, the nodes took 26.7 CPU-seconds against 19.5.
Counting by [evidence](networks.md) gives such traffic about one run per flow, and each run was an entry of one B-tree, keyed by its label's text.

| cost | samples of 17,900 |
|---|---|
| The memory check summed the lengths of all runs in each slice | 864 |
| B-tree searches, insertions and drops, and comparisons of labels | an estimated 600 |
| Three allocations and the reference counts of each run | an estimated 600 |

## Decision

The B-tree has one entry for each dimension, interval and link. It holds its byte count, and a vector of runs in the order of their labels' indexes.
Two such vectors merge by one stable sort. An addend of up to 22 bytes is stored inline. The encoding is unchanged.

| CPU-seconds of the nodes, `quick` builds at the same time on four busy cores | seed 771 | 772 | 773 |
|---|---|---|---|
| before | 39.8 | 36.9 | 38.4 |
| after | 36.7 | 31.5 | 33.9 |

That is 8 to 15% less, and every report was exact. The memory check still has 0.5% of the samples. The three parts were not timed separately.

**Wrong guess:** that a running count would remove most of the difference. The walk was a quarter of it.

## What remains

Sparse traffic is [still 17% slower](../measurements/speed-of-0.5.0.md) than in 0.4.0, which counted neither evidence nor reverse links. No function of the nodes
has 2% of the samples, but for the allocator. Evidence could be derived from the traffic cells' classes when a version is built, instead of being summed beside them.
That changes the stored totals, and was not built.
