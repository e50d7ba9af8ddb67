# The nodes' CPU time on the live path

## Problem

The nodes of 0.2.0 took 940 ns per flow from live IPFIX. The goal was 450, and the design's roofline is about 340.
**The goal is missed:** they now take about 0.7 of 0.2.0's time. File replay and sparse traces have gained less.

## Method

A Zen 5 guest with 32 vCPUs and no hardware counters, at a load average of 20 to 160. Only simultaneous runs are comparable.

- *Live:* `scripts/measure_live.py`, carrier preset, 2 taps and 2 nodes at 62,500 flows/s each, seconds 125 to 215 (150 to 240 in
  the first profile), `quick` builds under `perf record -e cpu-clock`. Every report equalled the ground truth.
- *Stages:* `join_cost --export-order`, with the builds taking turns on one core. Equal code differed by up to 10%. All totals were equal.
- Instructions and mispredictions are from callgrind.

All figures are ns per flow.

## Result

| Live, router style, one simultaneous run | 0.2.0 (release build) | Now |
|---|---|---|
| User | 672 | 487 |
| System | 322 | 214 |
| Page faults per 1,000 flows | 20.4 | 11.6 |

This includes the changes to threads and polling in the other entries. The same run by thread:

| Thread | Now | Roofline |
|---|---|---|
| Scatter and join | 271 | 150, estimated from instructions |
| Their page faults and wake-ups | 34 | 47 for all threads, while the live flows grow |
| Receiving batches, and sending and receiving frames, with TLS and polls | 188 | 106 |
| Writing the log, and reading it back | 107 | 72 |
| Raft | 49 | 0; it does not grow with the rate |

On an idle Zen 3, scatter and join take 160 to 210. They execute about 1,800 instructions with 3 to 4 mispredictions, and no loop
has more than an eighth of them.

## Each change alone

The first nine were measured in a prototype on 7 vCPUs, each against the build before it.

| Change | Gain |
|---|---|
| Heads of hot keys are measured from retained records, and only at the taps that have them | 69 to 171 before, 10 to 20 after; nothing once the tunnels are open |
| Counting sort of shared keys, by pattern | 15, 23, 5 |
| Classification with one branch | 8, 6 |
| A reused row group reader | 0; sparse 41, 37, 46 |
| No doubling of large frames | about 2 |
| One encoding loop per shape | 10, 5 |
| Each item is located once | 15, 5 |
| Frames in runs of one layout | 9, 7 |
| Freed memory is released every 10 minutes | 13, 25, 18 |
| **Prefixes in a radix tree, within the fast path.** Routers export no names, so all their rules are prefixes. The binary search was 82 in the live profile | router 54; 0 otherwise |
| **Equal names are recognised by digest.** A probe gives both halves one start and one name, and ordering them compared the text: 96 in the live profile | probe 25 |
| **Contiguous sorted buckets.** A frame with small dictionaries is a list of slices; any other is one sequential copy | on the idle Zen 3: router 30, 26, 21; probe 11, 13, 20; default mix 5, 9, 6. Scatter lost 0 to 17 |
| Counters and times are decoded with SIMD | scatter: router 4, 5; probe 12; default mix 0 |
| Tile columns are listed in one pass, and cells are emptied by row | sparse: 100 of 1,440 in the join; 2,704 to 2,524 in the nodes, with the buckets |
| Serial work runs on the lowest idle thread of at most four, and so does a join that nothing waits for | live probe 767 to 722, of which 20 in the pool's system time; default mix 52, 94, -12 |

`join_cost` from after the first nine changes to now: router 293 to 193, probe 334 to 271, default mix 187 to 188.

## What gained nothing

Patches are in `experiments/node-speed/`. The first four apply to the middle of the prototype's series.

| Attempt | Result |
|---|---|
| Branch-free decoding of shared keys (`batched-decoding`) | 4 and 2 slower |
| A fast path for flows that start with a pair (`pair-start`) | 2 |
| `MADV_POPULATE_WRITE` (`populate-pages`) | faults 10 less, system calls 14 more |
| Spreading the first prefetch (`spread-prefetch`) | 8% fewer faults, no CPU gain |
| Staggered reads, with a one-thread join in the 32-thread pool (`staggered-reads`) | 682 to 689, and no less memory |
| AVX2 and AVX-512 builds of the join's loops (`dispatch-in-join`) | 222 to 221; 176 to 181 |
| Tiles of 2,048 entries instead of 8,192 | 3, within the noise |
| Transparent huge pages | default mix 617 to 731 |
| An allocator that never abandons pages | 788 to 869 |
| Bit masks instead of item lists, entries and sets ordered by shape, and labels in a loop of their own | mispredictions 3.5 to 2.7, but the idle machine's join went from 100, 100, 87 to 90, 93, 92 (router) and from 101, 91, 87 to 106, 104, 92 (probe). It stays, because it replaced three functions for unusual keys with one |

The last row is pre-labelling at the owner, where a change of the rules needs no second fetch. Labels from the holder would save
only the names' repeated matching, which is nothing for routers. That frame format was therefore not built, nor was a name
dictionary per slice: all work on names is about 30 for a probe.

Wrong guesses:

- *Fewer mispredictions and shorter dependency chains make the join faster.* Each further pass costs as many instructions as it saves
  cycles, as `join-speed.md` had found for a busy core. It holds on an idle one too.
- *A burst on all cores is what makes live nodes slower than `join_cost`.* Spreading the work changed nothing. Yet nodes that were
  restricted to two cores took 658 instead of 788, with 8 instead of 14 faults per 1,000 flows and a quarter less memory. The serial
  pool recovered a third of that time, and neither the faults nor the memory. Their cause is not known.
- *One preset is enough.* The two largest gains were invisible until the benchmark had router and probe styles.

## Other designs of the rendezvous

A prototype measured these on 0.1.0 with the peer trace and four owners. 67% of its entries meet nothing within the timeouts.

| | 0.1.0 | Pre-labelled rows | Speculate and adjust | Semi-join with stubs | Flows stay at holders (a bound) |
|---|---|---|---|---|---|
| Scatter and join, relative | 1 | 0.76 | 0.75 | 0.78 | 0.61 |
| Shuffled bytes per flow | 69 | 64 | 64 | 42 | 23 |

| Design | Gain over rows | Why it was rejected |
|---|---|---|
| Holders count speculatively, and owners adjust | none | Commits must cover chunks as well as partitions, and both sides must agree on shedding |
| Semi-join: send fingerprints, and count unshared entries at the holder | about 15 | The same, with two or three times the fetches. One failed owner stalls all holders |
| Hashed keys in stubs (estimated) | 4 | Joins no longer compare whole keys |
| Flows stay at their holders | at most 90 | Holders need checkpoints and rebalancing. Recalling flows from the log decodes every segment again |
| Taps order records by partition (estimated) | none | Blocks lose their name dictionary and time order: 15 more saved bytes |
| The second copy is the shuffle (estimated) | 20 | One synced write per node and batch, and saving waits for owners |

## Sparse traces

One day at 77 flows/s takes 2,335 in the nodes and 880 in the taps, against 640 and 285 for the default mix: **3.5 times, and the
target is 2.** The taps alone use almost half of that allowance. In the nodes, about 300 go to encoding totals and as many to building
versions, because a cell has few flows. The rest is spread over frames of about 25 entries.

## Next step

Half of a node's time is outside scatter and join, and it follows bytes and wake-ups. The semi-join is the only design that cuts
the shuffled bytes, which matters more between machines than on loopback. For sparse traces, blocks and frames must span an interval.

[vector-join.md](vector-join.md) continues this entry.
