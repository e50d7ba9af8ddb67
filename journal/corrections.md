# Corrections

## Problem
A late half must meet a partner that was counted long ago, possibly in a published hour, and can change the label of a
flow that lasts into later hours. Version 1 must not change, live work must go on, and a trickle of late records must
neither starve publication nor flood the archive.

## Options
1. **Patch the totals.** Keep enough about each finished flow to undo it. That is a second index of all retained flows,
   and a second implementation of idle timeouts, port reuse and late joins. Not built.
2. **Repeat only the partitions of the late records.** Totals are stored per commit, not per partition, so the old
   contribution of a partition is unknown. It would have to be computed too, from the old plan, and subtracted. A few
   thousand late records touch most of the 4,096 partitions anyway, and holders still read and hash the whole log. Not
   built; it would pay for a handful of records.
3. **Repeat everything from a checkpoint on a second track (kept).** Recovery, late records, restored labels,
   reclassification and dry runs are then one code path, and the result is exact by construction. The price is CPU in
   proportion to the age of the change, and a second set of live flows.

## What the first version got wrong
- The throttle reset its interval whenever a record arrived after the deadline, so a slow trickle was never throttled:
  39 rounds of late records made 25 versions. The interval now resets only after ten quiet minutes, and a day of
  continuous late records starts 36 corrections.
- An hour with late records waited for a correction, which could be hours of reclassification away. The live track now
  rewinds by itself, once per hour.
- A correction that started between the sum of an hour and its publication would have published that hour as empty.
- Both tracks add checkpoints while the correction holds the floor. See [retention.md](retention.md).

## Measurements
`scripts/measure_corrections.py`, 3 nodes and 24 taps, on a 32-core machine at a load average of 50 to 130. Corrections
run at the lowest priority, so such a machine delays them most.

| run | result |
|---|---|
| `late-halves --rate 500 --duration 4h`: 147,828 late records, 7.2M flows repeated | version 2 after 28.7 s and 19.7 s (12.5 and 8.4 CPU-seconds) |
| `late-stream --rate 300 --duration 4h`, at 60 times real time | versions per hour: 3, 2, 2, 4; 4, 3, 2, 2; 4, 2, 2, 2 |
| its CPU time, against 23 s without late records | 83 s, 111 s (without the allocator's release delay), 63 s |
| its peak memory, against 215 MiB | 980, 369 (without the release delay), 874 MiB |

The memory looked like a leak of 70 MiB per correction. It is not: with `MIMALLOC_PURGE_DELAY=0` the node is back at
124 MiB between corrections. The allocator keeps what each thread has freed.

A steady trickle costs about three times the node CPU: each hour is processed live, again as it closes, and again by the
next correction. Option 2 is the way to lower that.

## Memory with a late tap
The aim was to stay within 20% of a run without a late tap. Waiting meets it easily. Catching up runs the owners at full
speed, and at 30,000 flows/s on three nodes that peaked at 578 MiB, against 371 MiB in real time: a miss. A 30-minute
backlog peaked at 378 MiB with the defaults, at 357 MiB with a short release delay in the allocator, and at 446 MiB with a
quarter of the scatter cache and of the span size. These single runs differ by no more than noise, so the cause is open.
