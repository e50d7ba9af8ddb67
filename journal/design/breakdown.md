# Top servers of a label

**Problem.** Reports keep no addresses or names, so `other` opened into one row. The answer had to come from the log, with no
cost per flow otherwise, in under 30 s for an interval of 450M flows.

## Options
Only the last was built; the figures of the others are estimates.

| option | why not |
|---|---|
| Replay the join from a checkpoint | a live flow keeps its label but not its name, and an hour at 590 ns per flow is 130 CPU-s per node |
| Join some partitions only | flow sizes are heavy-tailed, so a uniform sample misses the flows that decide the ranking |
| Classify each block entry at its holder | split flows and continuations have no name, and would all appear as `web` or `other` |
| Priority sampling of keys, then a scan for their records | chosen: fixed memory, exact below 100,000 keys, unbiased above |

The sample is small enough for the plain flow model, so the fast join is unchanged. Clients are counted in the sample, which can
only hide an entry, never show one with fewer than 20.

## Measurements
2 nodes, `generate --taps 2 --rate 15625 --duration 36m` (61M records), the interval from minute 30, three labels each.

| step | wall time | CPU of both nodes |
|---|---|---|
| decode and hash every record | 2.7 to 2.9 s | 6.8 to 7.3 s |
| test an entry's key before decoding it; after a restart one node served every scan | 3.5 to 3.8 s | 5.1 to 5.4 s |
| also alternate between the copies | 1.8 to 2.2 s | 3.8 to 4.3 s |

In the first interval, which has no older flows, two samples estimated `other` 1.0% and 0.06% below the report. From minute 30,
three labels were 1.8% to 3.3% below it, which includes the flows that began over 20 minutes earlier. A longer scan would
cover more of those, at a proportional cost.

## On 24 machines

At 1.5M flows/s, four attempts gave no result within 40 to 75 s. A scan failed at the first batch that its node lacked, and no
node held a whole stream. The three-node test had missed that. A page now ends where the node's batches end.

One interval then took 23 s on idle nodes, and 28 s with five minutes of log before it. The estimates were within 3% of the
reports. The full 30 minutes, and a breakdown beside live input, are not measured.

## Why 30 minutes of log miss 30 s

Those two runs give about 1 s for each further minute of log, and so an estimate of 53 s for 30 minutes. At 30.7 bytes per flow,
each of the 24 nodes then reads 4 GB. The fixed cost is small: with 24 taps and almost no records, the answering node used 1.0 to
1.4 CPU-seconds. Reading less of the past would meet the target, but would leave the long flows, which have most of the bytes,
unexamined, so it was rejected. What remains is to read only the key columns of a block. That is not built.
