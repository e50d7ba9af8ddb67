# a994070 against a523f5e, the baseline, Flink and nfcapd

[docs/performance.md](../docs/performance.md) has the methods. This entry has every run, in order. All ran on one idle guest:
32 vCPUs of an AMD EPYC (family 25, no AVX-512), 125 GiB, Linux 6.18, ext4. All reports were exact, and nfcapd stored every record.

## Runs

| live, 90 s | CPU-seconds in taps | in nodes | flows per CPU-second |
|---|---|---|---|
| `a994070` | 25.45, 26.11, 23.41 | 28.87, 23.33, 21.58 | 412,135; 452,753; 497,530 |
| `a523f5e` | 51.24, 49.11, 48.95 | 16.47, 16.02, 16.41 | 330,614; 343,711; 342,505 |
| nfcapd 1.7.1 | 27.07, 23.46, 21.99 | | |

| live, 20 s, side by side on 8 vCPUs each | CPU-seconds in taps | in nodes, with 2 threads each |
|---|---|---|
| IPFIX over UDP | 4.20, 4.64, 4.84 | 3.31, 3.49, 3.60 |
| IPFIX over TCP | 3.83, 4.15, 4.32 | 3.30, 3.61, 3.56 |
| NetFlow v9 | 4.27, 4.65, 4.69 | 3.39, 3.58, 3.65 |
| CSV on standard input | 5.08, 5.67, 5.96 | |

| replay | CPU-seconds | of which system | wall seconds |
|---|---|---|---|
| `a994070`, CSV | 36.54, 33.35, 34.98 | 5.40, 4.96, 5.17 | 3.18, 2.97, 3.11 |
| `a523f5e`, CSV | 29.20, 28.24, 29.28 | 4.41, 4.10, 4.47 | 3.40, 3.40, 3.51 |
| `5021830`, CSV | 34.13, 34.33, 34.92 | 4.44, 4.54, 4.58 | 3.12, 3.09, 3.08 |
| `a994070`, binary | 22.75, 23.27, 22.86 | 5.19, 5.33, 5.13 | 2.52, 2.55, 2.52 |
| `a523f5e`, binary | 18.71, 19.45, 19.16 | 4.27, 4.36, 4.26 | 2.88, 2.84, 2.97 |
| Flink 2.4.0 | 181.85, 148.67, 152.62 | 51.58, 14.16, 12.80 | 14.74, 13.81, 14.02 |

| mix | ns per flow | of which in nodes |
|---|---|---|
| default | 837, 811, 832 | 593, 572, 580 |
| regex-rules | 1029, 1006, 1004 | 715, 710, 712 |
| one-way-flood | 502, 514, 521 | 358, 370, 367 |
| unique-names | 954, 988, 1023 | 662, 674, 696 |
| port-reuse | 821, 789, 809 | 573, 561, 578 |
| hot-keys | 980, 961, 943 | 683, 663, 657 |
| mostly-split | 967, 1003, 1015 | 723, 733, 749 |
| long-export | 977, 963, 911 | 708, 698, 677 |
| sparse-days | 2694, 2792, 2785 | 1987, 2051, 2067 |

| backlog of 89,914,236 flows | seconds | CPU-seconds in nodes | CPU-seconds before the last watermark |
|---|---|---|---|
| 2 threads | 7.94, 7.48, 7.63 | 44.07, 40.95, 42.54 | 7.40, 7.56, 7.05 |
| 8 threads | 4.17, 3.98, 3.85 | 59.73, 56.94, 55.99 | 7.31, 7.31, 7.42 |

| save latency, ms | p50 | p99 | worst | report |
|---|---|---|---|---|
| `a994070` | 6.2, 6.0, 5.6 | 10.9, 10.2, 10.1 | 14.0, 11.3, 11.7 | 107, 97, 101 |
| `a523f5e` | 5.5, 5.4, 5.7 | 10.7, 9.9, 10.4 | 11.3, 10.7, 10.9 | 192, 166, 166 |

One run of `bench --input ipfix` for 30 s gave 524,447 flows per CPU-second, with 2.0 records per flow against 2.2 in 90 s.

## The nodes use more CPU than a523f5e's

Live taps take half the CPU, but nodes take 42% more, and a replay 20% more. These runs were not profiled. There are two leads:

- **Threads.** These nodes had 8 compute threads, and `a523f5e` uses 2. The backlog costs 34% more with 8 than with 2. The guest
  hides which vCPUs share a core, so a part of that may be the hardware. Single runs of `9a16f43`, which precedes the
  parallel join of `924bce9`, on another guest of
  the same type, took 20.8 CPU-seconds from the binary trace against 20.4 for `a523f5e`, and 493 ns per flow in the nodes for the
  default mix. Its live nodes already took 21.6 s, so threads may not explain the live figure.
- **File taps.** In those runs CSV took 35.4 CPU-seconds against 29.6, while the binary trace tied. The check for repeated input
  parses a part of the rows twice (`repeated-input.md`). The vector parser needs AVX-512, so it did not run here.

Next: repeat the live runs with `compute_threads = 2`, profile the nodes of both commits on the carrier preset, and write the
parser on portable SIMD.

## Figures of a523f5e and builds shortly before it that were not measured again

| run | result |
|---|---|
| The same replay on Zen 5, CPU-seconds | CSV 23.7, binary 20.5, `5021830` 37.1, Flink 256.1 with 86 of system time |
| Other peers on Zen 3, CPU-seconds | Flink's start-up and parsing 44.6; ClickHouse, with most counters wrong, 93.1 |
| Log bytes per flow and copy on that trace | 37.6, and 46 with shuffled rows |
| 24 machines of 2 cores, 1.5M flows/s for 61 min, generated in the taps | 717,000 flows per CPU-second; saves 29 ms at p99 and 325 at worst; report 2.0 s; 1,063 MiB |
| 48 such machines, 15M flows/s for 13 min | 724,000; 103 and 789 ms; 18 s; 4,482 MiB |
| 240 nodes on those 48, 15M flows/s for 3 min | 570,000; 903 ms and 5.9 s; 10.1 s; 1,124 MiB |
| The same at 1.5M flows/s | 261,000; 84 ms and 2.2 s; 5.7 s; 759 MiB |
| A backlog on the 24 machines | 13.2M, 11.8M and 13.4M flows/s |
| 240 local nodes at 750,000 flows/s; 24 at that rate; 24 at 75,000 | 413,000; 1,241,000; 803,000 flows per CPU-second |
