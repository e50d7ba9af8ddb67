# Distance between checkpoints

## Problem
A checkpoint writes all live flows to two nodes. At 62,500 flows/s per node that is 0.6 to 0.85 GB per node, as much as
four minutes of log. Frequent checkpoints therefore cost more than the log itself. Rare ones lengthen recovery and
corrections, and the log can be deleted only from one checkpoint to the next.

## Rules, in the order in which they became necessary
| rule | reason |
|---|---|
| every 1 GiB of input per owner, or 10 min | Bounds recovery. At the load above, both come to about the same. |
| at most 1/16 of the smallest disk, and a quarter of that under pressure | A small disk must hold several distances. |
| multiplied by the last checkpoint's size per owner, in units of 256 MiB | Live flows grow almost as fast as the log for ten minutes. At ten times the load, several gigabytes were to be stored twice for each GiB of log. |
| but at most half of the room that the disk has for the log | The multiplied distance was 12 GB of log on 25 GB disks. At 15M flows/s on 24 machines they filled, and taps waited for two minutes until a checkpoint completed. |
| that room is divided by the node's share of the log | A disk filled again on 48 machines. The rule had assumed equal shares, but the nodes of a busy tap get more. We inferred this from the sizes, and did not repeat the run for it. |
| under pressure, one at a time | Parts of two checkpoints can fill a disk before either is complete ([retention.md](retention.md)). |

A fixed hourly checkpoint, as first planned, needs a disk that holds more than an hour of log, and makes a failover
repeat up to an hour.

## Cost of a small disk
Two nodes at 62,500 flows/s each, in real time on 3 GiB file systems, took a checkpoint about every two minutes. They used
147 CPU-seconds for 187M flows, or 0.78 µs per flow. The rules were not measured one by one, and the limit by room was
derived from the sizes of the stalled run.

## Compression
Three parts of the carrier preset shrank to 75, 75 and 83% with LZ4, and to 59, 59 and 69% with zstd at level 1. We estimate that zstd adds 4% to a
node's CPU time, and it slows restores and corrections. An owner therefore compresses only if six checkpoints would take over half of its disk.
Leaving out the lookahead's frames would save a quarter, but a restore would then have to repeat the step before the checkpoint. That was not built.

## Which checkpoints stay
At most 32, which bounds the Raft state. The newest eight always stay, because most late records are recent. Among the
others, the one whose neighbours are closest in wall time goes first, so three days keep one about every three hours.
