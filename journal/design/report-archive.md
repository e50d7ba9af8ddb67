# Where published versions are stored, and in what layout

## Problem
A version must never change or be lost, and any node must serve it. An hour of 24 links, 2 directions, 12 intervals and
400 applications has 230,400 cells, which encode to 3.4 MB: 2.4 GB a month, 30 GB a year. A month's statement must take
under 1 s and a year's under 10 s. At the other extreme, a sparse 30-day trace closes 720 tiny hours at once.

## Storage options
| option | consequence (calculated, not built) |
|---|---|
| Versions in the Raft state | Snapshots grow by 30 GB a year. |
| One file per version, digests in Raft | 720 sparse hours cost 1,440 syncs per node; the Raft state grows with uptime. |
| **One file per publication, digest chain, only the head in Raft** (built) | 2 syncs per node for any number of hours; constant Raft state. |

The chain also answers the old-disk and corrupt-disk cases with no extra protocol. The head's digest covers its manifest,
the manifest covers each section and the previous manifest, so no local byte is trusted and "missing", "old" and
"corrupt" are one case: download it from a peer.

Copies are pulled, not pushed. The publisher asks peers to fetch the file, so first replication, catch-up and repair
share one download path, in 4 MiB ranges.

## Layout of a version
`cargo run --release -p splitpath-report --example measure_layout`, one run on a busy 32-core VM:

| section | bytes per hour | per year |
|---|---|---|
| all cells | 3,387,589 | 29.7 GB |
| link, application | 310,065 | 2.7 GB |
| interval, link, label | 129,912 | 1.1 GB |
| interval, application | 84,272 | 738 MB |
| application | 16,480 | 144 MB |
| link, label | 12,552 | 110 MB |
| interval, link | 9,981 | 87 MB |
| interval, label | 3,552 | 31 MB |

A statement needs (interval, link) and (application): 26 kB an hour instead of 3.4 MB. The rollups add 17% to the
archive, and checking and building the whole version took 116 ms. A rollup is left out unless it halves its source and
the source has more than 256 cells, so sparse hours have none.

## Corrected while designing
- A new leader with an empty disk would have had to download the whole archive before it could number a version. It now
  needs only the manifests, and fetches bodies in the background or on first read.
- An hour without records is not stored, but it is served as version 1 with zero totals. Late records for it must
  therefore make version 2, or version 1 would change.

## Cold statements
Timed on two real nodes with `journal/experiments/time-statement.py` and its shell predecessor, on a 32-core VM at a load
average of 40 to 155. Cold means a restart and an evicted page cache. Seconds, command line and HTTP together:

| | month, cold | month, warm | year, cold | year, warm |
|---|---|---|---|---|
| one read after another (one run) | 1.13-1.49 | 0.27-0.79 | 4.0-4.3 | 1.4-2.2 |
| **eight readers, 96 hours ahead** (built; month four runs, year two) | 0.30-0.37 | 0.18-0.32 | 2.7-4.7 | 2.1-3.2 |

A cold month missed its 1 s: it is 2,232 reads of about 10 kB, far apart, each of which waited for the disk. Reading ahead
into the page cache leaves the aggregation and its repair of damaged files unchanged. The two rows ran at different loads,
so only the distance between cold and warm compares: it fell from 0.9 s to 0.1 s for a month. The price is that each
section is read and hashed twice, which may be part of the slower warm year.

The statement of one group reads (link, application), which is 12 times larger: 0.44-0.72 s cold for a month. The year had
100 of the 400 applications on each link and hour, to fit the disk, and took 2.9-3.7 s cold for a group. With all 400, the
month's figure predicts 5 to 8 s. The statement of all links reads the same cells either way.
