# Allocator settings and page faults

## Problem

A node allocates and frees the input of every slice. Page faults on fresh memory were a quarter of all CPU time. On the
virtual machines used here a fault costs about 3 µs, and more for memory that the host has taken back.

## Transparent huge pages

They were meant to be off, but the binary named the allocator without the workspace's features. The profile showed it:
zeroing huge pages was 8% of the CPU with 24 nodes and 42% with 240. Each thread and size class touches a little of its
own 2 MiB pages. CPU-seconds of all processes, alternately, on a loaded machine:

| run | huge pages | **small pages** |
|---|---|---|
| 40 nodes and taps, 15M flows | 33.9, 30.5 | 28.3, 22.8 |
| 4 nodes and taps, 30M flows | 27.2, 25.0 | 21.3, 23.0 |
| replay of 20M flows: user + system | 15.3 + 11.7, 16.2 + 10.9 | 16.1 + 5.8, 17.2 + 5.9 |

Huge pages do save 5% of the user time. This kernel reports free huge pages to its host, which makes each first touch
expensive, so the result may differ on physical machines. `MIMALLOC_ALLOW_THP=1` turns them on.

## How long freed memory is kept

Two nodes at 62,500 flows/s each, for 12 minutes of event time:

| purge delay | node CPU (s) | peak memory (MiB) |
|---|---|---|
| 10 ms | 58.6 | 1,017 |
| 250 ms | 53.5 | 1,013 |
| **15 s, which the allocator multiplies by 4** | 49.4 | 1,072 |

The next slice then reuses the memory of the last one. That saves 16% of the CPU for 5% more memory. Never purging, and
never purging large blocks at once, changed nothing in a replay.

## Both again, and the exit

10M flows of the carrier preset on four nodes, user + system seconds of all processes, alternately:

| setting | runs |
|---|---|
| **default** | 10.8 + 2.6, 10.5 + 2.6, 9.3 + 2.4 |
| huge pages | 8.8 + 3.7, 9.7 + 3.2, 9.3 + 3.2 |
| no purging | 9.9 + 2.5, 10.5 + 2.6, 8.9 + 2.3 |

Neither is outside the noise, and huge pages add 10 to 15% of memory. The allocator's purge at exit shows as 3 to 8% of a short
run's profile, but without it the kernel frees the same pages, and system time falls by under 0.1 s.

## Who owns the resident bytes

`MIMALLOC_PROFILE=FILE.heap` with `MIMALLOC_PROFILE_TIME_INTERVAL=1` samples the live heap. This is `b970687` at 31,250 flows/s per node
with hot keys, after 15 minutes. The two nodes peaked at 690 and 747 MiB.

| owner | MiB at the largest sample |
|---|---|
| live flows | 183 |
| frames of two slices, with their indexes and names | 174 |
| the holder's blocks and sort buffers | 51 |
| the rest of the live heap | 16 |
| a checkpoint's snapshot and parts, at other times | up to 39 |
| the program's file | 36 |
| **the allocator** | **about 250** |

With little traffic, the resident size followed the number of threads that had existed: 270 MiB for 26, 320 for 40, and 390 to 430 for 60,
around a live heap of 80 to 120 MiB. mimalloc gives each thread a page of 512 KiB for each of twelve size classes from 10 to 80 KiB, and rounds
larger blocks to 64 KiB. Both count as resident once that memory has been used before.

| option, one run each with late records at 4,000 flows/s per node | largest node, MiB | node CPU, s |
|---|---|---|
| mimalloc | 349 | 23.9 |
| purge after 100 ms | 309 | 25.1 |
| purge at once | 186 | 36.0 |
| retain no full pages, and collect more often | 412 | 22.5 |
| on a later build: mimalloc, and then **blocks over 10 KiB from one glibc heap** | 351, and 239 | 20.9, and 21.9 |

That heap alone took 601 to 495 MiB at 30,000 flows/s per node, and 572 to 472 in a replay. Its CPU time was -10 to +5% in five pairs of runs.
Searching its free lists was 1.3 to 4% of the CPU, and rounding to 4 KiB took the 1.3% to 0.55%. Its first version made threads wait for
glibc's lock, which a preempted correction could have held against Raft. A thread now uses mimalloc while the heap is busy.

Two nodes at 62,500 flows/s each peaked at 1,039 MiB on `b970687`, and at 801 MiB on `1004b9e`, after 13 minutes at four times real time. The
latter also has a new join, and uploads frames and short-lived flows first, so that a checkpoint's snapshot does not keep them. Its large blocks
peaked at 543 MiB in a resident heap of 624, and the end of the input raised the node to 883 MiB. A restore was not profiled. What is left to cut is
the data: 8 bytes of index for each live flow, and two slices of frames.

## Wrong guess

Compute pools were limited to two threads because each further thread seemed to keep 50 MiB in its heap. That did not
reproduce: eight threads gave 1,084 MiB and 49.8 s in the run above. The limit stays because one owner has work for only
two threads.
