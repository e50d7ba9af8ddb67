# Speed against earlier releases, Flink and nfcapd

[docs/performance.md](../docs/performance.md) has the methods. This entry has every run, in order.

## 0.3.0 (`65c7732`) against 0.2.0 (`437620a`) and 0.1.0 (`a523f5e`)

All ran on one idle guest with 32 vCPUs of an AMD EPYC (family 25, no AVX-512). All reports were exact, and nfcapd's packet totals
equalled the export's. Each live export had 37.4M flows in 71.8M records, with a random seed. Fixes after `65c7732` were not timed.

| live, 300 s | collector | CPU-seconds in taps | in nodes | thousand records per tap CPU-second | thousand flows per CPU-second |
|---|---|---|---|---|---|
| router | 0.3.0 | 31.7, 29.72, 30.44 | 27.59, 22.05, 22.65 | 2265, 2416, 2359 | 631, 723, 705 |
| router | 0.2.0 | 44.63, 39.96, 42.68 | 35.7, 26.94, 26.4 | 1609, 1797, 1682 | 466, 559, 542 |
| router | 0.1.0 | 89.57, 73, 74.54 | 32.35, 22.64, 23.44 | 801, 983, 963 | 307, 391, 382 |
| router | nfcapd | 69.2, 47.85, 49.03 | none | 1037, 1501, 1464 | 541, 782, 763 |
| repeating-router | 0.3.0 | 31.2, 28.84, 29.85 | 27.41, 21.74, 22.43 | 2302, 2490, 2405 | 638, 740, 716 |
| repeating-router | 0.2.0 | 42.43, 39.47, 40.97 | 35.87, 27.21, 27.25 | 1692, 1819, 1752 | 478, 561, 548 |
| repeating-router | 0.1.0 | 74.45, 61.03, 61.83 | 32.31, 23.41, 23.49 | 964, 1176, 1161 | 350, 443, 438 |
| repeating-router | nfcapd | 70.7, 49.21, 50.71 | none | 1015, 1459, 1416 | 529, 760, 738 |
| probe | 0.3.0 | 29.17, 27.38, 28.3 | 29.77, 24.17, 24.49 | 2461, 2623, 2537 | 635, 726, 709 |
| probe | 0.2.0 | 38.79, 35.23, 36.8 | 37, 28.81, 28.28 | 1851, 2038, 1951 | 494, 584, 575 |
| probe | 0.1.0 | 81.71, 67.89, 69.52 | 34.26, 24.36, 24.16 | 878, 1057, 1033 | 322, 405, 399 |
| probe | nfcapd | 45.56, 29.18, 32.48 | none | 1576, 2461, 2211 | 821, 1283, 1152 |

| replay | program | CPU-seconds | wall seconds | MiB |
|---|---|---|---|---|
| CSV | 0.3.0 | 25.3, 24.82, 24.53 | 3.22, 3.23, 3.3 | 354, 355, 387 |
| CSV | 0.2.0 | 33.87, 33.11, 32.17 | 3.12, 3.15, 3.15 | 297, 293, 270 |
| CSV | 0.1.0 | 31.52, 30.82, 30.3 | 3.92, 3.74, 3.69 | 272, 259, 276 |
| CSV | The baseline `5021830`, without TLS | 38.73, 36.8, 35.76 | 3.57, 3.2, 3.29 | 363, 377, 387 |
| CSV | Flink 2.4.0 | 143.97, 146.72, 154.44 | 13.65, 13.78, 14.4 | 17047, 17452, 17696 |
| Binary trace | 0.3.0 | 21.91, 20.5, 20.82 | 3.36, 3.14, 3.2 | 381, 339, 356 |
| Binary trace | 0.2.0 | 23.97, 23.16, 23.92 | 3.09, 2.94, 3.05 | 299, 279, 285 |
| Binary trace | 0.1.0 | 19.98, 19.75, 20.87 | 3.39, 3.3, 3.58 | 269, 262, 300 |

| mix | ns per flow | of which in nodes | bytes per flow and copy |
|---|---|---|---|
| default | 722, 745, 719 | 475, 495, 471 | 23.7, 23.7, 23.7 |
| regex-rules | 883, 901, 873 | 580, 614, 581 | 26.2, 26.2, 26.2 |
| one-way-flood | 469, 462, 473 | 308, 309, 310 | 15.9, 15.9, 15.9 |
| unique-names | 854, 867, 834 | 563, 574, 546 | 31.7, 31.7, 31.7 |
| port-reuse | 692, 694, 688 | 459, 472, 462 | 22, 22, 22 |
| hot-keys | 813, 815, 802 | 522, 524, 530 | 26.7, 26.7, 26.7 |
| mostly-split | 836, 884, 866 | 577, 604, 591 | 30.4, 30.4, 30.4 |
| long-export | 803, 829, 810 | 555, 584, 559 | 25.3, 25.3, 25.3 |
| sparse-days | 2432, 2642, 2588 | 1771, 1851, 1849 | 37.4, 37.4, 37.4 |

| save latency, ms | p50 | p99 | worst | report | bytes per flow and copy |
|---|---|---|---|---|---|
| 0.3.0 | 5.7, 5.7, 7.2 | 9.6, 11.6, 10.8 | 9.8, 13, 11.9 | 95, 113, 97 | 20, 20, 20 |
| 0.2.0 | 5.7, 5.9, 6.9 | 10.1, 12.8, 10.6 | 10.4, 14, 13.8 | 112, 115, 120 | 20, 20, 20 |

Every collector was slower in the first live run, and nfcapd most of all. The cause is unknown. That run has the best ratios, and is the
only one in which a tap reached twice nfcapd's rate, for the two routers.

The targets for live IPFIX, a tap, files and sparse traffic are missed. [columnar-decoder.md](columnar-decoder.md),
[spool-speed.md](spool-speed.md), [node-speed.md](node-speed.md) and [text-parsing.md](text-parsing.md) have the profiles and next steps.

## 0.2.0 (`a994070`) against 0.1.0 (`a523f5e`), the baseline, Flink and nfcapd

These live runs alternated, with 4 taps and 4 nodes at 250,000 flows/s and no exporter style: 22.4M flows in 50.2M records in 90 s.
The other live inputs and the backlog were not measured again for 0.3.0. All ran on one idle guest:
32 vCPUs of an AMD EPYC (family 25, no AVX-512), 125 GiB, Linux 6.18, ext4. All reports were exact, and nfcapd stored every record.

### Runs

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

### The nodes use more CPU than a523f5e's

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

### Figures of a523f5e and builds shortly before it that were not measured again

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

### File formats

Million records per CPU-second of one tap, by `perf stat splitpath tap` on files of 1M rows, on a Zen 5 guest with AVX-512. The
figures are from `quick` builds shortly before `a523f5e`, without the check for repeated input. Use them only to compare formats.

| Binary trace | CSV | With RFC 3339 times | With zstd; gzip | JSON Lines | nfdump CSV; JSON | IPFIX |
|---|---|---|---|---|---|---|
| 5.9–10.8 | 4.1–5.0 | 3.0–4.8 | 1.6–2.8; 1.4–2.1 | 1.8–3.4 | 0.9–1.4; 1.7–2.2 | 1.3–1.7 |

### Statements

`journal/experiments/time-statement.py BINARY DIRECTORY month|year` times the statement of 24 links and 400 applications on
two nodes, by command line and HTTP. The figures are those of 0.1.0, on the Zen 5 guest.

| Seconds | Target | Cold | Warm |
|---|---|---|---|
| A month, all links | 1 | 0.22–0.24 | 0.18–0.19 |
| A month, one group | 1 | 0.42–0.44 | 0.35–0.38 |
| A year, with 100 of the applications in each link and hour | 10 | 2.2–2.7 | 1.9–2.5 |
