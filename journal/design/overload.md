# Overload slows a cluster, and never collapses it

## Problem

At 240 nodes and 15M flows/s, 0.2.0 held 43 elections in 12 minutes and published nothing. One thread served Raft, saves,
fetches and the coordinator. Each new leader planned repairs on it, at a cost of deficits times members squared, and lost its term
before it had finished. Several other mechanisms turned a timeout into more requests. With 1,000 nodes, the leader's request rate
broke first.

## Changes

"Earlier" figures come from the prototypes on 0.2.0 that led to these changes.

| change | gain alone |
|---|---|
| Repair plans in linear time | 200 deficits took 2.7 s at 240 members and 48 s at 1,000. A round for half of all nodes now takes 0.9 and 4.5 ms. Earlier, this alone ended the elections |
| Threads for Raft, saves and handshakes, chosen by the request's lane | Earlier, timers on the Raft thread were at most 0.2 s late, against 4.9 s. It costs no CPU; see below |
| Voters own no partitions from 64 members on | Earlier, the report delay fell from 29 s to 11.8 s |
| Standby leaders forward polls, heartbeats, commits and diagnostics | The leader of 64 or 128 idle nodes receives at most 20 requests a second, instead of one per node. 128 commits take at most 32 |
| A batch of Raft entries copies the state once | 1,000 commits take 2.7 ms as one batch. A copy takes 1.5 ms, and each commit used to make one |
| Reads name a node that has all their batches | Earlier, 133,359 failed fetches fell to 240 |
| Waiting calls share one probe per holder | Earlier, 195,357 probes fell to 32,725 |
| A read that misses asks the coordinator, not every member | Not measured alone. It overloaded the leader during a large correction (`full-load.md`) |
| A slow inventory delays the repair of that node's data for 30 s | Not measured alone |
| Publications and shared blobs travel along a tree | Not measured alone |
| Partitions are weighed by the cores that the home tap leaves | Not measured alone |

Decisions:

- **All five voters are dedicated**, not a leader and one standby. Any winner of an election is then ready, and no second election
  has to hand the role over. That costs 8% of the machines at the threshold, and 2% at 240.
- **The standby leaders are the groups.** They already have the Raft log, and no join competes for their cores. Ordinary nodes
  would give sqrt(N) groups instead of four, but an overloaded one would get its whole group marked as down.
- **No niceness for the main thread.** The prototype had it, and reported later than the release. Raft needs under 5% of a core, so
  a bound on the blocking threads is enough.
- **The local state changes only on the main thread.** The follower computes version and checksum from the encoded commands, and polls
  again without waiting. The prototype instead copied the state between threads, which forces a copy per update.
- **Tap loads move partitions only after a checkpoint**, and only if they change by an eighth of a node. Each move makes all holders
  hash their log since the checkpoint again.

## The leader's computations

`cargo run --profile quick --example measure_leader`, median milliseconds on a busy machine. Each is about linear.

| members | 24 | 240 | 1,000 |
|---|---|---|---|
| take all reports, and plan the reads | 0.08 | 1.5 | 8.4 |
| plan the repair of half of the nodes | 0.08 | 0.9 | 4.5 |
| choose the voters | 0.11 | 1.3 | 5.2 |
| apply a plan | 0.03 | 0.4 | 2.6 |
| apply all commits as one batch | 0.04 | 0.4 | 2.7 |
| copy the state | 0.02 | 0.2 | 1.5 |
| mark a node as down | 0.24 | 0.7 | 3.9 |
| measure the state; encode a snapshot | 0.01; 0.01 | 0.05; 0.1 | 0.3; 0.5 |

It leaves out the failure detector's tick, the scheduler of corrections and `status`, which need a running node.

## Twice the load that the CPU can carry

Six machines of one core, 750,000 flows/s with hot keys and late records, on a `quick` build with the threads. Both runs were exact, kept their
first leader, and marked no node as down.

| overload | effect | afterwards |
|---|---|---|
| Seven busy loops beside each node and tap, for 5 minutes | Owners processed about 40% of the input. The taps starved too: save p99 up to 5.3 s | The sums had caught up after about 100 s. Save p99 by minute: 938, 101, 126, 94, 60 ms, against 57 before |
| Taps on other machines began 15 minutes behind, and sent as fast as the nodes saved | Saving took 3 minutes to catch up, and the sums 8 | Save p99 was 51 to 138 ms from the fourth minute on |

The first run found an amplifier. A holder's hashing waited over 30 s behind its own join, so owners timed out and made the second holder
hash the same chunk. They now ask the same holder again while it answers probes. The run was not repeated with that fix.

## 1,000 nodes

995 nodes with their taps on 199 machines of one core, and five voters on one core each; 1M flows/s for 110 s, with hot keys.
**The report was exact**, 117 s after the last watermark. Three things broke on the way:

1. **The start.** All nodes downloaded the state from the leader at once, and 999 were marked as down after 4.5 s. Each then registered
   with its own command, and every node reassigned the partitions 1,262 times. Applying those held the state's lock, which blocked the
   threads of Raft and saving for over a second. There were eight elections in 44 s, most taps gave up, and the cluster then settled by itself.
   We started the taps again, and there was no further election.
2. **Probes** that timed out at a relay went directly (`two-level-routing.md`). A fetch took 15 to 43 s.
3. **Sums** timed out 77,445 times after 3 s, and each time the caller read the whole commit. Summing a span took up to 65 s.

Nodes that connect together now have a longer timeout, registrations share a command, each command takes the lock separately, and the
timeout of sums grows with their group. The first two have tests at 128 members. **None has run at 1,000 nodes.**

A holder that was short of CPU also reported its disk as stalled, which caused 5,950 hedges in that run. `large-corrections.md` has the fix.
