# Corrections

## Problem
A late half must meet a partner that was counted long ago, possibly in a published hour, and can change the label of a
flow that lasts into later hours. Version 1 must not change, live work must go on, and a trickle of late records must
neither starve publication nor flood the archive.

## Options
1. **Patch the totals.** Keep enough about each finished flow to undo it. That is a second index of all retained flows,
   and a second implementation of idle timeouts, port reuse and late joins. Not built.
2. **Repeat only the partitions of the late records.** A few thousand records touch most of the 4,096 partitions. Not built.
3. **Repeat everything from a checkpoint on a second track** (until a523f5e). Exact by construction, but ten records that were
   two days old cost 97% of those days' CPU, a trickle tripled it, and a node held two sets of live flows. The close of an hour
   and records past retention each needed a path of their own.
4. **Join the changed keys without and with the change, and add the difference (kept).** It uses the ordinary joiner twice, so
   there is no second implementation. Late records, withdrawals, rules, shed labels and dry runs are one path.

## Finding a key's records
[experiments/key_filters.rs](../experiments/key_filters.rs), with `--rate 62500 --duration 5m`: 20.6M entries of 22 bytes in 4,050
blocks. A Bloom filter per block is probed with every key. Times are ns per logged entry, without disk reads.

| | stored bytes | build | 10 keys | 100 | 1,000 | 10,000 | 100,000 |
|---|---|---|---|---|---|---|---|
| scan (kept) | | | 20 | 21 | 20 | 27 | 42 |
| filter, 10 bits per key | +5.7% | 4.6 | 2.0 | 18 | 21 | 30 | 33 |
| filter, 16 bits per key | +9.1% | 4.5 | 0.6 | 3.6 | 20 | 29 | 48 |
| blocks that the latter selects | | | 1.5% | 15% | 82% | 100% | 100% |

Filters win below a few hundred keys. There the search for a gap longer than the idle timeout already limits the scan to minutes
of log, unless the flow is long. One late record in 1,000 is 6,000 keys per node and minute, for which every block matches. Every
record would pay for the filter, so the scan is kept.

The scan first took 26 ns: the hash's overlapping loads stalled on the stores of the key. Three bits per key instead of one in the
set of selected keys changed nothing.

## Targets
Single runs of `scripts/measure_corrections.py` with the `quick` profile, on 32 cores at a load average of 25 to 60, with the log on
tmpfs. Unpaced runs compress event time. [correction-runs.md](../measurements/correction-runs.md) has the commands.

| target | result | |
|---|---|---|
| ten records, two days old: 5% of the CPU | 0.13 of 28.6 s | met |
| no more with ten times the log | 0.15 s; four runs with two days took 0.12 to 0.15 s | met |
| the same for a flow that spans the whole log | 12% of 2 days, 10% of 20 days | missed |
| an hour late at 62,500 flows/s per node: 30 s | 1.1 and 2.5 s; 15 and 24 s for a live flow, which includes up to 10 s of throttle | met, without concurrent live work |
| 1 in 1,000 late: CPU +15% | +33% (unpaced, half the load, 30 min late); +42% (17 min in real time, 10 min late), of which 19% before the trace's last seconds | missed |
| memory +15% | -2%; +22% | missed |
| version 1 +2 s | +6.5 s; +1.6 s | missed at 30 min |
| four versions | 3; 3 | met |

No run lasted an hour in real time.

**Profile** of the unpaced trickle's corrections: hashing and testing keys 32%, unpacking their columns 15%, reading and checking
the log 13%. Joining is negligible. Each hour is scanned two to three times: before its end, at its close, and after publication.
For the long flow, the scan, the kernel's reads and the 48 new versions each take about a quarter.

## The close of an hour
Version 1 must have every late record that was saved before the close. Correcting continually would not shorten that last
correction: its cost is one checkpoint and the log since, whatever the number of keys. On 24 machines it took 14 s with records that
were a minute late. The checkpoint was filtered four parts at a time in the whole cluster. With four per holder, the same correction
on 8 local nodes (`--preset carrier --rate 250000`) fell from 3.3 to 1.3 s. The 24 machines were not measured again.

## Next step
Store each entry's key hash as a column of its block, so that a scan reads 4 bytes instead of 22 and hashes nothing. That costs 18% of
the log, unless holders keep it only in memory for the last half hour. Filter a checkpoint's frames without restoring them.

## Wrong guesses
- The throttle reset its interval whenever a record arrived after the deadline, so a slow trickle was never throttled:
  39 rounds of late records made 25 versions. The interval now resets only after ten quiet minutes.
- A correction added its counters to the hour's sums, and a withdrawal subtracted them from the span that was not summed yet. The hour
  then never passed its check. Three seeds in 10,000 showed it.
- Holding the floor at a correction's start is not enough: its segment may read from an older checkpoint. It now restarts.
