# Proving the full load, and ten times it

## Problem

Short local runs looked fine. The targets are for an hour on 24 small machines with a failure, and for ten times that load.
`docs/reference/performance.md` has the final figures. This entry has the runs before them, and what each one found. All that
finished were exact.

## 1.5M flows/s on 24 machines of 2 cores

| build | length | save p99; worst | report | node memory |
|---|---|---|---|---|
| `a93ef2f` | 20 min | 89 ms; 356 ms | 4.2 s | 4,165 MiB |
| `fe96043` | 61 min | 29 ms; 325 ms | 2.0 s | 1,063 MiB |

The first run missed three targets that no local run had shown:

- Every 30 s all owners fetched a whole slice at once, and saves queued behind it (`prefetch.md`).
- The same fetch came after the last watermark, and was most of the report delay.
- The added node took seven partitions from each of 23 owners, and kept each one's whole lookahead while it restored them.
  Only adding a node at a steady-state size shows this.

The worst save of the second run came when the node was added, not when one was killed.

## 15M flows/s

| machines | build | kept up for | report | node memory |
|---|---|---|---|---|
| 24 of 4 cores | `a93ef2f` | 9.5 min | 42 s | 10,229 MiB |
| 24 of 4 cores | `fe96043` | 12 min | 32 s | 8,763 MiB |
| 48 of 2 cores | `728892a` | all 13 min | 18 s | 4,482 MiB |

A checkpoint is about 3 GB per owner on 24 nodes, in two copies, so a disk of 24 GB holds fewer than the six that retention
needs. Both runs filled their disks, and taps waited about two minutes for a checkpoint and the next floor. We first took that
for a deadlock. It was not, but looking for one found two real ones (`retention.md`).

The report target of 10 s is missed. We profiled an hour's close at the same load per node as on the 48 machines, but on one
machine: four nodes on 8 vCPUs, 1.25M flows/s, five minutes. The report took 3.3 s. The fetch was 0.08 s of that, and the join of
the closing slice 3.0 s on one thread, twice an ordinary slice. The profile is flat, with 86% of the samples in the compute threads
and no function above 10%. The roofline for joining those 9.4M flows is 0.9 to 1.7 s on one core (`join-speed.md`), and half that on two.

So the join alone would fit, and **about 15 s on the virtual machines are not explained**. That run differed in three ways: the slowest
of 48 machines counts, its live flows had reached their steady size, and the checkpoint at the hour's end, about 1.5 GB per
owner, crossed a tunnel on the same two cores. The same bursts are the likely cause of the save latency there. Prefetching and
pacing (`prefetch.md`) are the redesigns tried. Next: step timings from those machines, then two joiners per owner.

## The backlog

Four minutes of traffic cleared at 15.7M to 16.6M flows/s with a fixed 48 MiB tap window (`backlog.md`). The final build,
whose window grows, cleared eight minutes on other machines at 13.2M, 11.8M and 13.4M. Trace length, machines and window all
changed, so the cause of the difference is open. In each run one tap set the time: most finished within 30 s, and the last
after 51 to 58 s. Next: repeat with both windows on the same machines, and send a busy tap's copies to idle nodes.

## Wrong guess: the peer's figure

We tuned against Flink's 260 to 310 CPU-seconds, which we had measured ourselves, and took 8 times as met. On an idle guest
Flink took 143. The difference is mostly system time for its 20 GiB heap: 86 s where the host takes free pages back, and 10 s
where it does not. We learnt that with an hour of tuning left, which took the CSV replay from 36.0 to 28.4 CPU-seconds on that
guest. Much of that hour went into an AVX-512 parser that its processor cannot run. Next: an AVX2 parser, which could
recover up to 6 of the 9.5 s between CSV and the binary trace there, and the redesign in `join-speed.md`. Time the peer on
the quiet machine first.

## Hot keys and late records at `acbcc7a`

Each run took 15 minutes, with 3,000 rules, four keys with 10% of the records, and 1 record in 1,000 up to a minute late.
The times are those of the hour's close, from the nodes' logs: the median owner, then the slowest.

| machines | flows/s | fetch | join | commit | summed after | published after |
|---|---|---|---|---|---|---|
| 24 of 2 cores | 1.5M | 0.01; 0.01 s | 0.55; 1.7 s | 0.11; 0.41 s | 2.7 s | 9.1 s |
| 5 of 4 cores, one killed | 1.5M | 0.5; 0.8 s | 1.3; 2.3 s | 0.04; 0.06 s | 3.5 s | 14.6 s |
| 48 of 2 cores | 15M | 1.0; 1.2 s | 4.1; 15.2 s | 0.32; 1.6 s | 19.6 s | 591 s |
| 240 of 1 core | 15M | | | | never | never |

**The correction of late records is now most of the delay.** Version 1 waits until the late records that were saved before
the close are joined. That took 8.9 s and 14.4 s in the first two rows, beside the closing step. Two shorter trials of the
first row, on earlier builds, published after 14.2 s and 6.5 s.

**At 15M flows/s corrections do not keep up.** The 48 machines kept up with the input, but the correction of the first nine minutes
took 494 s, and the report then waited for a second one of 187 s. The log cannot expire meanwhile, so the disks filled. The leader was 63%
idle late in that correction; we took no profile. A trial on 24 machines of 4 cores had first shown that more than a million late keys
fell back to a full replay. We raised that limit, which was not enough. Those machines used 15 GB of disk in 4.5 minutes, so the
full run used 48.

**The 240 machines lost their leader for good.** They ran for eight minutes under one leader. About 30 s into the first correction,
owners hedged 3,742 reads within 20 s because disks counted as stalled, and the leader lost its majority. From then on a leader lasted
about 5 s: 88 elections in eight minutes, also after the input had ended. The cause is not established. The voters also carried
taps, on their only core.

Unexplained: the slowest owner's 15 s on 48 machines, and the second row's save p99 of 897 ms.

Not built: joining the closing slice before its last watermark, and removing the fetches, handshakes and commit rounds that
grow with the square of the node count.

Next, in this order:

1. Reproduce the elections with a correction on 240 nodes, and log what delays a voter's acknowledgement.
2. Profile that correction on 48 machines, and bound the reads that a holder serves at once.
3. Join records that are less than a few slices late from the owner's memory, so that a close needs no scan of the log.

## 0.3.0 at `a2a6178`

`overload.md` has the cause of the elections above. The save p99 of 897 ms came from `bench`, which gave its last late records one send
time. `docs/reference/performance.md` has the new results. All runs shared one network of 643 virtual machines, which delays the first packet
between two that have been silent for half a minute. The times are seconds at the hour's close, for the median and the slowest owner.

| machines | flows/s | fetch | completing the preview | commit | summed after | published after |
|---|---|---|---|---|---|---|
| 24 of 2 cores | 1.5M | 0.01; 0.01 | 0.01; 0.06 | 0.05; 0.14 | 0.5 | 0.7 |
| 5 of 4 cores | 1.5M | 0.00; 0.00 | 0.06; 0.08 | 0.05; 0.05 | 0.4 | 0.6 |
| 48 of 2 cores | 15M | 16; 16 | no preview; join 8; 23 | 0.11; 0.32 | 80 | 81 |
| 240 of 1 core | 15M | 0.35; 0.43 | 0.05; 1.0 | 0.54; 0.84 | 6.6 | 14.6 |
| 24 of 2 cores, heavy tail of lateness | 1.5M | 0.07; 0.07 | 0.02; 0.05 | 0.06; 0.09 | 0.4 | 7.0 |
| 240 of 1 core, heavy tail, six killed | 15M | 0.35; 0.43 | 0.09; 1.0 | 0.54; 1.0 | 7.5 | 205 |

- **The leader's death:** a new leader after 1.8 s, the node marked as down after 4.3, its steps repeated after 9.0, and the report after 9.4.
- **240 machines:** the owners had committed after 2.7 s. The rest is the leader's one core: 1.0 s to sum, 2.4 s to store the sums, 5.6 s to
  build the version, partly at the same time, and 5.1 s to copy it to nodes that were joining the slice. Next: build the version in shards,
  and give its first copies to the standby leaders.
- **48 machines:** a disk filled 100 s before the close, and the cluster repeated its last steps to get a checkpoint. It was still
  behind at the close. Next: larger disks, to measure the close itself.
- **Save latency** was about equal in most minutes at 240 machines, 92 to 137 ms, and 41 to 71 ms on the five apart from the two minutes after
  the kill. Saves have their own thread and the machines were mostly idle, so we suspect fetches ahead of them in the tunnel. We did not test that.
  Next: a limit on the send buffers of bulk connections, which halved the p99 of a prototype.
- **Memory** exceeds three targets by 5 to 21%, with the median node close to the largest. We took no heap profile.
- **The backlog** took 62 s for 8 minutes. The busiest machine, which also ran the leader, used 1.9 of its 2 cores, and the median 1.3.

### A correction stalls at 240 nodes

The killed leader was replaced in 1.7 s, and only the six killed nodes were marked as down. The correction at the close took about 200 s; we have
no profile of it. The last correction, of the whole run, had not finished 3 minutes after the input ended, so **this run was never
compared with the ground truth**. A run of 320 s with the same kills and less lateness, on an earlier build, was exact.

The correction read old batches whose second copies had since moved to other nodes. An owner that misses asks the coordinator for the holders, and
all 235 did that for many streams at once. The leader's core was saturated, `status` did not answer, and 218,000 reads failed in 26 s. We infer
that the lookups timed out after 3 s and were repeated. So the replacement for the search through all members was itself an amplifier. A node
now sends one lookup at a time, and keeps its result for 60 s while it names a holder. `large-corrections.md` has the cause of the misses, and
`cluster-delays.md` the later runs, with the causes of what this entry leaves open.
