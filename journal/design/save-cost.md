# The CPU time of saving, transport and timers

## Problem

In `b970687`, the threads that compute nothing took 291 ns per flow from live IPFIX: all threads of a node but scatter and join, and the
tap's sender. The goal was a third of that, with no loss of save latency. **It is missed: they take 259.** Batches of a second would
reach 183, but every longer batch makes saves slower.

## Method

`scripts/measure_live.py`, router style, 2 taps and 2 nodes at 62,500 flows/s each, `quick` builds that all received one export. Thread
times are from `/proc`, for 60 s after the first slices were ready. *Idle* is a Zen 3 guest that ran nothing else, and *busy* a Zen 5 guest at a
load average of 40 to 120. Each table is one simultaneous run, and every report was exact. Figures are ns per flow, with the wake-ups per second and
process in parentheses.

## Result

| Idle | `b970687` | **Now, 250 ms** | Batches of 500 ms | Of 1 s |
|---|---|---|---|---|
| Tap's sender | 60 (23) | 56 (17) | 44 (11) | 38 (8) |
| Receiving batches | 66 (27) | 70 (24) | 53 (12) | 47 (8) |
| Writing and syncing | 41 (41) | 36 (42) | 20 (21) | 15 (13) |
| Reading back | 31 (21) | 23 (19) | 17 (13) | 16 (11) |
| Fetches and polls | 65 (18) | 53 (20) | 51 (19) | 47 (18) |
| Raft | 28 (19) | 21 (14) | 22 (14) | 20 (14) |
| **Sum** | **291** | **259** | **207** | **183** |
| Whole job, thousand flows per CPU-second | 770 | 851 | 894 | 856 |

The later columns include all other changes since, above all the allocator of `node-memory.md`. The last figure contradicts its column: those nodes
spent 1.3 s more outside the 60 s, for an unknown reason. An earlier run, beside more processes, gave 603, 646 and, for 1 s, 696.

Per batch and node there are one `pwritev`, one `fdatasync`, about five wake-ups of the writing thread and three of the receiving one. A byte is copied
twice by the sender (rustls, kernel) and four times by the receiver (kernel, rustls twice, the body).

## Each change

| Change | Gain |
|---|---|
| Bodies are received into aligned buffers, and the log pads each large frame to match, so direct I/O needs no copy | writing: 8 and 5 idle, 7 busy |
| Periodic timers expire at multiples of 500 ms, and Raft's heartbeat is 500 ms instead of 250. The election and failure timeouts are unchanged | Raft: 18 busy; 11 and 6 idle with the next row |
| The tap checks its eligible nodes only while one is suspect, and heartbeats share a batch's wake-up. Frames are written as vectors | sender: 8 and 5 idle; not separated |
| Paced prefetch (`prefetch.md`) | a loss of about 3 in Raft, for more plans |

tokio's timer wheel wakes its thread twice for a timer above 64 ms, once at the start of its slot. Aligned timers share both.

## Longer batches

A batch costs about 1.6 ms in the tap's sender and its two nodes, whatever its size. We built a tap that took up to four intervals and record limits for a batch
while the last one was transferred in 8 ms and written in 16 ms. On the tunnels between virtual machines it mostly stayed at one.
The commit "tap: keep the default batch interval at 250 ms" removes it.

| Idle, 4 taps and 4 nodes on one disk, ms | p50 | p50 of `b970687` | p99 | p99 of `b970687` |
|---|---|---|---|---|
| 1 s, paced | 9.8, 8.5 | 6.2, 5.9 | 18.9, 18.7 | 13.7, 11.4 |
| 500 ms, paced | 7.7, 7.0, 7.0 | 6.0, 5.5, 5.5 | 13.2, 11.8, 13.7 | 9.9, 9.5, 8.9 |
| 500 ms, live IPFIX | 5.1, 3.7, 4.3 | 2.6, 2.5, 3.8 | 19.2, 11.0, 21.6 | 12.8, 14.0, 16.9 |

That is far below the target of 50 ms, but it is a loss, so the choice is left to `--batch-interval-ms`.

## What gained nothing

| Attempt | Result |
|---|---|
| Other ways to sync 520 KiB eight times a second, in µs of CPU on the busy guest | `fdatasync` 365, `RWF_DSYNC` 379, after `fallocate` 356, from huge pages 391. **4 KiB take 338.** Overwriting takes 289, but needs recycled segments (`segment-io.md`) |
| TLS writes of 256 or 128 KiB instead of 512, so that the receiver starts sooner | The transfer of 600 KB stayed at 1.4 to 1.8 ms, for 4 and 8 ns more |
| Huge pages for all memory | Idle: nodes 8% less, live and for the default mix, with 20% more memory. On the busy guest, which returns free huge pages to its host, a replay took a quarter more |
| Huge pages for the large-block heap, after 30 s (`experiments/save-cost/huge-pages.patch`) | Busy: nodes 16.1 and 16.0 s against 15.5 and 15.9, with 6% more memory. Not run on the idle guest |

Not built: plaintext between a tap and its home node would save an estimated 20, and end the promise of TLS on every connection. For all local
peers it would only flatter a benchmark on one machine.

**Wrong guess:** that hand-offs between tasks, or the metadata of a sync, make an append expensive. The profile of its fixed cost is flat: cold code, context
switches and the notifications of the virtual disk.

## Distance to the roofline, and the next step

| Part of the 259 | Now | Floor |
|---|---|---|
| Four batches a second | about 105 | 45, for eight bare syncs |
| Saved and shuffled bytes, through TLS and TCP at 1.2 to 1.5 ns each, and the disk | about 120 | about 100, without the copies in rustls |
| Raft, polls and timers | about 35 | 15 |

So a third is below the floor of this design. What remains is fewer shuffled bytes, and rustls 0.24 once it is released, if it decrypts in the caller's
buffer. In a replay of the binary trace these threads take 31%, and page faults in all threads 8%. Copies and AES-GCM have 4% each.
