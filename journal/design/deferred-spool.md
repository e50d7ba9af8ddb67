# Longer batches, and a spool that is written only when saving is late

## Problem

In 0.4.0 a live tap synced its input and sent a batch four times a second. A batch costs about 1.6 ms in the tap and its two nodes whatever its size
([save-cost.md](save-cost.md)), and the spool was 70% of all bytes written, although a healthy cluster never reads it.

Two limits apply. A crash of the tap's process must lose no more than before, and a power loss at most 1 s, with a mark.

## Design

- The writer *delivers* its buffer every 750 ms, or at 12 MiB. Each delivery is one batch.
- A delivered group stays in its slot of the mapped staging file, with its segment and offset in the slot's header. Readers take it from there.
- A deferred segment ends at 2 MiB. Its snapshot is written without a sync, and both are deleted once the next segment is saved.
- If input is unsaved 970 ms after its earliest possible arrival, all deferred groups and snapshots are synced. Later deliveries are synced before they are read,
  as in 0.4.0, until the cluster has caught up.
- After a crash, the groups are written to their segments with the same bytes and offsets. The restart is then the one of 0.4.0.
- After a power loss the spool can be empty. The tap then continues like a new spool, from the templates in its position, and sequence numbers mark the gap.
- So nothing is deferred if the position lacks some state: running totals, repeated starts, data that waits for a template, a hand-over. Nor with a standby or a pipe.
- Between zones the interval stays 250 ms. At a round trip of 40 ms, 750 ms gave a median save of 246 ms instead of 50, because TCP restarts its slow start after an idle time.

## Results

Carrier preset, a tenth of the records on hot keys, one tap at 62,500 flows/s and two nodes. `quick` builds received one export at the same time, on four cores of
a guest with a load average of 90 to 300. So only the figures of one row compare. Every report was exact. Figures are ns or bytes per flow.

| exporter, seed | whole run: before; after | tap's sender and writer, node's save threads, from 125 s on | bytes written, from 125 s on | tap's peak MiB |
|---|---|---|---|---|
| router, 412 | 1,754; **1,633** | 264; **147** | 239; **79** | 201; **246** |
| router, 311 (†) | 1,214; **1,146** | 190; **93** | 223; **57** | 200; **337** |
| repeating router, 413 | 1,709; **1,602** | 255; **175** | 246; **266** | 115; **139** |
| no style, 414 | 1,927; **1,714** | 315; **192** | 280; **103** | 96; **126** |

† Before the limit of five deferred segments, and with samples in the snapshots.

| each change alone, router | gain |
|---|---|
| batches of 750 ms (another run, two taps) | 256 to 160 in those threads |
| deferred writes at 250 ms (seed 412) | writer 39 to 8; bytes written 239 to 68. The whole run did not change: 1,754 and 1,758 |
| queries on a pool that wakes one thread | about 30 wake-ups a second and node, or 2 ns. Each tap asks for its profiles every 3 s |

The written bytes are those of `/proc/PID/io`, so they include snapshots that are deleted before any write-back. The guest writes dirty pages after 600 s.
With the usual 30 s, the staging file adds an estimated 10 bytes per flow.
The window of 35 s has either one or two snapshots of 29 MB for the repeating router, which is the likely cause of its difference. Its spool is written as before.

One `bench` of 150 s across an hour's close for each build, at the same time, at a load average of about 300:

| | thousand flows per CPU-second | save p50; p99 (ms) | from arrival to save p50; p99 (ms) | report delay (ms) |
|---|---|---|---|---|
| before | 527 | 4; 164 | 271; 743 | 130 |
| after | 589 | 7; 200 | 792; 1,854 | 124 |

The p99 of both is that of the overloaded machine, so the target of 50 ms is unverified.

## What failed

- **Snapshots were too large.** The first build wrote 109 bytes per flow and grew its staging file to 140 MB. A router's decoder tracks every half for its first 85 s,
  16 MB, and a snapshot is due only after 16 times its size of input. Deferral now ends at five segments.
- After that phase, the sampled halves grew by 5 kB a second, and expire only after an hour. Deferral would have ended after about 20 minutes, past the end of any benchmark.
  Leaving them out of a deferred snapshot kept it small, and the results above were measured that way. But if an exporter began to repeat starts within an active timeout
  of a restart, the flows that spanned it were then spread over the wrong time without a mark. So that was undone, and **a router's tap falls back to writing its spool
  after an estimated 20 minutes.** The samples need a bound, or a restart without them must state its doubt. A takeover lacks them too (N790).

## Not built

| option | why not |
|---|---|
| A staging file in `/dev/shm` | It would save the write-back. But a container's restart clears it, and a killed tap leaks it |
| Dropping saved input without a snapshot, and restarting like a takeover | A crash would then cost the copy filter's state, and leave marks |
| A drain every 100 ms, for an estimated 40 ns | A crash would lose 100 ms instead of 20 |
| No checksum for deferred frames | It is 4% of the receiver with AVX-512, and recovery needs it after a power loss |

## The drain

A fixed pause of 20 ms overflowed a buffer of 4 MiB from 1.3M flows/s on. The pause now aims at an eighth of the buffer, starts at 250 µs, and stays short for a minute
after a burst. A first burst above that rate after a quiet minute can still overflow. **4M flows/s were not measured:** sender, tap and nodes had four cores together,
and the sender reached about 0.6M. The test of `DrainPace` only models 500,000 datagrams a second.

## Distance to the roofline

The floor of receiving, TCP, the cipher and the disk is about 200 ns on an idle machine. In the least disturbed run (†), the threads that neither decode nor join took:

| part | ns | floor | what remains |
|---|---|---|---|
| receiver | 189 | 135 | 50 wake-ups a second. The rest is the kernel reading buffers that another core has written |
| sender, writer, saving, reading back | 110 | 60 | copies in rustls |
| Raft, polls and fetches | 117 | 25 | 53 wake-ups a second on two nodes. A single tap bears all of that here |

## Fixed costs

`replay` of 400 files of 200 flows, three runs each. It now runs at most 64 taps at once if the input takes a single pass.

| | CPU-seconds | anonymous MiB | seconds |
|---|---|---|---|
| before | 32.9, 36.2, 33.5 | 2,562, 2,621, 2,968 | 15.1, 16.5, 17.4 |
| after | 33.1, 37.5, 34.3 | 683, 692, 671 | 14.8, 21.1, 17.9 |

The CPU time is that of starting a process and of its TLS handshakes, so it falls only if the taps share a process and a client.
[intake-cost.md](intake-cost.md) later did that. Sparse traffic is unchanged: it needs blocks that span an interval ([traffic-mixes.md](../measurements/traffic-mixes.md)).

## Snapshots that outgrow the deferred input

With the [sample of halves](half-tracking.md), a router's snapshot at 62,500 flows/s has 1.5 MB after six minutes. Deferred input is released only at a
snapshot, the next one was due after 16 times that size, and input is written once 32 MiB are deferred. So from the sixth minute on, the tap wrote more and more of its spool.

While input is deferred, a snapshot of up to 5 MiB is now followed by the next after at most 20 MiB. The sample is unchanged, and so is every decision of the decoder.

| bytes per flow that the tap wrote and did not delete before their write-back, in the 30 s until | 330 s | 360 | 390 | 420 | 450 | 480 |
|---|---|---|---|---|---|---|
| before | 1 | 39 | 21 | 62 | 109 | 141 |
| after | 0 | 3 | 0 | 12 | 43 | 0 |

These are single runs, one after the other, at load averages of 180 to 490 and of 110. A late save also makes the tap write, so they are only an indication.
[speed-of-0.5.0.md](../measurements/speed-of-0.5.0.md#thirteen-minutes) has a run of 13 minutes on another machine.

| alternative | why not |
|---|---|
| A higher limit of deferred input | 16 times 3 MB would add 20 MB of dirty pages to the staging file, and to each write-back |
| A smaller sample | It hid repeated starts |
| Short spacing for any size | At a quarter of the input, a snapshot is encoded and copied for little gain. So a tap with about twice this rate still writes its spool |
