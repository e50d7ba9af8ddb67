# A rolling upgrade starts from 0.4.0

**Problem.** 0.4.0 could run beside 0.2.0 and 0.3.0. That took about 50 version comparisons outside the state machine, writers of
four old formats, and fallbacks for requests that an old node did not know. Six known issues (N411, N415, N418, N521, N652, P17) existed
only between a restart and `finish-upgrade`. Every new feature would have needed a third variant.

**Options.**

| option | result |
|---|---|
| Require an upgrade through 0.4.0 | The least code, but stored data of every release must open in this one |
| Each voter converts its own Raft file at start | Impossible: a voter stores no commit index, so it cannot tell which entries to apply |
| **The first leader replays the log, and commits `RaiseClusterVersion(4)`** | Chosen. `restore` already did that. The raise is one Raft entry, so a kill leaves either the old state or the new one |

The gate is in three places. The leader answers no poll, read or proposal until its state `is_usable`. A follower and a client
also refuse an older state, because a leader of 0.4.0 whose own upgrade is unfinished would give them one. No role therefore ever sees a version below 4.

`OLDEST_CLUSTER_VERSION` had two meanings, and became `OLDEST_STORED_VERSION` (2) and `OLDEST_PEER_VERSION` (4). Raising the one
constant would have labelled a converted 0.1.0 state as version 4, and skipped its migrations.

**What stays.** The readers, and the state machine's old effects, which `effect.rs` now names. Four fields of wire types are always true,
because 0.4.0 reads them.

**A new check.** The schema test cannot see a change of meaning, and that is what makes two releases diverge in a rolling upgrade.
The simulators of 0.2.0, 0.3.0 and 0.4.0 recorded each distinct transition (state, command, checksum of the next state) of 30, 30 and
60 seeds. The current state machine must reproduce all of them. That takes under 5 s, and 2.2 MB of samples.

**Tests.** Cases of mixed clusters now use 0.4.0. Seven need a running 0.2.0 or 0.3.0, and were deleted. Six of those were the only tests
of the mark that follows when a file and a live tap save the same records without a reservation, which can still happen after a block of 12 s (K6).

**A surprise.** Removing a `serialize_with` attribute changes a format's digest although no byte changes. The three formats concerned were raised for message ranges anyway.
