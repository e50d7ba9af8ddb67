# The fixed costs of Raft, polls and connections

## Problem

At 62,500 flows/s per node, Raft, polls and timers took about 100 ns per flow. The profile is flat: each wake-up runs cold code for 0.1 to 0.3 ms. `strace` of a voter among
four nodes with four taps showed what wakes it.

| cause | per second | change |
|---|---|---|
| Raft heartbeats for the taps' linearizable reads, every 3 and 10 s each | 3 of 5 heartbeats | Taps poll a digest of the link settings, which the leader answers from its state. The membership is read under the lease |
| The state in each answer, which had nearly always changed | one copy per poll | The same. With 100 taps, the leader's Raft thread woke 490 times a second, and its main thread took three times the CPU of another node's |
| Reading the audit log, once for each of its two holders | 2 reads, each with two wake-ups | Only after a write |
| tokio's timer wheel, which wakes once more before a timer above 64 ms | 3 or 4 | None. Those wake-ups poll no task |
| Raft's own heartbeat, and the long poll | 2 and 1 | None. They set the times to an election and to a failover |

## Idle connections

Every owner has a connection to every holder, with a read buffer of 64 or 256 KiB at each end. 240 nodes on one machine ran out of memory.

Closing idle connections would not help a working cluster, which uses each of them every 30 s, and would bring back the handshakes of its start. The buffer now exists only while
input is available, and a message below 4 KiB needs none.
240 nodes with 45 days of checkpoints now peak at 5,022 MiB together.

## Results

Four nodes and four taps carried 250,000 flows/s on one machine of 8 cores, three times in turn, with the `quick` profile for the later builds. The last row has all changes since the first.

| build | Raft thread, ns per flow | its runs per second | nodes' `main` thread, ns per flow | flows per CPU-second |
|---|---|---|---|---|
| `bae7f4a3` | 56 to 58 | 18 to 19 | 137 to 138 | 323,000 to 324,000 |
| with these changes and the join's pages | 48 to 51 | 16 to 17 | 132 to 143 | 345,000 to 351,000 |
| `e78c300b` | 34 to 36 | 12 | 127 to 128 | 376,000 to 381,000 |

The `main` thread's figures are from the first two repetitions. **The floor of 15 ns was missed**, and these changes saved only about 8 ns at this size.
Two of the second row's three runs lost input on one link and marked the loss. The cause was not examined. The other seven runs were exact.
