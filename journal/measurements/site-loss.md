# The loss of a site at 6M flows/s

## Questions that need separate machines

One machine has neither the memory nor the cores for this load and its exporters, and loopback hides the transfers between sites.

1. If the leader's site is killed at the close, for what do the survivors wait until the report?
2. If it is killed two minutes earlier and returns at the close, while late records need a correction, for what do they wait then?
3. After the changes, does the report follow the last watermark within 20 s in both cases, exact and without a lost datagram?

## Method

```sh
TRAFFIC="--input ipfix --preset carrier --exporter-style router --hot-key-share 0.1 --taps 100 --rate 6000000 --start 2027-01-04T00:52:00Z --duration 12m"
PREPARE="python3 scripts/measure_cluster.py --site site prepare --nodes gw1@east,...,gw24@north --product-cores 2 --engine memory_budget_bytes=6442450944"
$PREPARE --kill leader-zone@-0.5 -- $TRAFFIC --late-one-in 1000 --seed 7101                                                  # A
$PREPARE --kill leader-zone@-120 --restart-delay 120 -- $TRAFFIC --late-one-in 1000,1000000 --lateness 60s,3m --seed 7102    # B
```

The machines are those of [where-the-time-goes](where-the-time-goes.md): 24 of 4 cores, of which a node and its taps have two. Only the nodes are killed. The builds have the `quick`
profile. Each column is one run, on new machines and with a new seed. In each, some machine lost 19 to 52% of its time to the hypervisor.

*Before* is ae41d04f. *Shared* has the changes of [site-loss](../design/site-loss.md) except the send buffer, the queued uploads and most of K41's fix. *All* has them all.
The later builds also have other speed work of that time.

## Time against the limit

| | A before | A shared | A all | B before | B shared | B all |
|---|---|---|---|---|---|---|
| Last watermark to report, s (target 20) | 34.8 | 27.2 | **17.1** | 88.8 | **22.4** | **44.5** |
| Compared with the ground truth | exact | run ended first | exact | run ended first | exact | exact |
| Dropped datagrams | 0 | 0 | 0 | 0 | 0 | 0 |
| Save p99 until the report; worst, ms | 130; 456 | 146; 305 | 260; 652 | 141; 1,024 | 122; 375 | 88; 367 |
| Worst save of the whole run, ms | 757 | | 882 | | 787 | 829 |
| Largest node, MiB | 4,654 | | 4,448 | | 4,383 | 4,483 |

A's limit with a replay is about 7 s: an election of 2 s, 610 MB for each survivor at the tunnel's best 250 MB/s, two joins of 0.7 s, and 0.8 s for the publication.
B's is 0.8 s plus the scan of ten slices, which is 3.5 s on 32 cores at 60 ns per flow.

A further run of B with all changes was discarded. One machine lost 55% of its time, its exporters fell behind, and the hour did not close within the run.

## Phases

Seconds after the last watermark until half of the 16 survivors, 90% and the last had finished.

| A | before | shared | all |
|---|---|---|---|
| The site is marked down | 2.3 | 2.4 | 2.5 |
| Load the checkpoint | 12.5, 17.0, 18.1 | 12.1, 18.9, 21.4 | 9.6, 11.7, 12.3 |
| Fetch the first step | 10.4, 10.8, 10.8 | 10.8, 16.6, 20.3 | 7.1, 7.7, 8.2 |
| Fetch the closing step | 23.6, 28.0, 28.0 | 23.0, 23.0, 23.1 | 11.9, 12.1, 12.5 |
| The last commit | 32.2 | 25.3 | 14.3 |
| Publish | 34.7 | 27.2 | 17.0 |
| Why the last was last | it lost 33% to the hypervisor | a healthy machine at the site of one that lost 50% | it lost 37% |

| B | before | shared | all |
|---|---|---|---|
| The closing span's last commit | 79.2 | 10.7 | 8.2 |
| The first stage ends | 18.1, 20.8, 24.6 | 8.8, 9.0, 9.5 | 13.9, on one owner; it began 13 s before the watermark |
| The last stage ends | 68.0, 68.2, 68.5 | 17.7, 17.8, 18.0 | 23.2, 23.3, 23.3 |
| The correction is committed | 86.5 | 19.1 | 25.6 |
| A second correction, on one owner | | | 41.4 |
| Publish | 88.8 | 22.1 | 44.1 |

In the last run, a correction from before the close was still running. The records that arrived meanwhile needed a second one. Both began with so few keys that one owner took
the stage, for 26.5 and 12.4 s. The four distributed stages together took 9.4 s.

## What the machines did

Shares of the product's cores on all 24 machines, from the last watermark to the report. A third of them have only taps, or a node without partitions.

| | computing | receiving datagrams | sending and requests | disk access | idle | waiting for |
|---|---|---|---|---|---|---|
| A before | 23.1% | 2.3% | 7.2% | 4.6% | 62.8% | reservations, and the slowest holder |
| A shared | 17.6% | 2.7% | 6.8% | 3.4% | 69.5% | transfers from the slowest holder |
| A all | 18.7% | 2.3% | 7.8% | 4.0% | 67.1% | the slowest holder, then the leader |
| B before | 27.4% | 1.6% | 7.4% | 9.0% | 54.6% | the slowest holder's repeated reads |
| B shared | 22.8% | 2.8% | 4.7% | 4.7% | 65.1% | the slowest holder's scan |
| B all | 18.0% | 2.3% | 4.6% | 4.5% | 70.6% | one owner's stages |
