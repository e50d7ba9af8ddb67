# The cost of the remote AS, evidence and reverse link

All figures are from the `quick` profile on a machine with three to four runnable threads per core, which inflates cache misses most. Repeat them on an idle one.
The code is `7d3e15a4`. The runs of `join_cost` also had a table of sums with prefetched slots, so `7d3e15a4` itself is probably slower than they show.

## CPU time per flow

`join_cost --taps 8 --rate 33000`, with the variants at once on the same cores. Each figure is a median, in ns per flow. The table has a million prefixes.

| Variant | Join and totals, 60 s | All stages | Join and totals, 5 minutes with `--live` | All stages |
|---|---|---|---|---|
| `--no-dimensions` | 108 | 663 | 127 | 901 |
| No table | 119 | 689 | 155 | 982 |
| `--servers-per-network 16` | 316 | 801 | 285 | 1,055 |
| `--servers-per-network 1` | | | 616 | 1,420 |

The stages that the variants share differed by up to 20%, so only the first column of each pair compares.

- **With a table, the target of 10% is missed:** 17 to 31% of all stages, and 54% with a network for each server. Half of `resolve_addresses` waits for the nodes of the tree, and a quarter for the sums.
  With many networks, the sums are emptied often, and merging the totals costs as much again.
- **Without one, the target of 2% is not shown:** 1.7 to 3.1%, within the noise. Sparse traffic (24 taps, 77 flows/s) is clearly slower than in 0.4.0. There, `Joiner::limit_memory` calls
  `SparseCells::count_bytes` after each interval, which walks all runs. A running count would remove that.

## The exporter's AS numbers

`splitpath bench --input ipfix --preset carrier --exporter-style router --nodes 2 --taps 2 --rate 125000 --duration 60s`, with [a generator that states AS numbers](../experiments/networks/README.md).
The four variants ran at once on four cores of a loaded machine, with the seeds 71 and 72. All reports were exact. CPU time is in ns per flow.

| Variant | Taps | Nodes | Both | Log bytes per flow |
|---|---|---|---|---|
| `de49bce6`, which ignores the elements | 930, 950 | 570, 579 | 1,500, 1,529 | 20.7 |
| The exporter states 0 | 1,040, 982 | 648, 595 | 1,688, 1,577 | 20.7 |
| 300 networks | 1,130, 1,115 | 905, 948 | 2,035, 2,063 | 23.1 |
| 5,000 networks | 1,423, 1,354 | 1,220, 1,197 | 2,643, 2,551 | 25.4 |

With 0, the nodes do the same work as before, so their difference shows the noise.

## The size of a report

`scripts/measure_networks.py --runs 1 -- --preset=carrier --taps=8 --rate=1000`, on three nodes. At this rate, the CPU time includes much fixed cost, such as compiling the table on each node.

| Variant | Bytes of the report | ns per flow in nodes | s to import |
|---|---|---|---|
| No table | 4,559,950 | 1,667 | |
| A network for each service | 5,434,230 | 2,998 | 2.8 |
| A network for each server | 5,105,204 | 3,378 | 2.7 |

## Queries of a month

`measure_planning networks`: 24 links, 100 applications and 2,000 networks. Five runs each.

| Query | Median (range) in s |
|---|---|
| `traffic --group-by remote-as`, with a target of 2 s | 0.45 (0.43–0.54) |
| `traffic --group-by link,remote-as` | 3.6 (3.3–4.0) |
| `traffic --group-by label,remote-as` | 32 (27–33) |
| `savings` of one link | 3.4 (2.8–4.1) |
| `savings` of all 24 links as a group | 23 (22–30) |

The last three read the finest level of every hour. A level with 5-minute samples and without labels would shorten `savings`.
