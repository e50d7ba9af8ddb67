# The manual's figures of 0.3.0 and earlier

They left the performance page with 0.5.0. CPU time is user plus system time of all taps and nodes, and bold figures miss the target of their time.
[fault-runs.md](fault-runs.md) and [correction-runs.md](correction-runs.md) have runs with faults, overload and full disks.

## One machine

These are release builds on 32 otherwise idle vCPUs of an AMD EPYC (Zen 3, without AVX-512). 0.3.0 was measured at commit `f6d663c`.
Figures are the median and range of three runs. Every report equalled its expected result.
The fixes of 0.4.0 add about 9% CPU for live IPFIX and 3% for CSV ([fix-cost.md](fix-cost.md)).
The machine's speed varied by up to 30% between runs. [speed-comparison.md](speed-comparison.md) has every run.

### Save latency

Both releases ran `splitpath bench --real-time --rate 250000 --duration 15s` at the same time, with 4 taps and 4 nodes each, on one disk.

| Milliseconds | p50 | p99 | Worst of all runs | Last watermark to report |
|---|---|---|---|---|
| 0.3.0 | 6.0 (5.4–7.4) | 10.2 (10.2–15.9) | 16.4 | 139 (116–180) |
| 0.2.0 | 6.3 (5.6–6.8) | 12.8 (11.3–12.8) | 14.1 | 148 (115–157) |

### Files

The trace has 20M flows in 42.5M records from 24 links, 4.6 GiB as CSV, in memory, with 500 rules. splitpath runs as
`splitpath replay --nodes 4 --rules rules.toml FILE...`, and `splitpath convert` makes the binary trace beforehand. The Flink
job has heap state, its own timer buckets and local checkpoints. It neither saves nor replicates its input. The programs run
alternately, after one untimed replay in each round.

| Input | Program | CPU-seconds | Flows per CPU-second | 0.3.0 relative to it | Wall seconds | Peak memory of a process |
|---|---|---|---|---|---|---|
| CSV | 0.3.0 | 25.2 (22.5–26.4) | 792,000 | | 3.6 | 0.3 GiB |
| CSV | 0.2.0 | 35.1 (30.7–36.5) | 569,000 | 1.39 | 3.5 | 0.3 GiB |
| CSV | 0.1.0 | 32.8 (28.6–33.8) | 609,000 | **1.30** (target 1.5) | 4.6 | 0.3 GiB |
| CSV | The baseline `5021830`, without TLS | 38.7 (35.6–39.0) | 517,000 | 1.53 | 3.5 | 0.4 GiB |
| CSV | Flink 2.4.0 | 160.5 (146.8–180.2) | 125,000 | **6.36** (target 8) | 15.1 | 17.1 GiB |
| Binary trace | 0.3.0 | 20.0 (18.4–20.9) | 999,000 | | 3.2 | 0.3 GiB |
| Binary trace | 0.2.0 | 25.6 (21.6–26.5) | 780,000 | 1.28 | 3.4 | 0.3 GiB |
| Binary trace | 0.1.0 | 22.0 (18.8–22.1) | 909,000 | **1.10** (target 1.5) | 4.0 | 0.3 GiB |

### Rotated files

A file that overlaps the previous one in time is checked for repeated records. `python3 scripts/measure_repeats.py cpu BINARY` sends two
rotated files of 19M and 23M records to one cluster, and their concatenation to another at the same time. The difference is the cost of
the check. These are eight runs of a `quick` build of `8c6e5f2`, with files and log in memory.

| Records | Share of a file's CPU time in its tap and nodes (target 10%) |
|---|---|
| Exported on time | 1.5% (-3.5 to **10.7**) |
| 1% up to five minutes late, with `--late-share 0.01` | 4.7% (-2.1 to **15.7**) |

The medians meet the target. One run in each row misses it.

### Traffic mixes

The mixes of `scripts/measure_mixes.py` have 20M flows, 24 taps and 4 nodes, and run alternately. The generator's CPU is not
counted. The targets are at most twice the default's cost, and at most 40 bytes per flow and copy.

| Mix | ns per flow | Relative cost | Bytes per flow and copy |
|---|---|---|---|
| Default | 720 (597–737) | 1.00 | 24.1 |
| 5,000 rules, a fifth of the name rules as regular expressions | 905 (794–937) | 1.26 | 26.6 |
| 90% one-way flows | 480 (437–490) | 0.67 | 16.0 |
| Names that never repeat | 855 (760–904) | 1.19 | 32.2 |
| 90% port reuse | 681 (593–709) | 0.95 | 22.2 |
| Four keys with a fifth of all records | 774 (715–803) | 1.07 | 27.2 |
| 90% split | 817 (764–834) | 1.13 | 30.8 |
| 30-minute export timeout | 797 (737–832) | 1.11 | 26.3 |
| Three days at 77 flows/s | 2,685 (2,501–2,932) | **3.73** | 38.5 |

Sparse traffic costs more because each tap and 30 s slice has a [fixed cost](traffic-mixes.md).

### A backlog on more cores

Three nodes hold 20 minutes of traffic from 24 taps, behind the watermark of one further tap. The time runs from that watermark's
advance to the report. Each node has its own vCPUs, and the log is in memory. This is a `quick` build from the development of 0.3.0.

```sh
python3 scripts/measure_backlog.py -- --preset carrier --taps 24 --rate 187500 --duration 20m
```

| Cores per node | Seconds | CPU-seconds in nodes |
|---|---|---|
| 2 | 22.0 (18.7–27.6) | 119.3 (104.1–144.5) |
| 8 | 8.2 (7.5–8.5) | 147.4 (134.1–155.2) |

Within a run, eight cores are **2.6 times as fast** (2.5–3.4) for **29% more CPU** (2–30), which misses the targets of 3 times and 5%.
The machine explains much of that CPU time: 24 independent joins each take 18 to 26% longer than 6 do.
[vector-join.md](../design/vector-join.md#a-backlog-on-more-cores) has the runs, and a comparison at equal load.

## Separate machines

These are single runs of release builds of 0.3.0: 15 minutes in real time across an hour's close, with
`--services 3000 --hot-key-share 0.1 --late-one-in 1000`. Each virtual machine has 4 GiB per core and 25 GB of disk. Its traffic
passes a tunnel on the same cores, which carries 65 to 140 MB/s, and processors differ by up to a factor of 2. Targets are in parentheses.

| Machines | Commit | Flows/s | Save latency p99; worst | Last watermark to report | Hour's end to report | Node memory |
|---|---|---|---|---|---|---|
| 24 of 2 cores, live IPFIX, a node killed and one added | `8c6e5f2` | 1.5M | 31; 195 ms (50; 500) | 0.6 s (2) | 157 s | **1,135 MiB** (1,024) |
| 5 of 4 cores, one killed, taps elsewhere | `8c6e5f2` | 1.5M | 46; 254 ms (50; 500) | 0.8 s (5) | 91 s | 4,798 MiB (5,120) |
| 48 of 2 cores with two taps each; the disks of 24 with 4 cores are too small | `8c6e5f2` | 15M | **119; 1,092 ms** (50; 500) | 4.6 s (5) | 95 s | **4,851 MiB** (half of 7,168) |
| 24 of 2 cores, live IPFIX for 12 minutes, the leader killed at the close | `a2a6178` | 1.5M | **55**; 241 ms (50; 500) | 8.2 s (15) | 164 s | **1,264 MiB** (1,024) |
| 240 of 1 core, five of them without a tap | `a2a6178` | 15M | **106; 1,167 ms** (100; 500) | **14.6 s** (5) | 105 s | **1,620 MiB** (1,536) |

The last two rows are from an earlier and slower build, and were not repeated. Every report was exact in version 1. No node was
wrongly marked as down, and the only election followed the leader's death. The time from the hour's end includes the 30 s join
window, and the 60 s by which the taps delayed their watermarks for the late records.

The first run did 523,000 flows per CPU-second, and stored 32.1 bytes per flow and copy. A backlog of 8 minutes cleared on the same
machines at **9.1, 9.9** and 10.3 times real time (10).

The next runs have 1 record in 100 up to 2 minutes late, and 1 in 10,000 up to 30 minutes, so version 1 waits for a correction. Two nodes
share each machine of 2 cores, and each is pinned to one core with its tap. Among the 240, each voter has a machine of one core.

| Nodes | Commit | Flows/s | Save latency p99; worst | Last watermark to report | Of which the correction | Node memory |
|---|---|---|---|---|---|---|
| 24 of 1 core | `8c6e5f2` | 1.5M | 36; 145 ms | 15.6 s | **14 s** (5) | 1,096 MiB |
| 240 of 1 core; the leader and five other nodes killed, and restarted after 2 minutes | `8c1922b` | 15M | 87; 669 ms | 62 s | **53 s** (30) | 2,015 MiB |

Both were exact, in four versions. The 240 nodes held one election, and only the six killed nodes were marked as down. The correction
scanned 11 minutes of log. After a whole hour it scans about 30, and takes longer.

Before any failure or correction, a node took 0.75 µs per flow among the 24 and 1.32 µs among the 240, which is **1.8 times** as much (1.3).

1,000 nodes on 204 machines published an exact report of 1M flows/s after 117 s, on an earlier build of 0.3.0. They needed eight elections to start.
[cluster-delays.md](cluster-delays.md) explains each miss, and [overload.md](../design/overload.md) has the runs under overload
and with 1,000 nodes.

## Late records

A release build of commit `8c6e5f2` played 107 minutes of traffic with hot keys at 33 times real time, on 32 vCPUs of an AMD EPYC
(Zen 5), with the log on tmpfs. The three cases below and one without late records ran alternately, with the seeds 101, 102 and 103.
All twelve runs were exact. [late-records.md](../design/late-records.md#alternating-runs) has each of them.

```sh
nice -n -10 python3 scripts/measure_late_records.py --binary splitpath --directory NEW_DIRECTORY --nodes 3 --speed 33 \
    --tap-option=--batch-interval-ms=4000 -- --preset carrier --hot-key-share 0.1 --taps 6 --rate 24000 \
    --start 2027-01-04T00:25:00Z --seed SEED LATENESS_OPTIONS
```

Figures are the median and range of the change from the same seed without late records. CPU time covers a whole hour of event time,
memory is the largest node's peak, and the report is that of a whole hour.

| | 1 record in 100, up to 2 minutes | One tap, 2 minutes | Target | 1 in 100, and 1 in 10,000 up to 30 minutes | Target |
|---|---|---|---|---|---|
| `LATENESS_OPTIONS` | `--late-one-in 100 --lateness 2m` | `--late-tap 2m` | | `--late-one-in 100,10000 --lateness 2m,30m` | |
| Node CPU | -9% (-13 to +1) | **+17% (15–18)** | +5% | **+45% (34–102)** | +15% |
| Node memory | -2% (-4 to +1) | +1% (0–6) | +15% | **+18% (14–20)** | +15% |
| Last watermark to report | -0.1 s (-0.2 to 0) | -0.2 s (-0.3 to +0.1) | +1 s | +2.2 s (1.2–**5.6**) | +5 s at 1.5M flows/s |
| Versions | 1 | 1 | 1 | 4 (2–4) | 4 |

The CPU figures are imprecise, because other work kept the mean load average between 29 and 174. An unchanging control without late
records ran beside the last seven runs, and its own CPU time varied by 30%. Corrected by it, the first case cost +1% and **+5.1%**, the
late tap +3% and +2%, and the third case **+37%** in its only such run.

The taps absorb 2 minutes of lateness by delaying their watermarks by 150 s. In real time, the report then comes 181 s after the
hour's end instead of 31 s ([runs](../design/extra-delay.md)). Records that are later still need a correction, which scans the log.

## Planning

`cargo run --profile quick -p splitpath-planning --example measure_planning` publishes a year of 24 links on two nodes, with 400
applications in its last two months, and times each query five times through a client. The files were cached. All rows are from
`quick` builds on a busy 32-core guest.

| Seconds | Version | Target | Measured |
|---|---|---|---|
| A month's bill of all links, with its samples | 0.2.0 | 1 | 0.13–0.16 |
| A month's dispute of all links | 0.2.0 | 1 | 0.26–0.42 |
| A comparison of two months | 0.2.0 | 1 | 0.25–0.32 |
| The same for a group of 12 links, the slowest size | 0.2.0 | 1 | 0.86–0.99 |
| A year's capacity trend | 0.2.0 | 3 | 1.25–1.51 |
| `splitpath bills list` of 2,880 bills | 0.3.0 | 2 | 0.21–0.30 |
| The same after a correction | 0.3.0 | 2 | 0.56–0.91 |

The last two rows are from another cluster, with a year of bills for 240 links. It had records in only one month and in one link's year.

The [statements of 0.1.0](speed-comparison.md#statements) were timed separately.

In 0.2.0, `splitpath breakdown` of one interval at 1.5M flows/s took 23 s on 24 idle machines of 2 cores, with a `quick` build. With five
minutes of log before the interval it took 28 s. It reads up to 30 such minutes, for **an estimated 53 s** against a target of 30.
