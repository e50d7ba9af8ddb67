# The cost of the remote AS, evidence and reverse link

All figures are from the `quick` profile on a machine with three to four runnable threads per core, which inflates cache misses most. Repeat them on an idle one.
The first table is of `7d3e15a4`. The runs of `join_cost` also had a table of sums with prefetched slots, so `7d3e15a4` itself is probably slower than they show.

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

### Profile

The same command for 40 s under `perf record -e cpu-clock -F 1999`, with seed 81, on `5e4007e8` and after the changes below. Each cell has the samples with 0, 300 and 5,000 networks. The nodes and taps
took about 17,000 samples with 0. The added time is per flow and per dictionary entry, mostly in cache misses. No function that sorts, encodes or merges sparse cells is among the 50 that grew most.

| Function | Cause | Change | Before | After |
|---|---|---|---|---|
| `stage_rows` (tap) | The placement cache of 256 KiB is used whole | Prefetch a run's slots | 324, 660, 1,051 | 265, 338, 455, and up to 39 to prefetch |
| `Dictionary::intern_value` (tap) | Three dependent misses after each placement miss | Keep values of 8 bytes in the table | 0, 142, 715 | 0, 132, 587 |
| `Scatter::add_burst` (holder) | Blocks with many attributes were decoded | Limit the attributes by the number of owners, instead of assuming 32 | 0, 557, 783 | Not among the 40 that grew most; owners unpack the pages instead |
| `Interner::intern_value` (holder) | Three dependent misses for each attribute | Use `intern_values`, which prefetches | 0, 66, 569 | 0, 27, 95 |
| `count_sparse_cells` (owner) | The direction and AS were in an origin's second cache line | Copy them into the first | 13, 280, 454 | 13, 101, 102 |
| `try_classify_all` (owner) | The first read of an origin | Prefetch it in `resolve_fields` | 166, 282, 518 | 98, 125, 174 |
| `resolve_addresses` (owner) | The table of sums | None | 0, 230, 376 | 0, 204, 309 |

### Gain

The variants of a row ran at once on four cores of a loaded machine, for 40 s. All reports were exact. CPU time of taps and nodes is in ns per flow. Only the forwarding rule was timed separately.

| Networks | Nodes | Seed | `5e4007e8` | All changes but the forwarding rule | All changes | `5e4007e8` with 0 networks |
|---|---|---|---|---|---|---|
| 0 | 2 | 85 | 1,548 | | 1,556 | |
| 0 | 2 | 89 | 1,602 | | 1,560 | |
| 300 | 2 | 82 | 1,851 | 1,768 | 1,755 | |
| 300 | 2 | 89 | 1,905 | 1,837 | 1,748 | 1,602 |
| 300 | 2 | 91 | 1,856 | | 1,759 | 1,419 |
| 300 | 8 | 92 | 2,479 | | 2,276 | |
| 5,000 | 2 | 82 | 2,344 | 2,222 | 2,132 | 1,550 |
| 5,000 | 2 | 85 | 2,320 | 2,151 | 2,104 | 1,548 |
| 5,000 | 2 | 91 | 2,293 | | 2,115 | 1,419 |
| 5,000 | 8 | 92 | 2,952 | | 2,811 | |

That is 5 to 9% of the whole job. The further cost fell from 19–31% to 9–24% with 300 networks, and from 50–62% to 36–49% with 5,000. **The target of 2 to 10% is still missed.**
With an imported table, which was not profiled again, four runs of `measure_networks.py` show no difference beyond the noise.

- **Gained little:** the table of 8-byte values. It still has two dependent misses, and cannot be prefetched.
- **Narrowed:** the forwarding rule first covered all attributes. Each response repeats a forwarded block's dictionary, which is large if it has text, so those blocks keep the old limit.
- **What stands in the way:** the AS is a part of the attributes, so every stage that was cheap per dictionary entry now runs for a large share of the records: the tap's single-row path (about 1,100 samples
  with 5,000 networks), and the owner's `OriginTable` and reads of origins (about 1,300). A column in the pages would remove both, and changes the block and frame formats.

## The whole job, and the size of a report

`scripts/measure_networks.py --runs 3 -- --preset=carrier --taps=8 --rate=2000 --seed=73` on `2360d612`, with three nodes on four cores. All totals were exact. At this rate, the CPU time
includes much fixed cost, such as compiling the table on each node.

| Variant | ns per flow in taps and nodes | Median against no table | Bytes of the report | s to import |
|---|---|---|---|---|
| No table | 2,222, 2,480, 2,242 | | 5,426,224 | |
| A network for each service | 3,171, 3,089, 2,822 | +38% | 6,492,538 (+20%) | 2.8 to 6.4 |
| A network for each server | 3,757, 3,694, 3,071 | +65% | 6,104,174 (+12%) | 2.8 to 4.2 |

## Queries of a month

`measure_planning networks`: 24 links, 100 applications and 2,000 networks. Each figure is the median of five runs in s, with their range. The target is 2 s.
The two columns were not measured side by side, and the machine's load differed, so only the large differences count.

| Query | A vector of all cells (`7d3e15a4`) | Runs summed while they are decoded |
|---|---|---|
| `traffic --group-by remote-as` | 0.45 (0.43–0.54) | 0.86 (0.38–1.06) |
| `traffic --group-by link,remote-as` | 3.6 (3.3–4.0) | 3.0 (2.6–3.8) |
| `traffic --group-by label,remote-as` | 32 (27–33) | 16 (13–18) |
| `savings` of one link | 3.4 (2.8–4.1) | 3.3 (2.7–3.8) |
| `savings` of all 24 links as a group | 23 (22–30) | 9.4 (8.6–10.4) |

The last three read the finest level of every hour, on one thread. A cell was expected to take about 5 ns, which would have met the target; it takes several times that.
In `savings` of all links, 49% of the CPU time decodes and adds cells, 8% decodes the last cells of each run by the slow path, and 14% reads and digests each section twice, once to read ahead.

Not tried: several hours at once on the query threads; 64-bit sums; ranking from a coarser level, which would halve the query by label; and a level with 5-minute samples and without labels, which
changes the stored versions.
