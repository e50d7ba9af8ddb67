# Object storage

## The problem

Bills are monthly and are disputed weeks later, but the log was kept for 3 days. 45 days on the nodes take about 23 TB on each of 24. A daily
backup file can lose 24 reports, and has no records. And one publication without a copy made all reports unreadable (N484).

## One floor, and the store as one more place

| option | outcome |
|---|---|
| A second tier with its own floor and a chain of hourly manifests that list objects, late batches and patches (the first plan) | Corrections, withdrawals, patches and loss planning all iterate `Track::checkpoints`. Each would need a second, asynchronous path, and the state machine cannot read a manifest |
| **One list of checkpoints and one floor, which is 45 days old. The state says what is uploaded and evicted** | The join, corrections and withdrawals have no change. Five `Storage` functions and `get_blob` choose the place. An evicted checkpoint keeps about 150 bytes in Raft, since its position moves into its manifest |

With one floor, deleting log that was never uploaded would end all retention before it. [Gaps](log-gaps.md) avoid that.

**Recent time must not touch the store.** Withdrawals and the comparison of files ask for all batches from the floor on, and name a time range. With an
outage, a file for the current hour would have waited for a listing. An evicted batch has nothing from the local floor on, by the definition of a position,
so such a read skips it without a request. Only batches that are *adopted* after the loss of both nodes break that rule, and the state lists them apart.

## Objects of the log

| option | objects in 45 days | outcome |
|---|---|---|
| Segments | | They mix streams, and each batch is in two |
| One per stream and 5 minutes, 600 MB, multipart | 311,000 | A crash leaves parts that no listing shows, and that hold addresses until a lifecycle rule removes them. With parts of 8 MiB it takes four times the requests |
| **About 26 MiB, one `PUT`** | 6.8 million | Atomic, and 64 MiB of memory. The hourly listing takes 6,800 requests |

The name has the batches and up to four time ranges, so a listing is the catalog, and Raft has three sequence sets per stream. A single range was the first idea. But a
correction asks for all later batches, since any of them can have a late block, and one exporter with a wrong clock would make every object match every hour.

## What is assumed of S3

| assumption | checked against | consequence |
|---|---|---|
| `If-None-Match: *` exists | Amazon's guide has it. MinIO answered 304 in 2023, and Ozone has it from 2.2 | Not used. A random generation id in the control state keeps writers apart, and a name has one content. Overwriting also repairs a damaged object |
| A listing shows every finished `PUT` | Not confirmed: the sources that I found disagree, and StorageGRID's default promises less | A reader that misses an object raises an alarm and repeats. No deletion follows from an absence |
| Listings are sorted | The crate does not promise it, and its directory backend is not | Sorted after the listing. The fake shuffles |
| Multipart limits | | Not used. No object exceeds 64 MiB, except a publication |
| A missing bucket differs from a missing object | SeaweedFS 4.18: both are `NotFound` in the crate | Only a listing decides. The first message was "cannot list /: it does not exist" |
| Credentials | `AmazonS3Builder::build` falls back to the instance metadata service | Static credentials are required before it is called |
| The payload is checked | The crate signs its SHA-256 by default | Read back by default instead, since a directory checks nothing |

The first version had the secret in `node.toml`. The install steps make that file readable for the taps' user, so it is in a file of its own.

`object_store` with `aws` brings `aws-lc-rs`. With `aws-base`, `ring` and reqwest's `rustls-no-provider`, the build has 48 more crates, and with `idna_adapter` 1.0
it has 28. The Unicode tables had also changed the features of `syn`, which rebuilds every derive macro.

`LocalFileSystem::put` creates all missing parents, the store's own directory too. After an unmount between the opening and the write, later objects went to the
mount point, and the next mount hid them. So a directory has its own write, which creates one level at a time.

## Backups

The leader writes the whole Raft file every 15 s if the state has changed, and at once after a publication. Telling operators' commands from others would save
about 20 GB of uploads a day beside 4,400, and every new command would have to declare its kind.

A restore needs no code of its own for the log. Repair finds that no node has the uploaded batches and manifests, and evicts them. What is left is
ordinary lost data, with the existing marks. Three rules keep the 45 days correctable: a publication triggers an upload, and its backup waits 10 s for it; a checkpoint is
uploaded only after its batches; and a release prefers an older, complete checkpoint to a newer one without its flows.

## Measurements

22 million flows of `bench tap` (580 MB of log), 3 nodes, and SeaweedFS 4.18, all on three cores of a busy machine. Simultaneous runs with and without the
store differed by 20% in the taps' CPU time alone. So the server was paused during the load, and the nodes' CPU time after it resumed, less their idle time, is the upload's.

| run | nodes | taps, with the generator | upload | of both | of the nodes |
|---|---|---|---|---|---|
| 1 | 7.07 s | 5.45 s | 0.76 s | 6.1% | 10.7% |
| 2 | 7.38 s | 6.24 s | 0.71 s | 5.2% | 9.6% |
| 3 | 6.79 s | 4.80 s | 0.82 s | 7.1% | 12.1% |
| 1, HTTPS | 9.89 s | 6.71 s | 1.67 s | 10.1% | 16.9% |
| 2, HTTPS | 9.63 s | 7.11 s | 1.34 s | 8.0% | 13.9% |
| 3, HTTPS | 8.27 s | 5.06 s | 1.19 s | 8.9% | 14.4% |
| without `verify_uploads` | 7.25 s | 5.23 s | 0.93 s | 7.5% | 12.8% |

The SHA-256 of a request costs more than reading the object back, so an upload has only one of the two. The first version had both, and objects of just over 32 MiB, which
the allocator maps anew each time. It added 16% in one pair of simultaneous runs. The two changes were not timed apart.
The generator is about 40% of the taps' time. The cost is per byte of log, so its share rises when the join gets faster, and falls when blocks get smaller.

The simulator found that one lost response stopped all uploads for the timeout of 5 minutes. That timeout now starts at 20 s, and doubles. The fault tests found that two nodes uploaded
the same empty part of a checkpoint at once, and that each took the other's copy for damage.

## What is left

1. **A withdrawal or reclassification that waits for the store** keeps a gap from covering its time, so a full disk then delays saving.
2. **Evicted objects are verified only when they are read.** The hourly listing finds missing ones. A slow scrub would find damage while a versioned bucket can still undo it.
3. **One missing object blocks all corrections of its stream's evicted time** until it is released, because its name had its times.
4. **The sweep lists everything each hour,** and holds the names of all blobs, about 130 MB at full load (estimated). Expiry alone needs only each stream's first page.
5. **A restore marks the whole unpublished hour,** and asks for `links confirm-restore`, since late records of the last minutes may be lost.
6. A withdrawn record stays in its object until that expires. The key cannot be changed. There is no metric for the age of the backup.
7. A crash during a write to a directory leaves an encrypted `upload*#1` file, which no listing shows.
