# Summing totals

## Problem

Every owner sees flows of every tap, so a commit has a cell for each tap, direction and class, and N commits grow with N².
With 240 taps and 3,500 rules we estimate 700,000 cells and 5 MB per commit, and up to 20M cells in an hour. Three costs followed:

- A cell took 64 bytes in a hash table, and went through several tables on its way into a version.
- Groups of √N commits were summed on other nodes, but the leader still received √N complete sums, about 200 MB.
- The leader read, decoded, encoded and stored the whole open hour at every commit, also at the one that a report waits for.

## Changes

**Cells stay encoded.** A *run*, the cells of one interval, tap and direction, is a byte string of addends. Merging appends.
Summing scatters one run into an array indexed by class, and a bitmap returns it in order, without hashing or sorting. The same
function builds the rollups. Varints of up to 8 bytes take no branch per byte; a test compares them with postcard's. No byte
of totals or reports changed.

**Shards of taps.** More than eight commits, with at least 2 MiB, are divided into up to √N shards. Each commit's holder
extracts the shards, N nodes each sum one shard of one group, √N nodes sum the groups, and the leader concatenates. That is
N√N requests, and at 240 nodes the leader receives an estimated 14 MB.

**Ended intervals are stored once.** Stored sums are a list of addends. Intervals that have ended become an addend of their
own once they reach 1 MiB, and later sums refer to its blobs. A late join that changes them is a cell in the last addend. The
leader keeps only that one in memory, and reads the whole hour only to publish it. A correction also rewrites only the last addend.

## Measurements

`quick` profile, on a shared machine with a load average of 50 to 85. All runs were exact.

| run | figure | `17b7bdf` | `3dedb73` | due to |
|---|---|---|---|---|
| 12 hours at 77 flows/s, 24 taps, 4 nodes, alternately | node CPU (s) | 9.6, 9.9, 10.1 | 7.0, 7.8, 7.0 | mainly encoded cells |
| | largest node (MiB) | 360, 481, 439 | 190, 203, 223 | |
| 12M flows, carrier preset, 48 nodes and taps, one run each | publication (ms) | 403 | 145 | encoded cells |
| | largest node (MiB) | 263 | 195 | |
| | node CPU (s) | 24.8 | 25.1 | shards add a level, and its copies |

Summing the commits took 55 ms with 8 nodes, 200 ms with 48 and 410 ms with 64, all on those shared cores. The shards and
the ended intervals were not timed alone: they matter at sizes that one machine cannot run.

## Rejected, on paper

| design | why not |
|---|---|
| One shard per node, in one level | N² requests, each with a class table of 100 KB for 20 KB of cells |
| One blob per interval, reused while its digest is equal | A late join changes any interval of its hour, and the leader would still encode all of them |

## What remains

- A version is built and copied in one piece after the close. For a full hour of 240 taps that is an estimated 200 MB, and
  seconds. Next: build and copy the sections of ended intervals before the close.
