# 0.5.0 against 0.4.0

Release builds ran alternately with fb20cf84 (0.4.0), three times each, on an otherwise idle guest with 32 vCPUs of an AMD EPYC.
The scripts are in [release-comparison](../experiments/release-comparison). Every report was exact.

## Batch jobs

`batch-jobs.sh` runs four groups of jobs side by side, each on 8 cores. The later build is de49bce6 with 1617fdb0 and fb4bf027. It precedes the reading of remote AS numbers.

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
