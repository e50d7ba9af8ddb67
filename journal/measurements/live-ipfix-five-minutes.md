# Live IPFIX in runs of 300 s, with the socket guard

fb20cf84 (0.4.0) against e78c300b. Release builds ran alternately on an otherwise idle guest with 32 cores, the four styles side by side,
each on 8 cores and in its own network namespace, with `net.core.rmem_max` at 4 MiB. Each run had 74,885,583 flows.
Every report was exact in version 1, and e78c300b marked no interval. The summary of fb20cf84 does not count marks.

    splitpath bench --input ipfix --preset carrier --exporter-style STYLE --taps 4 --nodes 4 --rate 250000 --duration 300s \
        --start 2027-01-04T00:57:00Z --hot-key-share 0.1 --seed 48611

| thousand flows per CPU-second | fb20cf84 | e78c300b | ratio of medians | log bytes per flow and copy | save p99, ms | tap; node, peak MiB |
|---|---|---|---|---|---|---|
| router | 606, 665, 646 | 943, 902, 882 | 1.40 | 29.2 to 22.8 | 19 to 36 | 191 to 183; 761 to 673 |
| repeating router | 594, 650, 641 | 870, 852, 834 | 1.33 | 29.3 to 22.8 | 21 to 26 | 145 to 191; 744 to 686 |
| probe | 701, 772, 740 | 934, 911, 887 | 1.23 | 31.8 to 27.7 | 18 to 25 | 181 to 178; 827 to 750 |
| no style | 518, 548, 554 | 693, 663, 654 | 1.21 | 43.3 to 36.9 | 16 to 25 | 97 to 167; 839 to 711 |

The last three columns are medians. The geometric mean of the three styles rose 1.32 times, **which misses the target of 2**.
Without a style, the ratio of 1.21 **misses the target of 1.6**.

| CPU-seconds | taps, fb20cf84 | taps, e78c300b | nodes, fb20cf84 | nodes, e78c300b |
|---|---|---|---|---|
| router | 73.0, 70.6, 72.7 | 45.0, 48.1, 48.5 | 50.5, 42.1, 43.1 | 34.4, 34.9, 36.4 |
| repeating router | 75.4, 72.9, 73.5 | 51.4, 53.1, 53.5 | 50.6, 42.3, 43.4 | 34.8, 34.8, 36.3 |
| probe | 53.3, 51.9, 53.5 | 41.6, 43.3, 43.9 | 53.5, 45.1, 47.7 | 38.6, 38.9, 40.4 |
| no style | 76.4, 74.0, 73.2 | 58.0, 60.3, 61.0 | 68.2, 62.7, 61.8 | 50.1, 52.6, 53.6 |

The nodes' median CPU time fell by 16 to 20%, and the taps' by 28 to 34% for routers and by 19% otherwise. Taps take 53 to 60% of what remains.

The host was contended in the third run of e78c300b: the guest's CPUs waited 14.9 s for it, against 1.5 to 2.6 s in the other five.
That run was its slowest in every style, with a save p99 of 31 to 51 ms (22 to 36 ms in its other runs, 14 to 22 ms for fb20cf84).
In the first run of fb20cf84, the nodes took 9 to 20% more CPU time than in its other two, without such waiting. The cause is unknown.
For e78c300b, the p99 from the arrival of a batch's oldest input to its save was 880 to 918 ms. fb20cf84 does not report it.

The taps' CPU time includes their socket guards, because a tap reaps its guard when it stops. After 290 s, all 16 guards were running, each with
under 1 CPU-second and at most 13 MiB resident. A tap's peak memory excludes its guard.

Besides the warning about the UDP receive buffer, each style logged four lines per run. The last was always the warning that the export times differ
from the tap's clock, as `--start` is in the past. Without a style, the second and third run of e78c300b logged a fifth line, which was not kept.

e78c300b had a [rate limit on the sampled halves](../design/half-tracking.md), which let a router's tap defer its spool. It was undone afterwards, and the cost of that is not measured.
