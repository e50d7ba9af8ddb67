# From the last watermark to the report

## Problem
The report waited for the join of the hour's last slice, whose lookahead is the slice of the last watermark. On 240 one-core
machines at 15M flows/s it took 11.9 s, among them: fetch 3.6 (1.1 to 1.7 without a checkpoint in flight), join up to 3.3, storing and
committing the sums 2.0, building and copying the version 1.3.

## The closing join
| option | result |
|---|---|
| Join without lookahead, then repeat the keys that have any | Not built. The hour's end cuts every open connection, so most of the costly keys have a record there. |
| Keep the outputs of an early join, and repair its live flows | Not built. It saves one join per hour, and needs a second way to change runs. |
| **A read-only preview, and the changed keys twice** | Chosen. The ordinary join follows the report, so a preview can affect only one commit's totals. |

Two nodes with two compute threads and 62,500 flows/s each, live IPFIX, carrier preset, 150 s. The variants ran simultaneously, once, on
a machine whose other load slowed a join from 0.3 s to 1.3 to 2.2 s. All reports were exact.

| variant | report delay | node CPU |
|---|---|---|
| neither change | 2,465 ms | 19.8 s |
| prefetch and uploads wait for the report | 2,173 ms | 19.7 s |
| that, and the preview | 396 ms | 22.1 s |

The further 2.4 CPU-seconds arise once per hour, which is about 0.5%. With the generator inside the taps, on three nodes, the delay fell only
from 500 to 296 ms.

**Wrong guess:** few keys change. That holds for exporters, whose records arrive well before the watermark. If records arrive in order
of their start and the last quarter of the lookahead is missing, a sixth of all entries belong to changed keys. Completing the
preview then took 380 to 540 ms of CPU, against 330 ms for the whole join. Selecting only the keys whose new record can lie in a head did
not help in that case. An owner therefore gives up above one changed key per 20 entries.

## Checkpoints
The last checkpoint was planned at the hour's end, so it was still being stored at the close and did not help a failover. It now starts earlier by
the previous one's duration beyond 20 s. None follows until the close, and none starts while another is unfinished. This was not measured alone.

Every frame, and every part with runs of one group, covered all partitions of its owner. On 240 machines a returning owner needed 72 s
for 18 partitions, because it read all parts of 17 others. Frames are now divided, and runs sorted, by partition.

Six nodes at 40,000 flows/s each on one machine for 70 s, with the leader killed a second before the last watermark, once each:

| variant | report delay | node CPU |
|---|---|---|
| divided frames; four downloads at once, beside the first fetch | 5,966 ms | 20.9 s |
| whole frames | 6,279 ms | 23.4 s |
| one download at a time | 5,675 ms | 21.5 s |

Failure detection is most of each, and loopback hides transfers. Concurrent downloads show no gain here. They stay because 50 MiB/s per
pair of machines was the measured limit on separate machines. The sorting of runs was not measured.

## Sums and the publication
The version is now built from memory and copied while the sums are stored and committed. Both Raft entries remain. The gain is at most
the shorter of the two, 1.3 s in the run above. It was not measured alone.

## Cores
30M flows from 12 generating taps on two nodes, alternately, on a busy machine. Only the compute threads were limited, not the cores.

| compute threads | seconds | node CPU, s |
|---|---|---|
| 2 | 6.7, 5.1, 8.1 | 20.7, 21.6, 22.2 |
| 8 | 3.8, 4.4, 8.8 | 21.5, 23.6, 21.9 |

The CPU rises by 4%. The speed-up is far from 3, but this trial cannot show it: with eight threads the nodes finished within a second
of the taps. The next trial must save the backlog first, and pin the nodes to cores.

## Next steps
- In a replay, holders hash all records for the few partitions of the failed owner. A filter by partition would shorten that, and
  keep the chunks cached for all successors.
- Node memory did not fall. A slice's frames take 140 to 190 MB at 62,500 flows/s, and an owner holds two or three. A live flow
  could lose 5 of its 35 bytes with shorter offsets, times and labels, which would also shrink checkpoints.
