# The join's cost after the 25-byte flows, and a node's memory

## Problem

The join took 73 ns per flow for a router and 150 for the plain preset. The [new flows](live-flow-format.md) added up to 10% to the
latter. In the plain preset, keys with several entries took 60% of the join, at about 120 ns for each of their flows.

## Method

`experiments/lockstep-join/` gives each slice to every variant in turn, on one thread, and compares their totals. The guest's load average was
50 to 150, so only figures of one run compare: the same join took 108 or 258 ns. All builds are `quick`. Figures are ns per flow in
`Joiner::process_input`, for 50,000 flows/s of live IPFIX over 4 minutes.

## Each change

Two runs each, at a quiet time. The rows of one table are from the same runs.

| cumulative | router | plain | plain, 24 taps |
|---|---|---|---|
| flows of 35 to 67 bytes | 58.7, 58.3 | 108.3, 108.0 | 136.4, 142.2 |
| flows of 25 bytes | 58.4, 55.4 | 118.7, 117.6 | 149.8, 155.9 |
| sets in bursts of 16, with one call of the cipher; a continued flow skips its lookahead | 58.8, 61.5 | 107.1, 107.8 | 139.9, 142.2 |
| the grouping loop prefetches each entry | 57.7, 65.7 | 104.7, 105.3 | 145.4, 140.2 |
| bands of 8,192 entries instead of 65,536 | 53.7, 55.2 | 100.3, 100.4 | 137.2, 140.2 |

| later, each alone | gain |
|---|---|
| An id is an integer, and a flow is never moved. Both copies had waited for their own stores | within the noise in total |
| No stream prefetch for unshared entries | none, so it is deleted |
| At most 16 tiles in a band, so that builders are reused | sparse traffic: 431, 414, 412 to 379, 379, 372 |
| A run is compacted once an eighth is removed, instead of a third | router: 176 to 168 MiB at equal time |

| all changes, three runs | before the 25-byte flows | now | peak MiB of flows and one slice |
|---|---|---|---|
| router | 116, 114, 73 | 127, 122, 68 | 230 to 168 |
| plain | 259, 246, 173 | 257, 236, 154 | 258 to 218 |
| probe | 88, 81, 75 | 90, 77, 75 | 242 to 184 |
| plain, 24 taps | 318, 304, 263 | 362, 298, 241 | 267 to 227 |
| 2,000 flows/s | 183, 176, 185 | 163, 159, 164 | 17 to 14 |
| sparse | 416, 405, 404 | 379, 379, 372 | |
| port reuse | 55, 55, 53 | 55, 55, 54 | 75 to 71 |
| one-way flows | 23, 24, 25 | **24, 26, 27** | 69 to 63 |
| split flows | 52, 53, 50 | **53, 57, 52** | 161 to 131 |
| hot keys | 45, 50, 45 | **49, 53, 49** | 143 to 113 |
| unique names | 54, 57, 68 | **58, 60, 83** | 160 to 130 |

**So the join is 5 to 10% cheaper on a quiet core for live traffic, no cheaper on a busy one, and 1 to 4 ns dearer for the simple mixes.** Those
store many flows and share few keys, so they pay for the cipher and for compaction. Their smaller memory saves about 3 ns of page faults in a run of minutes (est.).

A router's checkpoint of 3M flows went from 190 to 162 MB, of which 86 are the lookahead's frames. Loading it took 78 to 107 ms instead of 143,
and filtering it 21 instead of 34. Writing it took 54 to 100 instead of 59.

## What gained nothing

| attempt | result |
|---|---|
| Tiles of 4,096 entries | within the noise |
| No prefetch of a shared entry, once the grouping loop has loaded it | router 59 and 60, against 51 |
| `MADV_POPULATE_WRITE` of 64 KiB or 1 MiB | 0.5 to 2.3 ns per byte, against 0.7 to 1.8 for faults. The host's fault is the cost. Huge pages took 2.8 to 3.4 |

*Wrong guess: shared keys wait for memory.* They did on a busy host, but callgrind counts 1,230 instructions per flow for plain and 650 for a router,
of which no function has a fifth. A quiet core runs them in the measured time. The prototype's 55 ns of owner needs about half the instructions,
which means vector code for continuations, and labels in bursts for all new flows.

## A node's memory

Two nodes and two router taps at 62,500 flows/s each, for 13 minutes in real time, with the 25-byte flows. One run, with an exact report.

| MiB in a node | |
|---|---|
| live flows | 185 |
| frames of two slices. One that starts an interval has 165 instead of 117, for the cut records | 282 |
| the holder's chunks, and free space in the heap | about 80 |
| small blocks, without fingerprints | about 40 |
| the program's file | 43 |
| **resident, before the hour's close** | **643 to 662** |
| peak at the close, at a load average of 640 | 794 to 885 |

A tap had 110 to 130 MiB, and 195 in its first 85 s. **The sum is 0.75 GiB, and 1.05 at that close, against a target of 0.6.** The rise comes in the
seconds in which the closing slice is prefetched without pacing, so that a holder hashes and keeps all of its chunks at once. It was not profiled. Frames are now the largest part. An owner that kept them packed, and unpacked a tile at a time, would save about 150 MiB (est.).

## jemalloc

`allocator.rs` against Debian's jemalloc 5.3 with `narenas:1,dirty_decay_ms:60000,thp:never`, preloaded under the system allocator. Both ran at the same
time, once: two nodes and taps at 31,250 flows/s each, for 7 minutes across a close.

| | peak MiB of a node; a tap | CPU-seconds of the nodes; the taps |
|---|---|---|
| **`allocator.rs`** | 509; 120 | 22.0; 39.7 |
| jemalloc | 433; 107 | 24.7; 40.4 |

jemalloc saves 15% of the memory for 12% more CPU in the nodes. CPU is the main number, so the allocator stays. A longer decay was not tried.
