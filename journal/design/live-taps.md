# Live taps

## Problem
An exporter cannot send again, and its messages mean nothing without earlier ones: templates, sampling options and, for
running totals, the flow's previous record. A tap must lose nothing that it spooled and repeat nothing, even if it
restarts while no node is reachable or comes back with an old disk. Its budget is a quarter of a core at 140,000
records/s, which is 1,790 ns per record. All figures are from a 32-core EPYC VM at load averages of 70 to 170.

## Our own decoder
`experiments/netflow-parser` decodes the same IPFIX messages (68 bytes per record) both ways, alternately:

| decoder | ns per record |
|---|---|
| netflow_parser 2.0.0, parsing only | 374, 377, 400 |
| `splitpath-netflow`, with conversion and the interim table | 136, 138, 141 |

Both fit the budget, so speed did not decide. Recovery needs all decoder state to be serializable, and every timeout to
depend on spooled times instead of a clock. A library would have replaced only `message.rs` and `template.rs`.

## What the spool holds
- Decoded records (not built): resuming is trivial, but each change to templates, waiting data and running totals must
  be logged atomically with the records, or a crash counts a total twice.
- Raw messages (kept): the state is a function of the spool. A snapshot at a segment's start, and a silent replay up to
  the saved position, rebuild it. The settings are spooled too, because a changed timeout would otherwise release a
  waiting set a second time. Text is the exception: it is decoded first, as its decoders are not serializable.

## The position
A segment number and offset fail on a restored disk. The tap spools before it can learn the saved position, so new input
would reuse offsets that count as saved. Each start is therefore a run with its own id, and the position lists how far
each recent run was read. A list, not just the latest run, because a tap that ran elsewhere and came back may still have
unsent input. Files, the spool and a watched directory each keep their own section of the position: sending one late file
under a live tap's name would otherwise make the tap send its spool again.

A watched directory is not spooled, since a lost spool would then send every file again.

## Wake-ups
After draining its socket, a receiver pauses for 1 ms. Million records per CPU-second of the whole tap, alternating runs:

| input | without the pause | with it |
|---|---|---|
| IPFIX over UDP | 0.98, 1.16, 1.30 | 1.35, 1.43, 1.47 |
| IPFIX over TCP | 0.96, 1.06, 1.12 | 1.30, 1.35, 1.58 |

On a guest whose host was busy, the same taps took 19 to 23% of a core, and about 45% of that in the kernel. The pause is now as
long as the kernel's buffer allows, up to 5 ms, and a UDP receiver polls once per 64 datagrams. Integers are read as one word,
which alone saves 5% on an `.ipfix` file. Together, alternating runs on that guest:

| input | 1 ms | up to 5 ms |
|---|---|---|
| IPFIX over UDP | 0.74, 0.70, 0.67 | 0.91, 0.86, 0.84 |
| IPFIX over TCP | 0.61, 0.61 | 0.87, 0.78, 0.80 |

About 40% of the decoder's time is now cache misses in the interim table, which has no prefetch interface. `recvmmsg` was not tried.

## A cheaper spool
Receiving, spooling and sending took over 400 ns per record, most of it in about 650 wake-ups per second. A crash of the
process may lose only 20 ms of input, and a power loss one batch interval.

`experiments/spool-writes` writes 20 ms of one link's peak at a time. CPU ns per record, three runs on ext4:

| method | ns per record |
|---|---|
| the wake-up alone | 23, 23, 25 |
| append, sync every 20 ms (commit a523f5e) | 203, 220, 205 |
| append, sync every 240 ms | 135, 145, 132 |
| append, no sync | 102, 127, 103 |
| overwrite a reused file, sync every 240 ms | 106, 107, 107 |
| the same with direct I/O | 93, 98, 96 |
| overwrite, no sync | 67, 69, 68 |

The first idea was to skip the sync while the cluster keeps up. It would have gained 30 ns, and lost running totals at a
power loss. Any write every 20 ms is too dear, so the receiver now copies each frame into a memory-mapped ring that is never
synced. Segments get one direct write per batch interval, and the decoder reads that same memory. The next start appends the
ring's frames that no segment has. Its costs: an 8 MiB file, and a signal instead of an error if a copy-on-write file system
runs out of space.

CPU ns per record by thread, at 140,000 IPFIX records/s of 71 bytes over UDP, three alternating runs at load averages of 30
to 45. Each change acts on its own thread, which separates their gains:

| thread | change | a523f5e | d2b3143 |
|---|---|---|---|
| writer | one direct write and sync per 250 ms | 224, 197, 197 | 26, 25, 22 |
| receiver | drain every 20 ms instead of 5, plus the copy to the ring | 209, 184, 181 | 159, 151, 148 |
| receiver, IPFIX on standard input | the same, with a pipe of 1 MiB | 364, 328, 306 | 114, 91, 103 |
| sender | one read of the source per batch | 76, 67, 60 | 50, 43, 41 |

Two further steps, in simultaneous runs at load averages of 66 to 81:

| receiver | before | after |
|---|---|---|
| UDP: prefetch the next frame's two destinations | 150, 135, 138 | 131, 119, 128 |
| TCP: the same, and a fixed receive buffer ("before" is from the earlier runs) | 205, 194, 149 | 91, 71, 84 |

The kernel's own tuning kept the TCP buffer so small that the receiver still woke up to 187 times per second.

The three threads now take 180 to 200 ns per record for UDP on that busy machine, against a target of 150. They took 162 at
a load average of 19, before the prefetch. About two thirds of the receiver's time is the kernel's. Not tried: `recvmmsg`,
and receiving straight into the ring, which would save one copy.

## What went wrong
- 10 of 18 UDP runs lost 22 to 109 datagrams, each correctly counted. The machine's load looked like the cause. It was the
  order at start-up: the socket had its default buffer while the spool's first syncs ran. With the buffer enlarged first,
  0 of 12 runs lost any.
- Source quality was one value per batch, reported in the hour of its watermark. A sampled file of three hours would have
  marked one. Estimated bytes are now counted per block.
- Defects found before a tap's first watermark were reported in an hour of 1970. They now wait for a batch with a time.
- A SIGTERM between binding the socket and installing the handler killed the tap with its queued datagrams. The softflowd
  test found it.
- Records first waited the whole template timeout for any announced sampling option. A FortiGate capture has such a
  template and no record for it, which would have held the watermark for 30 minutes. That wait is now 10 s, and the
  capture is marked as an estimate, although it may well be unsampled.

## Not checked against real exporters
Running totals in elements 1 and 2, repeated starts and flags, uptime wrap, late sampler tables and most vendor name
fields are tested only on messages that the tests build.
