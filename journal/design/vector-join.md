# Vector instructions and cache order in scatter and join

## Problem

The compute threads had 40% of a live node's CPU time, and half of a replay's nodes'. The aim was to halve them.
**It is missed:** they take about 0.7 of their time at `b970687` in a replay, and 0.76 to 0.91 for live input.

## Method

Two guests without hardware counters: an idle Zen 3, and a Zen 5 at a load average of 30 to 150, where the builds shared one core
or ran at the same time. All builds are `quick`. Instructions and mispredictions are from callgrind, which runs the AVX2 code. Every
variant gave the same totals, and no format changed. Times are ns per flow.

## Result

| `join_cost`, idle Zen 3, one run | Scatter | Extract | Validate | Join | Checkpoint | All |
|---|---|---|---|---|---|---|
| Router, before | 56 | 0 | 8 | 86 | 6 | 156 |
| Router, after | 46 | 9 | 7 | 67 | 4 | 134 |
| Probe, before | 68 | 14 | 7 | 89 | 9 | 188 |
| Probe, after | 56 | 14 | 7 | 68 | 5 | 149 |
| Default mix, before | 54 | 14 | 12 | 87 | 3 | 170 |
| Default mix, after | 44 | 13 | 9 | 68 | 2 | 136 |

| User time of the compute threads, busy Zen 5 | Before | After |
|---|---|---|
| Replay of the 20M-flow trace, three runs | 330, 291, 328 | 228, 232, 224 |
| Live router, 200 s, one run | 178 | 163 |
| Live probe, 200 s, one run | 231 | 175 |

A frame is now one buffer. The router's 9 ns of extraction include the copy that the main thread used to make of a node's own frames.

Sparse traces gained nothing. One day at 77 flows/s took 17.3, 16.9, 15.8 and 16.2 s in the nodes, against 17.2, 17.3, 16.0 and 16.2 before.
Two changes for the allocator were not timed: a tile's runs are allocated at once, and a free does not spin for the heap.

## Each step

`join_cost` on the busy machine, relative to `b970687` on the same core. Each row includes those above it. The changes within a row
were not timed apart.

| Step | Router | Probe | Peer trace |
|---|---|---|---|
| One table chains equal fingerprints, and pairs are joined in scalar passes | not timed | not timed | 1.01 |
| Unshared entries are joined frame by frame, in bands | 0.97 | 0.93 | 0.97 |
| Vector block reader, encoder and pair join; one copy at extraction | 0.93 | 0.87 | 0.91 |
| Names without branches on their length; padded appends; a head is usually its first two records; interleaved prefetches | 0.92 | 0.82 | 0.77 |
| Vector validation and counters; smaller bands; whole dictionaries in checkpoints; the next bucket is prefetched | 0.85 | not timed | 0.74 |

| Instructions; mispredictions per flow | Before | After |
|---|---|---|
| Matching and hashing names, peer trace | 177; 1.7 | 100; 0.7 |
| Translating and copying entries, peer trace | 167; 0.95 | 123; 0.04 |
| `join_records`, router | 144; 0.48 | 115; 0.40 |
| Everything up to the fourth step, peer trace | 2,099; 7.3 | 1,670; 3.0 |
| The same, router | 1,754; 3.3 | 1,539; 2.8 |

## What gained nothing

| Attempt | Result |
|---|---|
| Decoding 16 shared keys before joining any, without a continuation's lookahead (`experiments/node-speed/set-bursts.patch`) | 344, 354, 348 to 344, 350, 343 with 24 taps |
| Tiles of 4,096 or 16,384 entries; twice the hash slots; chunks of 2 MB | within the noise |
| Loading a whole bucket just before it is copied | within the noise; loading the next one meanwhile gained about 2 |
| Huge pages for all memory, on a guest that returns free pages to its host | live nodes 19.1 to 21.4 s: a first touch cost 3.3 ns per byte, against 0.05 for a page that the host still backs, and 0.6 for small pages |

Labels at the holder, a name dictionary per slice and flows that stay at their holder were not built. Joining frame by frame gives the
owner the holder's cache locality without a new format.

Wrong guesses:

- *A loop costs the instructions that one counts on paper.* The compiled loops had about twice as many, in bounds checks, vector
  lengths in memory and spills. The first two steps removed almost none.
- *`min` and `select_unpredictable` compile without a branch.* In a loop, LLVM turns them back into one. `compute_min` prevents that.
- *A 16-byte load is one instruction.* With a scalar read of the same bytes, LLVM assembled it from 16-bit pieces.
- *A masked load with an empty mask is free.* On a page that was never written, it takes an assist each time. One process in five
  decoded routers' blocks at half speed on AVX-512, depending on what memory the allocator gave it.

## A backlog on more cores

`scripts/measure_backlog.py -- --preset carrier --taps 24 --rate 187500 --duration 20m`: three nodes, each pinned to its own vCPUs of the
idle Zen 3, with the log in memory. Every report was exact. One thread used to encrypt and copy all frames, a fifth of a node's work, so bulk
connections now have their own threads.

| Cores per node | Seconds | CPU-seconds |
|---|---|---|
| 2 | 27.6, 22.0, 18.7 | 144.5, 119.3, 104.1 |
| 8 | 8.2, 8.5, 7.5 | 147.4, 155.2, 134.1 |
| 8, with 7 scatter threads instead of 4 (not kept) | 8.3, 7.9, 7.3 | 154.6, 148.3, 135.9 |

That is **3.4, 2.6 and 2.5 times as fast for 2, 30 and 29% more CPU time.** The guest hides which vCPUs share a core or a cache. 24 independent
copies of `join_cost` took 154 and 147 each, and 6 copies 123 and 125. So the machine alone adds 18 to 26%.

To compare at equal load, 18 such copies ran beside the 2-core nodes. They leave no idle time, so this favours the 8-core nodes.

| 8 minutes of backlog, on disk | Seconds | CPU-seconds |
|---|---|---|
| 2 cores, 24 vCPUs busy | 10.8, 11.5, 11.0 | 57.2, 61.9, 57.9 |
| 8 cores | 2.9, 3.4, 3.0 | 46.5, 54.8, 48.1 |

That is 3.4 to 3.8 times as fast, with no further CPU time. Eight cores are busy for only 67 to 76% of the time. A step's fetch takes about
165 ms and its join 110, and the next fetch starts only when the slowest read has ended.

## Distance to the roofline, and next steps

With two taps, scatter and join are at the 150 ns that `node-speed.md` estimated as their floor. About five passes over 56 bytes in
cold memory would take 35 ns, and hand-counted loops about 750 instructions, half of today's. No loop has more than a tenth of the time.

1. With 24 taps and a 15 s export timeout, shared keys take half of the join: 97 ns, in scalar code with cache misses on every tap's
   dictionaries and cells. Continuations should go through the bursts, frame by frame.
2. A shuffled byte costs 1.5 ns outside these threads. Records of 7 to 11 bytes instead of 14 would save an estimated 10 of 56 bytes.
3. For a backlog, fetch two steps at once. The holder's cache must first stop assuming that steps arrive in order.
