# The node's CPU time per flow

## Problem

15 times tuned Flink without parsing is at most 7 CPU-seconds for the 20M-flow binary trace on an idle machine: 350 ns
per flow for all taps and nodes. The replay took about three times as long, and the nodes had two thirds of that.
**The target is missed.** This entry has the node's profile, what was tried, and what is left.

## Method

AMD EPYC guests without hardware counters, on hosts with other tenants: the same run took 330 or 570 ns per flow within
one minute. Variants of `join_cost` therefore took turns on one core (`join-design.md`), and instructions were counted
with callgrind on two links of the trace. Builds use the `quick` profile. Every variant gave the same totals.

## Profile

`splitpath replay --nodes 4` on 8 vCPUs, at "join: add to cells without overflow checks ...". Three runs took 24.4,
26.1 and 26.5 CPU-seconds, against 32.9, 30.4 and 32.9 before this work and that in `tap-speed.md`. Under `perf`:

| part | ns per flow | roofline | the roofline's basis |
|---|---|---|---|
| decode blocks, hash, sort by partition | 106 | | |
| write and validate frames | 64 | | |
| find shared keys | 33 | | |
| label and count unshared entries | 90 | | |
| join shared keys | 88 | | |
| match server names | 37 | | |
| build runs, totals, copies and allocation | 104 | | |
| **scatter and join** | **522** | 170 to 260 | a kernel that only pairs and expires (98 to 182), hashing (12), rules (60) |
| network system calls, AES-GCM, buffer copies, checksums | 256 | 100 to 150 | 128 bytes on loopback and 76 on disk |
| disk and other system calls | 57 | 15 to 27 | 76 bytes in large writes |
| page faults | 57 | 0 | they amortise in a long run |
| **nodes** | **892** | 285 to 440 | |
| taps | 468 | | `tap-speed.md` |

The roofline's parts were measured on an uncontended core. `join_cost` took 450 to 500 ns on this guest, and 310 on a
less busy host. So scatter and join are within 1.2 to 1.8 times their roofline there, and no function of theirs exceeds 7% of the
whole. **The roofline of the nodes alone is about the whole target**: this design cannot reach it by tuning.

## What each change gains alone

| change | gain per flow | kept |
|---|---|---|
| Software prefetch of all gathers and streams (`no-prefetch.patch` removes it) | 210, 336, 378 ns | yes |
| Prefetch of the memory that frames and runs are appended to | 12 to 21 ns in six runs | yes |
| Prefetch of six further streams, and of the next block segment | 0 | no |
| Other prefetch distances, filter sizes and batch sizes | 0, or a loss | no |
| Decoding specialised by shape, word-sized loads, precomputed attribute words, branch-free filter probes | 240 instructions; 24, 17, 46 ns with the next row | yes |
| Prefetch of the attributes of shared keys | within the noise | yes |
| A segment's entries decoded in passes and visited by shape | 1.5 mispredictions; about 10 ns | yes |
| Cells that are emptied before they can overflow, instead of checked additions and dirty bits | 55 instructions | yes |
| Adding to a cell at once, without a burst of prefetches (`direct-addition.patch`) | 70 instructions fewer, but 13, 22, 14 ns **slower** | no |
| Labelling in windows grouped by shape, and branch-free frame copies (`fewer-mispredictions.patch`) | 2.5 mispredictions fewer and 120 instructions more: 11 to 56 ns **slower** | no |
| A cache of name matches by digest (`name-cache.patch`) | about 60 instructions, 7 ns | no: a label would depend on a hash |
| Finding dots in names with SIMD | 1.5 ns | no |
| Joining 2, 3 or 5 large slices as one | join 10, 6, 13 ns less; page faults 6, 16, 25 ns more | no |
| `-C target-cpu=x86-64-v3` | 3, 0, 2 ns | no |
| Profile-guided optimization, trained on the generator | 7, 4, 7 ns | no |
| Transparent huge pages, whole replay | user time 0.1 to 0.8 s less, system time 0.3, 7.3, 5.9 s more | no |

`direct-addition.patch` applies to "join: spend fewer instructions per entry". `name-cache.patch` and
`fewer-mispredictions.patch` apply to "join: add to cells without overflow checks ...".

Wrong guesses:

- *Mispredictions are the cost.* When the core's other hardware thread is busy, it fills those cycles. Instructions and
  cache misses are what count, and a branch-free loop that adds instructions loses. An idle host may differ.
- *The compiler keeps a small struct in registers.* A loop over `&records[..count]` kept the whole decoded entry on the
  stack, and `array::from_fn` over a slice loaded a word byte by byte. Only the disassembly showed either.
- *28 processes slow each other down.* Restricted to 1, 2, 4 and 8 cores, the replay took 28.9, 24.8, 30.5 and 28.3 s.

## The semi-join, and three other designs

Every flow is decoded, copied twice, encrypted, sent and parsed again only to learn that it matches nothing, as most do. The
proposal was to send just each entry's fingerprint, and let the holder count what the owner reports as unshared. A prototype
measured that and its relatives, as the cost of scatter and join relative to a523f5e:

| Design | Cost | Price |
|---|---|---|
| Holders label rows in advance, and owners count unshared rows without decoding them | 0.76 | Name matches must be canonical per rule set; frames that cross a rule change are fetched again |
| Holders count speculatively, and owners adjust | 0.75 | Commits must cover chunks as well as partitions |
| Semi-join with stubs | 0.78 | The same, and one failed owner stalls all holders |
| Flows stay at their holders (a bound; its totals are wrong) | 0.61 | Holders need checkpoints and rebalancing |

So nothing that changes the protocol gains anything over rows.

## Labels at the owner, with names resolved once

What the prototype missed is that most of its gain needs no new frame. The product keeps the frame, with the names' text, so rule
changes and shedding stay the owner's business. Instead:

- each frame's names, and each origin's attributes, are matched against the rules once, in loops of their own;
- a pair of halves is labelled without building a head, also when they came in different entries;
- records that only continue a two-sided flow are counted without sorting;
- the threads of the node's pool take batches of partitions in turn, each with its own cells.

`join_cost --preset carrier --rate 50000 --duration 2m`, one thread, both builds at the same time on a busy machine, with equal totals:

| ns per flow | Join | Scatter, extract and join |
|---|---|---|
| Before | 190, 190, 192 | 322, 279, 323 |
| After | 136, 132, 135 | 256, 216, 238 |

That is 0.74 to 0.79 in all, as much as rows would gain. The three serial changes were made together, and their gains alone
were not recorded. The trace has its halves adjacent; an exporter's order has more entries per flow.

The same method on other traffic, at a load average of 35 to 40 on 32 cores, with equal totals:

| ns per flow | Join, before | Join, after | All stages, before | All stages, after |
|---|---|---|---|---|
| 3,500 rules, `--export-timeout 15s --port-reuse-share 0.25 --unique-name-share 0.1` | 279, 258, 257 | 193, 184, 180 | 402, 380, 373 | 322, 307, 299 |
| Peer trace, 8M flows in 240 s | 233, 221, 204 | 183, 201, 170 | 365, 355, 321 | 316, 328, 281 |
| Sparse: `--taps 24 --rate 77 --duration 3h`, one slice per step | 855, 969, 1,070 | 1,158, 1,160, 793 | 1,461, 1,608, 1,758 | 1,808, 1,819, 1,322 |

On the peer trace the ratio is 0.87 to 0.92, so there the prototype's rows (0.76) remain ahead. The holder's scatter and
extraction, about 120 ns, did not get faster. Sparse slices gain nothing, and may lose. The peer trace's checkpoints shrank from
21.1 to 18.9 bytes per flow.

## Next step

The closing slice is still joined only after its last watermark. Its unshared entries could be labelled while the lookahead
arrives, and only those whose key then turns up would be joined again.
