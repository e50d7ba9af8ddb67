# 0.5.0 against 0.4.0

Release builds ran alternately with fb20cf84 (0.4.0), three times each, on an otherwise idle guest of a shared host, with 32 vCPUs of an AMD EPYC.
The scripts are in [release-comparison](../experiments/release-comparison).

## Live IPFIX

`live_jobs.py` ran a28ecc34, with each style on 7 cores, and the comparison with nfcapd on the other 4. Each style had about 75M flows in 300 s across an hour's close.
a28ecc34 precedes ff4d92f4, which tracks more halves if the active timeout is known. That cost is not measured.

**The host was overloaded for much of this set, so it gives no reliable ratio.** nfcapd does the same work in each run, and its CPU time varied by a factor of 2.4.

| in the order of the runs | 0.4.0 | 0.5.0 | 0.4.0 | 0.5.0 | 0.4.0 | 0.5.0 |
|---|---|---|---|---|---|---|
| seconds that the vCPUs waited for the host | 4,850 | 2,864 | 1,384 | 13 | 3 | 89 |
| router, thousand flows per CPU-second | 266 | 450 † | 337 | 507 | 501 | 925 |
| repeating router | 263 | 427 | 335 | 475 | 500 | 869 |
| probe | 275 † | 452 † | 388 | 521 | 584 | 924 |
| no style | 200 † | 329 † | 279 | 369 | 413 | 676 |
| loss marks of the four styles | | 1, 0, 4, 6 | | 0, 0, 4, 4 | | 0, 0, 3, 4 |
| save p99 of the four styles, ms | 1,423 to 2,568 | 508 to 625 | 329 to 478 | 160 to 178 | 55 to 59 | 206 to 288 |
| CPU-seconds for two routers: nfcapd | 108.4 | 72.8 | 73.7 | 70.5 | 58.5 | 45.4 |
| the same: taps and nodes | 139.7 | 82.1 † | 105.8 | 66.8 | 70.5 | 37.8 |

† Not exact. The taps logged missing input, so the likely cause is datagrams that were dropped while a receiver's vCPU did not run. Each such benchmark of 0.5.0 had loss marks.
The comparison with nfcapd does not count marks, and neither does 0.4.0.

- The ratio of the medians is 1.42 over the three styles, and 1.33 without a style. The last run's rates are within 3% of [those of e78c300b](live-ipfix-five-minutes.md) on a quiet host,
  where the ratios were 1.32 and 1.21. **Either way, the targets of 2 and 1.6 are missed.**
- **Exact runs of the probe and without a style had loss marks,** and e78c300b had none with another seed. The first guess was the [sample of halves](../design/half-tracking.md), whose rate limit was undone in between. That was wrong:
  with 5dc832a6, `status` gave the cause `meter` for the first interval of three of the probe's four links, within 15 s of the start (I12). Runs of 25 s had the same marks with de49bce6 and 5dc832a6:
  3 with this seed, and 2 with 48611. Probably equal records of the hot keys look like the copies of a second meter while few records have been seen. The run without a style was not examined.
- Saves were slow in the last run, although its CPU times were usual. The host's disk is the likely cause, but no run separated it from the code.

| the last run of each: 0.4.0; 0.5.0 | bytes written per flow by taps | by nodes, with two checkpoints | log bytes per flow and copy | tap's peak MiB | node's peak MiB |
|---|---|---|---|---|---|
| router | 178; 17 | 96; 79 | 29.1; 22.8 | 189; 175 | 813; 693 |
| repeating router | 182; 154 | 97; 79 | 29.3; 22.8 | 148; **202** | 826; 688 |
| probe | 115; 17 | 106; 94 | 31.8; 27.7 | 184; 183 | 821; 753 |
| no style | 187; 66 | 135; 118 | 43.4; 36.9 | 96; **162** | 883; 700 |

### Thirteen minutes

Beside the last run, two routers at 62,500 flows/s each sent to two nodes for 780 s, without a close. The report was exact and had no mark. The run did 1,037,000 flows per CPU-second,
its log took 23.3 bytes per flow and copy, and the peaks were 150 MiB for a tap and 793 for a node.

| bytes written per flow in minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| taps | 16 | 2 | 0 | 7 | 32 | 0 | 0 | 0 | 0 | 0 | 1 | 11 | 1 |
| nodes | 33 | 42 | 42 | 45 | 45 | 54 | 46 | 46 | 46 | 47 | 202 | 46 | 47 |

The last ten minutes average 68, against a target of 70. That excludes snapshots that were deleted before their write-back, up to 22 bytes per flow.
The guest writes dirty pages after 600 s. With the usual 30 s, a staging file of up to 57 MB would add an estimated 14 to 30, and **the target would be missed.**

### What stands in the way

A profile of a router at de49bce6 is flat. Decoding and packing take 28% of the samples, the receiver 21%, the join's threads 19%, and network, disk and Raft most of the rest.
Apart from the kernel's copy of a datagram, no function has 3%. The router's 1,080 ns per flow are 2.5 times the [floor of 440](where-the-time-goes.md), and no local change was found that gains more than the noise.
[intake-cost.md](../design/intake-cost.md#what-stands-in-the-way) and [vector-staging.md](../design/vector-staging.md#what-stands-in-the-way) list the remaining parts.

## Batch jobs

Every result was exact. `batch-jobs.sh` runs four groups of jobs side by side, each on 8 cores. The later build is de49bce6 with 1617fdb0 and fb4bf027. It precedes the reading of remote AS numbers.

| mix, ns per flow | 0.4.0 | 0.5.0 | ratio of medians | of which in nodes, medians | log bytes per flow and copy |
|---|---|---|---|---|---|
| default | 622, 639, 640 | 676, 624, 660 | 1.03 | 410; 393 | 24.1; 24.8 |
| regex rules | 817, 876, 829 | 946, 941, 980 | 1.14 | 591; 594 | 26.6; 27.3 |
| one-way flood | 452, 452, 450 | 491, 445, 476 | 1.05 | 309; 292 | 16.0; 17.7 |
| unique names | 781, 764, 781 | 931, 855, 832 | 1.09 | 510; 514 | 32.2; 32.8 |
| port reuse | 583, 597, 551 | 645, 616, 670 | 1.11 | 403; 386 | 22.2; 23.1 |
| hot keys | 722, 671, 602 | 797, 738, 739 | 1.10 | 436; 437 | 27.2; 26.6 |
| mostly split | 697, 690, 672 | 769, 760, 786 | 1.11 | 457; 483 | 30.8; 32.0 |
| long export | 597, 670, 615 | 712, 659, 797 | 1.16 | 426; 454 | 26.3; 26.5 |
| sparse days | 1,964, 1,932, 1,911 | 2,266, 2,208, 2,428 | 1.17 | 1,390; 1,730 | 38.5; 36.6 |

| CPU-seconds | 0.4.0 | 0.5.0 | ratio of medians | an earlier set: 0.4.0 | de49bce6 |
|---|---|---|---|---|---|
| CSV, 20M flows | 22.1, 20.3, 20.2 | 24.2, 21.6, 23.7 | 1.17 | 21.3, 20.7, 22.4 | 20.4, 23.6, 22.7 |
| Flink 2.4.0, right after that replay | 143, 168, 126 | 157, 157, 161 | 1.10 | 180, 140, 162 | 130, 152, 148 |
| backlog of 60M flows | 33.8, 37.0, 33.8 | 34.4, 33.0, 32.3 | 0.98 | 33.4, 32.0, 36.4 | 30.7, 29.6, 34.4 |
| the same, wall seconds | 6.5, 7.5, 6.6 | 6.8, 7.2, 6.8 | 1.04 | 6.4, 6.3, 7.0 | 5.9, 5.8, 6.9 |
| correction: 10 sampled records | 0.32, 0.36, 0.33 | 0.38, 0.39, 0.40 | 1.18 | 0.32, 0.31, 0.38 | 0.33, 0.34, 0.41 |
| correction: the other half of a live flow | 2.95, 3.01, 2.88 | 2.73, 2.79, 3.00 | 0.95 | 2.95, 2.93, 3.11 | 2.50, 2.72, 2.84 |
| correction: 924,431 late halves | 1.4, 1.5, 1.4 | 1.5, 1.4, 1.7 | 1.07 | 1.4, 1.5, 1.5 | 1.6, 1.9, 1.8 |

**The target that nothing is slower is missed.** Flink is the same program in both columns, so up to a tenth of a ratio may be the machine.
Over both sets, the median replay took 23.2 s against 21.0.

- Apart from sparse traffic, the nodes cost what they did, and the taps more. The generator and the CSV parser add one record at a time, so they lack the
  [vector staging](../design/vector-staging.md) of IPFIX, but pay for the pairing, the pages and the bytes by minute. Those three were not timed separately.
  The next step is to pass the parser's columns to `push_run`.
- Sparse traffic costs 3.4 times the default mix, against a target of 2. The [cells by evidence](../design/sparse-cell-groups.md) add to its [fixed costs](traffic-mixes.md).
- Corrections were 30 to 70% slower before their scan [hashed only the keys](../design/vector-pages.md). They now take 0.95 to 1.18 times as long.

### With the remote AS numbers

The same script, for 5a020787. The manual has these figures.

| | 0.4.0 | 0.5.0 | ratio of medians |
|---|---|---|---|
| default, ns per flow | 648, 709, 737 | 731, 708, 729 | 1.03 |
| regex rules | 920, 924, 907 | 1,106, 1,001, 950 | 1.09 |
| one-way flood | 433, 459, 468 | 502, 576, 530 | 1.15 |
| unique names | 824, 792, 898 | 954, 900, 861 | 1.09 |
| port reuse | 591, 637, 656 | 758, 727, 736 | 1.16 |
| hot keys | 766, 750, 732 | 820, 794, 834 | 1.09 |
| mostly split | 772, 762, 666 | 910, 798, 838 | 1.10 |
| long export | 778, 759, 622 | 762, 700, 784 | 1.00 |
| sparse days | 2,381, 2,227, 2,457 | 2,902, 2,309, 2,769 | 1.16 |
| CSV, CPU-seconds | 23.7, 22.7, 25.8 | 25.9, 24.7, 24.5 | 1.04 |
| Flink | 174, 183, 140 | 176, 147, 156 | 0.90 |
| backlog | 36.5, 39.3, 43.6 | 36.6, 31.3, 36.5 | 0.93 |
| the same, wall seconds | 7.1, 7.7, 8.8 | 7.9, 6.7, 7.7 | 0.99 |
| correction: 10 sampled records | 0.42, 0.41, 0.42 | 0.39, 0.42, 0.48 | 1.00 |
| correction: the other half of a live flow | 3.20, 3.18, 2.94 | 3.14, 2.90, 2.93 | 0.92 |
| correction: 924,431 late halves | 1.5, 1.4, 1.6 | 1.8, 1.7, 1.8 | 1.20 |
