# Speed against earlier releases, Flink and nfcapd

[docs/reference/performance.md](../../docs/reference/performance.md) has the methods. This entry has every run, in order.

## 0.3.0 (`f6d663c`) against 0.2.0 (`437620a`) and 0.1.0 (`a523f5e`)

All ran on one idle guest with 32 vCPUs of an AMD EPYC (family 25, no AVX-512). All reports were exact, and nfcapd's packet totals
equalled the export's. Two later fixes to the comparison of files, `0cd1d67` and `8794b84`, were timed only on another machine.

Each run sent its live export twice, with the seeds 27543, 11494 and 29650. 0.3.0 was first in runs 1 and 3, and 0.1.0 in run 2. The page
cache was filled once beforehand, since a guest's first access to a page is slow.

| live, 300 s | collector | CPU-seconds in taps | in nodes | thousand records per tap CPU-second | thousand flows per CPU-second |
|---|---|---|---|---|---|
| router | 0.3.0 | 27.65, 32.07, 23.78 | 21.77, 22.71, 18.68 | 2597, 2239, 3020 | 757, 683, 881 |
| router | 0.2.0 beside 0.3.0 | 44.01, 50.94, 37.63 | 29.28, 31.42, 25.34 | 1631, 1409, 1908 | 510, 454, 594 |
| router | nfcapd beside 0.3.0 | 47.05, 55.19, 43.7 | none | 1526, 1301, 1643 | 795, 678, 856 |
| router | 0.1.0 | 88.25, 71.16, 84.38 | 27.08, 22.81, 26.27 | 813, 1009, 851 | 324, 398, 338 |
| router | 0.2.0 beside 0.1.0 | 46.12, 38.8, 46.09 | 30.74, 25.97, 29.42 | 1557, 1851, 1558 | 487, 578, 495 |
| router | nfcapd beside 0.1.0 | 48.81, 41.98, 49.33 | none | 1471, 1710, 1456 | 767, 891, 759 |
| repeating-router | 0.3.0 | 27.69, 31.88, 23.59 | 21.33, 22.26, 18.57 | 2593, 2252, 3044 | 763, 691, 888 |
| repeating-router | 0.2.0 beside 0.3.0 | 42.24, 49.36, 36.79 | 28.91, 31.03, 25.35 | 1700, 1455, 1951 | 526, 465, 602 |
| repeating-router | nfcapd beside 0.3.0 | 49.4, 56.95, 44.09 | none | 1454, 1261, 1628 | 758, 657, 849 |
| repeating-router | 0.1.0 | 72.59, 59.64, 71.39 | 27.22, 22.34, 26.59 | 989, 1204, 1006 | 375, 456, 382 |
| repeating-router | 0.2.0 beside 0.1.0 | 44.11, 37.97, 44.52 | 29.39, 26.35, 29.58 | 1628, 1891, 1613 | 509, 582, 505 |
| repeating-router | nfcapd beside 0.1.0 | 49.88, 42.3, 52.13 | none | 1439, 1697, 1377 | 750, 885, 718 |
| probe | 0.3.0 | 25.31, 29.45, 21.82 | 22.86, 24.44, 19.86 | 2838, 2438, 3291 | 777, 694, 898 |
| probe | 0.2.0 beside 0.3.0 | 37.93, 44.36, 32.71 | 31.39, 32.58, 26.74 | 1893, 1619, 2195 | 540, 486, 629 |
| probe | nfcapd beside 0.3.0 | 31.14, 36.26, 28.22 | none | 2306, 1980, 2545 | 1202, 1032, 1326 |
| probe | 0.1.0 | 82.4, 67.32, 78.96 | 28.02, 23.59, 27.5 | 871, 1066, 909 | 339, 411, 351 |
| probe | 0.2.0 beside 0.1.0 | 39.47, 34.5, 40.47 | 32.84, 27.49, 31.98 | 1819, 2081, 1774 | 517, 604, 516 |
| probe | nfcapd beside 0.1.0 | 30.35, 27.55, 32.89 | none | 2366, 2606, 2183 | 1233, 1358, 1138 |

| replay | program | CPU-seconds | wall seconds | MiB |
|---|---|---|---|---|
| CSV | 0.3.0 | 22.5, 25.25, 26.35 | 3.09, 3.65, 4.25 | 258, 249, 278 |
| CSV | 0.2.0 | 30.69, 36.5, 35.12 | 3.17, 3.77, 3.53 | 267, 270, 289 |
| CSV | 0.1.0 | 28.62, 33.8, 32.83 | 3.76, 4.57, 4.59 | 263, 291, 287 |
| CSV | The baseline `5021830`, without TLS | 35.63, 38.69, 39.01 | 3.24, 3.48, 3.69 | 334, 393, 361 |
| CSV | Flink 2.4.0 | 146.82, 160.52, 180.25 | 13.76, 15.09, 16.73 | 17487, 17466, 17383 |
| Binary trace | 0.3.0 | 18.36, 20.03, 20.88 | 2.91, 3.23, 3.41 | 267, 266, 236 |
| Binary trace | 0.2.0 | 21.56, 25.64, 26.49 | 2.82, 3.4, 4.08 | 290, 294, 292 |
| Binary trace | 0.1.0 | 18.84, 22.01, 22.07 | 3.23, 3.98, 4.02 | 262, 281, 275 |

| mix | ns per flow | of which in nodes | bytes per flow and copy |
|---|---|---|---|
| default | 597, 720, 737 | 392, 466, 489 | 24.1, 24.1, 24.1 |
| regex-rules | 794, 905, 937 | 528, 609, 616 | 26.6, 26.6, 26.6 |
| one-way-flood | 437, 480, 490 | 294, 325, 331 | 16, 16, 16 |
| unique-names | 760, 855, 904 | 494, 549, 587 | 32.2, 32.2, 32.2 |
| port-reuse | 593, 681, 709 | 402, 460, 486 | 22.2, 22.2, 22.2 |
| hot-keys | 715, 774, 803 | 481, 502, 525 | 27.2, 27.2, 27.2 |
| mostly-split | 764, 834, 817 | 523, 552, 561 | 30.8, 30.8, 30.8 |
| long-export | 737, 797, 832 | 513, 550, 559 | 26.3, 26.3, 26.3 |
| sparse-days | 2501, 2685, 2932 | 1801, 1977, 2129 | 38.5, 38.5, 38.5 |

| save latency, ms | p50 | p99 | worst | report | bytes per flow and copy |
|---|---|---|---|---|---|
| 0.3.0 | 5.4, 6, 7.4 | 10.2, 10.2, 15.9 | 10.6, 11.5, 16.4 | 116, 180, 139 | 20.1, 20.1, 20.1 |
| 0.2.0 | 5.6, 6.8, 6.3 | 11.3, 12.8, 12.8 | 13.4, 13.6, 14.1 | 115, 157, 148 | 20, 20, 20 |

**The host was contended.** The vCPUs together waited 203, 288 and 133 s for it, in runs of 12 minutes. On identical traffic, 0.2.0 was 1.04,
0.80 and 1.20 times as fast beside 0.3.0 as beside 0.1.0, and nfcapd 1.01, 0.75 and 1.16 times. So the alternating ratios of 0.3.0 to 0.1.0 are
far apart: 2.22, 1.64 and 2.49. Normalized by 0.2.0, they are 2.13, 2.06 and 2.07. The replays and mixes have no such control.

| ratio of 0.3.0 | target | `65c7732` | `f6d663c` | result |
|---|---|---|---|---|
| live IPFIX to 0.2.0, simultaneous | 2.05 | 1.28 | 1.46 | missed |
| live IPFIX to 0.1.0 | 3 | 1.77, simultaneous | 2.22 alternating, 2.07 normalized | missed |
| a tap to nfcapd | 2 | 1.46 | 1.56 | missed |
| CSV to Flink | 8 | 5.91 | 6.36 | missed |
| CSV to 0.1.0 | 1.5 | 1.24 | 1.30 | missed |
| binary trace to 0.1.0 | 1.5 | 0.96 | 1.10 | missed |
| cost of sparse traffic to the default mix | at most 2 | 3.58 | 3.73 | missed |

The other mixes and the stored bytes meet their targets. Save latency is no higher than 0.2.0's in the median, but was higher in run 3.
[vector-decoding.md](../design/vector-decoding.md), [spool-speed.md](../design/spool-speed.md), [save-cost.md](../design/save-cost.md), [vector-join.md](../design/vector-join.md),
[text-parsing.md](../design/text-parsing.md) and [traffic-mixes.md](traffic-mixes.md) have the profiles and next steps.

### `8794b84` on a busy Zen 5

The code with those two fixes ran three times on a guest with AVX-512, at a load average of 9 to 36. The live collectors received one export of 150 s
simultaneously, and the replays alternated. All results were exact.

| CPU-seconds | 0.3.0 | 0.1.0 | nfcapd | `5021830` | Flink |
|---|---|---|---|---|---|
| router | 26.5, 30.3, 28.6 | 66.3, 77.1, 71.5 | 28.7, 31.1, 29.3 | | |
| repeating-router | 25.2, 29.5, 26.6 | 54.5, 63.4, 58.9 | 28.6, 30.9, 29.1 | | |
| probe | 25.5, 29.3, 27.9 | 64.0, 74.1, 68.9 | 18.9, 20.9, 19.4 | | |
| CSV | 22.5, 22.1, 23.5 | 23.5, 24.0, 25.3 | | 37.7, 38.7, 39.1 | 249, 242, 281 |

Live, that is 2.39, 2.40, 2.39 times 0.1.0, and a tap is 1.69, 1.60, 1.60 times nfcapd. From CSV it is only 1.04 to 1.09 times 0.1.0, whose parser uses
AVX-512 here. Flink is much slower on this guest than on the idle one, so its ratio of 11 does not show that the target is met.

### Rotated files

A `quick` build of `8c6e5f2` ran both cases side by side, in five rounds on each of two idle guests of the same type. The output of the
first guest's first two rounds was truncated and never read. Times are CPU-seconds of the tap plus those of the nodes.

| guest, round | none late: rotated | concatenated | share | 1% late: rotated | concatenated | share |
|---|---|---|---|---|---|---|
| 1, 3 | truncated + 9.51 | 8.74 + 9.38 | 2.7% | truncated + 10.01 | 9.05 + 9.58 | 1.6% |
| 1, 4 | 9.25 + 9.90 | 8.97 + 9.79 | 4.0% | 8.98 + 10.18 | 8.93 + 9.52 | 7.2% |
| 1, 5 | 9.12 + 9.87 | 8.97 + 9.68 | 3.5% | 8.83 + 10.01 | 9.13 + 9.37 | 3.6% |
| 2, 1 | 9.84 + 16.11 | 10.20 + 16.20 | -3.5% | 10.00 + 18.42 | 9.87 + 18.10 | 3.1% |
| 2, 2 | 9.15 + 9.80 | 9.46 + 9.74 | -2.7% | 9.22 + 10.31 | 9.12 + 9.68 | 7.2% |
| 2, 3 | 10.21 + 10.72 | 9.45 + 10.30 | **10.7%** | 9.58 + 10.79 | 10.36 + 10.22 | -2.1% |
| 2, 4 | 9.78 + 9.89 | 9.89 + 9.85 | -0.8% | 11.18 + 10.37 | 9.56 + 10.15 | **15.7%** |
| 2, 5 | 9.61 + 9.79 | 9.63 + 9.75 | 0.3% | 9.19 + 10.52 | 9.35 + 9.78 | 5.8% |

The medians are 1.5% and 4.7%, against a target of 10%. In both rounds above it, most of the difference is in the tap.

## An earlier build of 0.3.0 (`65c7732`) against 0.2.0 (`437620a`) and 0.1.0 (`a523f5e`)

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

The targets for live IPFIX, a tap, files and sparse traffic are missed. [columnar-decoder.md](../design/columnar-decoder.md),
[spool-speed.md](../design/spool-speed.md), [node-speed.md](../design/node-speed.md) and [text-parsing.md](../design/text-parsing.md) have the profiles and next steps.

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
