# Runs of messages, and groups of rows

## Problem

A datagram has about 20 rows, and a chunk of the [columnar decoder](columnar-decoder.md) has space for 64. So the work for
each message and each chunk was spread over a third of the rows that it could take. Link selection then passed each row
through the whole copy filter, with unpredictable branches on its direction, family and meter.

## Decision

**Steady messages are decoded together** (`session/message_runs.rs`). A message is steady if it has only flow records of confirmed
templates, and follows one with the same export time, while its session has no open gap and no waiting data.

1. `Collector::append_to_runs` counts its rows, and takes its number and its hash. Any other message or entry ends the gathering.
2. The rows of each session and template then go through `decode_rows`, as those of a single message do. There is no second set of rules.
3. A run has one range. If a row has to wait, each message gets its own.

The ends of the runs depend only on the spool and the collector's state, so a restart repeats them. A session has at most one template for
each family in a run, so the records of a flow keep their order. Standbys, handovers, pipes, files and NetFlow v5 decode single messages.

**Rows of one route and family are selected together** (`link/row_group.rs`), if they lie in the counted time of a pair whose meter has
never changed. Copies then change nothing, and originals equal one record with their latest end, longest duration and fewest packets.
All other rows take the copy filter singly, in their order.

## Each change alone

The generator's example `measure_live_input` times the `source` thread from the spool to staged entries. These are nanoseconds per record, of which a flow
has about 2. Both builds (`quick` profile) ran at once on one core of a busy machine, so **only the two figures in a cell compare**. All gave the same records.

| change | input | router | repeating router | probe | plain |
|---|---|---|---|---|---|
| runs of messages | A | 446, 348 | 346, 245 | 274, 217 | 270, 214 |
| [busy keys](ambiguous-input.md) leave the sample of equal records | A | 323, 308 | 196, 182 | 206, 194 | 197, 181 |
| groups of rows | B | 150, 114 | | 110, 111 | 124, 121 |
| the counted rows' bits in registers, not in an array | B | 226, 215 | | 145, 148 | 212, 216 |
| rejected: the counted rows' lengths are reused to locate their fields | B | 215, 218 | | 148, 145 | 216, 213 |
| **the first three** | B | **213, 114** | | **153, 111** | **158, 121** |

A is one link with 62,500 flows per second for 50 s, in which a router's and a probe's every half is still looked up. B has 30,000 for 150 s, without the first 75.

## Costs

- Another spool cannot complete runs that are saved in part. A batch therefore ends unless it has space for 8 pieces of each row. If longer
  records still overflow it, and a standby takes over before the next batch, the rest is reported as lost. The tap's own restart is exact.
- Rows with variable-length fields are walked twice, to count them and to locate their fields.
- A stream's range has the digests of its first and last message, as before. A batch can now end only between runs.

## Not built

| option | reason |
|---|---|
| one synthetic message for a run | NetFlow v9 counts messages, and duplicates and handovers need each datagram's hash |
| a cached time window for each interface pair | each change of the filter's state would have to invalidate it. A group needs no state |
| row counts from the steps between sequence numbers | a gap would be found only after its rows were emitted |
| one entry for a two-way row | not tried |

## Distance to the roofline

The floor for these steps and staging is about 24 ns per record. No step dominates any more: link selection, converting and staging each have roughly a fifth of a router's
profile. With variable-length fields, the two walks have about 20%. In a tap's first minute, look-ups add over half to the cost of an exporter without end reasons.
