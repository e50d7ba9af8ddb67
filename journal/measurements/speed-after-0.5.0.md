# The speed work after 0.5.0, against e35d99d9

All builds have the `quick` profile. Old and new ran alternately, three times each, on 32 vCPUs of an AMD EPYC that ran nothing else. Its host had other tenants.
The tables from before the work are [whole-hour-of-0.5.0](whole-hour-of-0.5.0.md) and [network-cost-of-0.5.0](network-cost-of-0.5.0.md).

## 100 links with 5,000 networks

```sh
python3 scripts/measure_live.py --binary NEW --collector BUILD --nodes 8 --rounds 1 -- --input ipfix --preset carrier --exporter-style router \
    --taps 100 --rate 3000000 --duration 60s --start 2027-01-04T00:59:30Z --hot-key-share 0.1 --networks 5000 [--network-table] --seed 81002
```

Each link has its own tap and exporter. A run includes the close of two hours, and the start of 100 taps, but no late records. Figures are thousands of flows per CPU-second.
A star marks a run that was not exact.

| Flows/s; nodes | Networks | New build | e35d99d9 | New | Ratio of the medians (target 1.5) |
|---|---|---|---|---|---|
| 1.5M; 4 | stated | a04fc469 | 257, 288, 304 | 453, 433, 455 | 1.58 |
| 1.5M; 4 | table | a04fc469 | 399, 353, 392 | 472, 415, 459 | **1.17** |
| 3M; 8 | table | 921d5307 | 359\*, 412, 406 | 506, 517\*, 510\* | **1.26** |
| 3M; 8 | table | 89f49bb3 | 339, 360\*, 386 | 419, 541, 483 | **1.34** |
| 3M; 8 | stated | 89f49bb3 | 276, 286\*, 310\* | 431\*, 479\*, 537\* | 1.67 |

The runs at 1.5M flows/s, with seed 81006, came last and were all exact. In them the taps took 1,250 to 1,310 ns per flow, and the nodes 900.

**Half of the runs at 3M flows/s were not exact,** with both builds. Where the cause was printed, a tap's socket had dropped datagrams. In three runs, about half of the links were partial. In the series
with 89f49bb3, the vCPUs waited for the host for 16 to 1,073 s in each round of 5 minutes, and the exporters took 9 of the cores. That probably caused the drops, but it was not traced.

## Other jobs

[networks-and-mixes.sh](../experiments/release-comparison/networks-and-mixes.sh), in the same series with 89f49bb3. These jobs ran side by side on separate cores, and were all exact.
Runs of one build differ by up to 30%, so only the correction's ranges are apart.

| Job | e35d99d9 | New | Ratio of the medians |
|---|---|---|---|
| **Thousand flows per CPU-second** | | | |
| Router | 726, 903, 880 | 732, 953, 871 | 0.99 |
| Repeating router | 758, 950, 908 | 752, 979, 914 | 1.01 |
| Probe | 771, 933, 919 | 765, 995, 870 | 0.95 |
| **ns per flow** | | | |
| Default mix | 963, 780, 790 | 732, 625, 709 | 0.90 |
| Regular expressions | 1,144, 1,001, 987 | 1,036, 825, 919 | 0.92 |
| One-way flood | 468, 492, 468 | 517, 472, 445 | 1.01 |
| Unique names | 821, 837, 821 | 885, 768, 850 | 1.04 |
| Port reuse | 804, 710, 686 | 742, 616, 755 | 1.05 |
| Hot keys | 929, 806, 752 | 843, 641, 834 | 1.03 |
| Mostly split | 957, 856, 804 | 858, 724, 850 | 0.99 |
| Long export timeout | 949, 825, 797 | 744, 754, 857 | 0.91 |
| Sparse days | 3,531, 2,908, 2,667 | 3,005, 2,615, 2,823 | 0.97 |
| **CPU-seconds** | | | |
| CSV replay of 20M flows | 23.6, 22.1, 21.6 | 22.6, 18.0, 19.5 | 0.88 |
| Correction by 925,000 late halves | 2.4, 2.1, 2.1 | 1.9, 1.8, 2.0 | 0.90 |

## Where the time goes

The median runs at 3M flows/s, in ns per flow. The limit is that of [where-the-time-goes](where-the-time-goes.md), plus 35 to 47 for networks.

| | taps | nodes | total | times the limit of about 480 |
|---|---|---|---|---|
| Stated, e35d99d9 | 1,530 | 1,970 | 3,500 | 7.3 |
| Stated, new | 1,210 | 880 | 2,090 | 4.4 |
| Table, e35d99d9 | 1,070 | 1,700 | 2,780 | 5.8 |
| Table, new | 1,090 | 980 | 2,070 | 4.3 |

A profile of 921d5307 with the table gave the taps' `source` threads about 500, their `receiver` threads 250, and the nodes' saving 90. No function had over 50. The product used 6 of the 32 cores, and
otherwise waited for input. This run has one machine, so it has no phases by machine; [site-loss](site-loss.md) has those at 6M flows/s.

## What stands in the way

- **Taps are half of the time, and gained nothing without stated networks.** A quarter of theirs is the kernel's receive path, and the rest is flat: see [link-groups](../design/link-groups.md) and [intake-cost](../design/intake-cost.md).
  Fewer wake-ups saved 3 to 5%, but cost a quiet socket its tolerance for bursts.
- **A table still adds about 300 ns in the nodes:** three misses of the cache and TLB for each flow, and cells that are encoded up to five times ([network-sums](../design/network-sums.md)).
- **Each link has its own batches and blocks.** In one tap, 100 links therefore take about 1.5 times the CPU per record of four. Only a batch that carries several links would change that.
