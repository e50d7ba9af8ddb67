# A trial of object storage and of moves

A model that had built neither followed the manual, with commit de49bce6, three local nodes and SeaweedFS 4.18 over HTTP on loopback. The
machine was overloaded throughout, with a load average of 160 to 340 on 32 cores. The cases of `faults/object_store` also passed with SeaweedFS, but for one that needs a directory.

## Setup

A wrong secret, a wrong bucket and a missing directory each gave an alarm with the cause on every node within 6 s, and the nodes started. `cluster up` does not print those alarms.

## All nodes destroyed

Default intervals, 2,000 flows/s of `bench tap` in real time, once with SeaweedFS and once with a directory. After 10 minutes a bill was issued and two links were
swapped. About a minute later all nodes were killed and their disks deleted.

| | result, in both runs |
|---|---|
| versions, the swap and the bill | all restored, with the same digests, and `versions verify` passed |
| records | the last 60 to 65 s were lost, since the swap's version had started an upload. The whole intervals before them had the bytes of a cluster that lost nothing |
| marks | all restored intervals were partial, with notes, after one `release-lost-data` |

## Corrections after eviction

Eight hours of `generate --preset carrier --taps 3 --rate 20 --seed 9917`, 35 days old, with a checkpoint in each hour. The log was 4.0 MB per hour. A proxy counted the store's responses.

| correction of one hour | log read | in hours of log |
|---|---|---|
| a late file, with its comparison | 13.2 MB | 3.3 |
| withdrawal | 13.9 MB | 3.5 |
| reclassification | 12.6 MB | 3.2 |
| swap of two links | 21.9 MB | 5.5 |

**That misses the target of three hours.** A correction starts at the checkpoint an hour before its range, and this traffic has flows that last into the following hours.
The fault case with short flows meets it. Why a swap reads two hours more was not examined.

Afterwards all 9,359 rows by interval, link, direction and label equalled those of a cluster that was always right, in bytes, packets and flows. So they did after a swap by HTTP, during
which the leader was killed and the store paused for 35 s, and after both files were sent again. A first comparison differed in 195 rows, because the trial had
divided its files by the records' starts, while a move takes a record's bytes by interval. The manual now says so.

With the store slowed to 32 kB/s per connection, an hour took 1.2 to 1.5 s from its files to its report, as before, and the uploads then caught up. A deleted object
of the log gave an alarm, and a reclassification waited and changed no row. `release-lost-data --objects` ended that.

## CPU time of the upload

Two clusters side by side on four cores, one with the store and `upload_interval = "30s"`. Each got 12 million flows of `bench tap --input ipfix --exporter-style router
--preset carrier --hot-key-share 0.1`, at a nominal 100,000 per second. The nodes' time runs until the backlog was empty. The reports were exact.

| seed | nodes with; without the store | taps with; without | nodes' increase, of nodes and taps | of the nodes |
|---|---|---|---|---|
| 51101 | 12.08; 10.51 s | 13.85; 13.80 s | 6.5% | 15% |
| 51102 | 11.10; 10.01 s | 12.71; 13.43 s | 4.7% | 11% |
| 51103 | 9.41; 8.43 s | 12.03; 11.88 s | 4.8% | 12% |

The senders fell behind, and a flow cost almost twice as much as on an idle machine. If the upload's 80 to 130 ns per flow did not fall there, it would add 7% to 12%. HTTPS was not repeated.

## Found

- [A repeated HTTP request undid a swap](../bugs/corrections/repeated-http-swap.md). Fixed.
- `status` said "no log uploaded yet" while six hours were only in the store, because the next checkpoint had read a batch that was not uploaded. Fixed.
- `release-lost-data --objects` says that no report changes. No row does, but the hours that a waiting reclassification can no longer reach get a version with a note.
- Two SeaweedFS servers with the same ports share sockets in `/tmp`, also across network namespaces. In one such run objects went missing, which the nodes reported and uploaded again.
