# Fetching a slice while it fills

## Problem

At 1.5M flows/s on 24 virtual machines of 2 cores, an hour was published 4.2 s after its last watermark (target 2 s), and
the save latency had a p99 of 89 ms (target 50 ms). Both had one cause. Nothing of a slice moved until its last
watermark. Then every holder hashed 30 s of input, and every owner fetched 90 MB at once. The slow batches recurred
with the period of a slice.

## Options

| option | result |
|---|---|
| Shorter slices | Not built. It divides the burst, but the join costs more per flow (`join-design.md`). |
| Owners fetch saved batches on their own initiative | Not built. Owners would choose different batch ranges, so a holder would hash them once per owner. |
| Two joiners per owner, to use both cores at the close | Not built. Each would validate the frames and resolve their names again. It is the next step, since the join is now most of the delay. |
| **The plan announces reads early** | Chosen. |

The coordinator writes a *prefetch* to the track: the reads of the first slice that is not ready, one more whenever a
stream has another chunk (8 MiB). The step later repeats those reads and adds the rest. An owner uses a prefetched
result only if the step has the same stream, batches and time range, so a stale prefetch costs traffic and never
changes a result. A holder answers in pages of about a chunk anyway, so the number of requests hardly grows.

## Measurements

Same machines and load, in real time. Their processors differ by up to a factor of two, and their network is a tunnel
that uses their cores. Each row is one run: the first of 20 minutes with a node killed and one added, the others of
128 s without faults. The delays of the last two rows count from the hour's nominal close, 0.3 s before its watermark
is saved and planned.

| version | save p50, p99, worst (ms) | fetch after the watermark (s) | report of a live hour (s) | report at the end of the trace (s) |
|---|---|---|---|---|
| before | 12, 89, 356 | | 4.2 | 3.1 (an earlier run) |
| prefetch and pacing | 12, 31, 156 | 0.8 | 2.6 | 1.7 |
| and smaller reads in the closing slice | 11, 28, 164 | 0.07 | 1.6 | 1.5 |

Prefetch without pacing was not measured in real time. In a backlog it gained nothing (`backlog.md`).

**Pacing.** A prefetch alone would replace one burst per slice with a smaller one every 2 s. So each owner delays each
read by up to 1.6 s, at an offset that rotates with its first partition and the tap. The period is a sixteenth of the
time between the last two steps, so it shrinks in a backlog. A step that closes an hour ends all delays. Between the
parts of a checkpoint an owner pauses for twice the last transfer, unless a second checkpoint is waiting. The short runs
have no checkpoint, so the gain of that pause is not measured.

**The closing slice.** With reads of a whole chunk and node reports up to 2 s old, about a fifth of the slice remained
for the watermark. In the slice that closes an hour, a read needs only 32 KiB per owner, and the coordinator refreshes the
reports first.

Of the remaining 1.6 s, 0.3 s pass before the step is planned, 0.4 to 1.0 s are the join of one slice on one core (the
slowest machine counts), and 0.2 s are the commits, the sum and the publication.

## Keeping scattered slices against rescanning

After an owner dies, the others repeat the steps since the checkpoint for its partitions. Holders can read and hash
those steps again, or keep the hashed chunks in memory (`experiments/keep-scattered-slices.patch`).

Four nodes on one loaded machine, 62,500 flows/s each, in real time for 125 s. One is killed a second before the last
watermark. Both variants ran at the same time, twice. All reports were exact.

| holders | report delay (s) | CPU of the three survivors (s) | peak node memory (MiB) |
|---|---|---|---|
| **rescan** | 8.9, 7.1 | 19.4, 19.1 | 509, 496 |
| keep | 6.3, 5.5 | 17.3, 17.8 | 1,111, 1,213 |

Keeping saves about 2 s of a delay that includes 4.5 s of failure detection. It costs 650 MiB for two minutes of input,
so over 3 GiB for the ten minutes between checkpoints, on a node that may use 1.5 GiB. Holders rescan, and a checkpoint
before the close keeps the rescan short (`failover.md`).

## A slice that is already saved

The pacing above assumes that a slice is fetched while it fills. A live tap's watermark is a minute or more behind its input, so the
next slice is on disk when a step is planned, and the prefetch announced all of it at once.

The taps' step timings showed this. On 12 machines of one core, whose tunnels carry about 65 MB/s each, the save latency had a p99 of
60 ms. The slowest 1% took 75 ms: 51 in transfer, 10 in the tap's queue, 7 in the node's and 7 on the disk. **96% of the slowest 2% fell
into the first 10 s after a step.** Before the first slice was ready, the p99 was 25 to 32 ms. A bare TCP handshake had a p99 of 27 ms.

| option | result |
|---|---|
| A send buffer of 128 KiB on bulk connections between hosts, if the round trip is at most 3 ms | Built, and part of the run above. Five nodes of 4 cores had a p99 of 39 ms in 4 minutes, against 70 in 15 minutes before. Not isolated. Eleven such connections still queue 44 ms |
| Owners pause between the pages of a read | Not built. A holder's cache would keep each chunk, and the next one, for all those pauses |
| **The coordinator announces the slice chunk by chunk, over 60% of the time between steps** | Built. It knows the chunks from the index that it reads every 2 s. The closing slice is not delayed |

On one machine, two nodes took 15.5 and 15.9 CPU-seconds with the last change and 15.3 without, in one simultaneous run. The larger node peaked at 712 and
753 MiB instead of 827.
