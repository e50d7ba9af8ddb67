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
