# The cost of the completeness proof

fb20cf84 (0.4.0) against 7004a479, which has the message ranges, the profiles and the memory budget, but no speed work. Release builds ran
alternately on an otherwise idle guest with 32 cores. Every report was exact.

    splitpath bench --input ipfix --preset carrier --exporter-style router --taps 4 --nodes 4 --rate 250000 --duration 90s \
        --start 2027-01-04T00:59:00Z --hot-key-share 0.1 --seed 77

| flows per CPU-second | run 1 | run 2 | run 3 | median |
|---|---|---|---|---|
| fb20cf84 | 558,867 | 584,970 | 460,871 | 558,867 |
| 7004a479 | 528,000 | 419,742 | 472,415 | 472,415 |

The ratio of the medians is 0.845. The host was contended in three of the six runs, and the ranges overlap. The one pair without contention suggests
a regression of 5 to 10%, in the taps. The single changes were not timed against their parents, except the memory budget (-1 to +5% of a node's CPU).

7004a479 marked 8 intervals. The likely cause is that `--start` put the exporters' clocks 6 days behind; that was not confirmed.
