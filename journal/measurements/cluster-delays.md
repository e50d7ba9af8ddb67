# Where the time goes on separate machines

## Problem

`full-load.md` left the save latency unexplained, and most of the report delay with late records. `docs/reference/performance.md` has the results of the
runs below, which were all exact. They used `scripts/measure_cluster.py`: taps log the steps of each save, and a separate process on each host times a
timer, a 64 KiB `fdatasync` and a TCP round trip that only the kernels handle.

| run | nodes | load |
|---|---|---|
| IPFIX | 24 of 2 cores; one killed, one added | 1.5M flows/s, 1 record in 1,000 up to a minute late |
| five | 5 of 4 cores; one killed | the same, from generating taps on seven other machines |
| 48 | 48 of 2 cores, with two taps each | 15M flows/s, the same lateness |
| 24 | 24 of 1 core, on 12 machines | 1.5M flows/s, lateness up to 30 minutes |
| 240 | 240 of 1 core, on 123 machines; six killed and restarted | 15M flows/s, lateness up to 30 minutes |

240 machines were not available. Two nodes on one machine share its tunnel and disk, and the tunnel can use either core.

## The machines

Measured without splitpath between idle machines of one core: one sends about 65 MB/s. A request of 500 KB takes 5 to 14 ms, and once
took 218, which is a retransmission timeout. A synced write of 16 MiB takes 10 ms. The first use of memory costs 4 ms per MiB, and later uses 0.4.
CUBIC and BBR did not differ. In the runs, the tunnel's two processes took about as much CPU as the nodes.

## Saves

Milliseconds. The steps are means over the slowest 1% of saves.

| run | p99 | tap's queue | transfer | node's queue | write and sync | p99 of the round trip | of `fdatasync` | of the timer |
|---|---|---|---|---|---|---|---|---|
| IPFIX | 31 | 2 | 36 | 2 | 3 | 8 | 3 | 2 |
| five | 46 | 6 | 45 | 2 | 4 | 12 | 7 | 5 |
| 24 | 36 | 3 | 35 | 2 | 4 | 11 | 5 | 2 |
| 48 | 119 | 109 | 77 | 16 | 6 | 33 | 9 | 8 |
| 240 | 87 | 26 | 91 | 11 | 10 | 41 | 7 | 7 |

**The disk is never the cause; the tunnel and the cores are.** `prefetch.md` has the two redesigns, after which the first three rows met their target.

- **48 nodes.** A machine moves 25 MB/s each way, and 42 during a checkpoint. Its busiest 5 s have 90, near the tunnel's limit. A batch has 870 KB, and its transfer
  alone has a p99 of 79 ms. 252 of 468,095 saves took over 500 ms, 248 of them mostly in the tap's queue, and 235 on three machines. At their worst, those had no idle time and lost
  13 to 19% to the hypervisor, and the generator's threads waited five times as long as they ran. Next: 24 machines of 4 cores with
  larger disks, on a real network.
- **240 nodes.** The p99 was 33 to 59 ms in ordinary minutes, and 90 to 163 in those with a failover or correction, where a machine was about 60% busy
  instead of 27. So saves do not keep their latency during a correction. At 24 nodes they went from 25 to at most 52 ms. 18 of 738,438 saves took over 500 ms. On ten of their eleven hosts the bare round trip took 158 to
  1,005 ms at the same time, which indicates lost packets. On the other, the batch left the generator 522 ms late; we do not know why.

## Reports

Seconds after the last watermark. The last two steps are durations.

| run | all owners committed | summed | correction done | build | copy | published |
|---|---|---|---|---|---|---|
| IPFIX | 0.2 | 0.3 | | 0.1 | 0.2 | 0.6 |
| five | 0.2 | 0.4 | | 0.2 | 0.2 | 0.8 |
| 48 | 2.5 | 3.1 | | 0.8 | 1.0 | 4.6 |
| 24 | 0.6 | 1.1 | 15.0 | 0.1 | 0.4 | 15.6 |
| 240 | 1.7 | 4.3 | 57.4 | 1.7 | 2.7 | 62.2 |
| 240 at `a2a6178`, without the long lateness | 2.7 | 6.6 | | 5.6 | 5.1 | 14.6 |

**Without the correction, 240 nodes would publish after 7 to 9 s.** That is the sum of the other steps, not a run, and it misses 5 s. The version has 47 MB, and its two copies leave through
one tunnel (`large-corrections.md`). A whole hour is four times as large. Next: the standby leaders, which hold the second copies of the sums, build the same file themselves.

**The correction** is mostly its first stage, which scans 8 minutes of log. The slowest owner ends a stage.

| run | planning | first stage: median; slowest | two further stages | adding the differences |
|---|---|---|---|---|
| 24 | 0.4 | 8.7; 12.0 | 2.3 | 0.3 |
| 240 | 2.8 | 23.2; 43.8 | 8.7 | 1.6 |

- At 240 nodes the stage had 3,138 reads for each owner, and ran beside the closing slice's join. A machine spent 0.5 cores on the main threads and the tunnel, and 0.36 on scanning and joining. The
  busiest had no idle time, and every owner needs every holder.
- **The four owners of the hot keys took 32 to 44 s, and the fifth-slowest 23.4.** The same four were last in two other corrections. They are also the four whose second live step
  waited 3 s to measure the keys' heads at all holders, so that is the likely cause; we have no profile of them. Next: send the heads that the live track has
  measured with the filter, or skip the hot keys' blocks (`late-records.md`).

## CPU per flow

Nanoseconds in nodes, from second 210 to 330, before any failure or correction.

| threads | 24 nodes | 240 nodes |
|---|---|---|
| main: requests and TLS | 230 | 600 |
| scatter and join | 320 | 520 |
| disk reads and sums | 30 | 80 |
| saving and Raft | 170 | 120 |
| all | 750 | 1,320 |

The ratio is **1.76**. It was 1.86 and 1.47 in two later quiet periods. The earlier 1.4 compared whole runs with different inputs and machines. Two thirds of the difference is the main thread: ten times as
many requests, each with a tenth of the bytes. The rest fits frames of 1,000 flows and totals of 235 taps, which take 5 MB per commit.

Tried: routing in two levels, which gained nothing (`two-level-routing.md`), and one response per prefetched read instead of two, which is in this run and was not measured alone. Next: one request
per holder and slice, answered by a stream of chunks, and commits every five minutes instead of every minute.

## Memory

- **IPFIX:** the largest node had 705 MiB until a node was added, and 999 a minute later, when the owners had divided their flows. It had 1,047 at the close, and
  1,135 when the end of the input released the last slices at once. Next: divide the flows one run at a time.
- **48 nodes:** an owner holds 2.0 GB of join state and fetches 0.6 GB per slice. The mean node had 2,240 MiB before its first checkpoint, 3,280 after it, and 4,360 at the end.
- **240 nodes:** the mean was 680 MiB before the failures, against 530 among 24. It was 1,170 after the failover, which ran together with a correction, and 1,340 at the end of the input, against 910.
  The largest node peaked at 2,015. We took no heap profile on these machines; `node-memory.md` has local ones.

## The backlog

Eight minutes took 52.5, 48.3 and 46.8 s. In the first run the median tap had finished after 19 s, the three busiest after 42, 44 and 51, and the report followed the last by 1.3 s.
The busiest machine sent 92 MB/s on average, which is near its tunnel's limit. So a link with twice the mean load sets the time, not the nodes. Next: read a lagging tap's batches
only from their second copies.

## Seen and left

- **A new leader starts a needless correction.** The late blocks in its queue are older than 5 s, so they seem to have stopped arriving. It took 55 s, beside the failover.
- **A new leader prefetched nothing for three slices.** By the code, its pacing knows only the batches that were saved in its own term. Those slices were fetched at once, in 6 to 11 s.
- The end of the input caused three corrections in a row, and so three of the four versions.
- With keepalive and `TCP_USER_TIMEOUT`, one lost probe should close an idle connection. With 79 nodes behind one tunnel, each machine counted 7,000 to 23,000 connections closed by a timeout.
