# Failover time, and faults that the simulator missed

All figures are from `splitpath fault-test`, one run each. The machines have 2 cores unless stated otherwise.

## The report after an owner dies

**Problem.** The report must follow within 15 s if an owner dies as the hour closes. The simulator checks that, and the
local harness measured under 7 s. Both use tiny traces, so repeating the dead owner's work cost nothing. With five nodes
at 62,500 flows/s each in real time, and the leader killed 0.6 s before the closing watermark, it took **22 s**.

| part | before | after | change |
|---|---|---|---|
| election | 1.9 s | 1.8 s | |
| until the dead node is marked as down | 4.5 s | 2.5 s | the new leader counts up to 2 s of its predecessor's earlier silence |
| load the checkpoint, repeat the log, publish | 15.4 s | 4.0 s | a checkpoint at the hour's end leaves 30 s of log instead of at least 150 s |
| from the kill | 21.9 s | 8.3 s | |

The first run had 15 other faults up to three minutes earlier, and the second binary also had unrelated speed work, so
not all of the 11.4 s belongs to the checkpoint. Of the remaining 4.0 s, 2.3 s load the checkpoint. With a pause
instead of the kill, a third run took 11.7 s, of which 7.0 s were that last part.

The survivors each take a quarter of one node's partitions, but the holders must read and hash *all* records again to
find them. More nodes therefore shorten the join of the repeat, and not its hashing.

Options that were not built:

- **Move the one checkpoint from 120 s before the hour's end to the end.** An owner that dies while storing it would
  leave up to ten minutes to repeat, and the report would be later than before. Hence two.
- **Keep hashed chunks until the next checkpoint.** That saves the hashing, but a node has no memory to spare: its peak
  was 1.3 to 1.45 GiB of the 1.5 GiB allowed.
- **A shorter failure timeout.** Every false alarm would cost the same repeat. Inheriting the silence changes no timeout.

The two checkpoints are skipped under 64 MiB of new log per owner, and during a backlog, where the hour has closed
already. Otherwise they add at most two to the six or more that an hour has.

## A leader whose disk fails

**Problem.** `strace -e inject=fdatasync,fsync:error=EIO` on the leader stopped all reports for as long as it lasted.
Raft commits on the other voters' disks, so the leader stayed in office, but a publication begins with a file on the
leader. The simulator has failing disks, but requires progress only after it has healed them.

| the leader's disk for 70 s (four nodes on one busy machine) | worst report delay before | after |
|---|---|---|
| every sync fails | 64 s | 0.6 s |
| every read, write and sync fails | 64 s | 0.6 s |
| every read, write and sync hangs | 62 s | 24 s |

The leader now resigns if it has not synced an entry 3 s after that entry was committed. The commit is the evidence that
a majority has better disks. Resigning on any write error would instead pass the leadership round for ever when all
disks are full or slow. The 24 s are most likely one read from the hung node running into its 30 s timeout; the same
fault on another voter happened to cost 1.4 s. A hung disk also raised no alarm, because it returns no error. A write
that takes 10 s now does.

## No hedge during a recovery

**Problem.** In that third run, two taps waited **1,137 ms** for a save, 7.5 s after the pause. They shared a node that
did not respond for 1.1 s while the owners loaded their checkpoints; we did not find whether its disk or its network was
the cause. Other taps hedged. These two could not, because the paused node was still their third: it counted as failed
only at the 5 s request timeout, the check ran every 2 s, and the first request for the membership went to the paused
leader for 3 s. So the spare was missing exactly when recovery made a stall likely. An earlier run had a worst case of
432 ms, also after a change of owners.

A node that alone is silent for 1 s is now replaced, and the check runs every 0.5 s. Reproduced on one machine, with five
nodes: pause the leader, and 5 or 6 s later pause its neighbour for 1.1 s. The two builds ran side by side.

| | worst save latency of six runs, ms |
|---|---|
| before | 1,049, 1,054, 1,057, 1,066, 1,092, 1,101 |
| after | 157, 161, 162, 164, 267, 363 |

This was not measured again on separate machines. A fourth eligible node would close the remaining gap of up to 5 s, but
a restarted tap would then need three answers to seal its stream, and every tap would send a third more heartbeats.

## Other findings

- **One full disk deleted the log everywhere.** Another program filled one of eight nodes for 20 s. The fullest node drove
  the retention floor, which jumped five hours on all of them. Reports stayed exact, but later corrections could not have.
  Such a node now counts only after 10 minutes. The first version of that guard remembered each node's earlier capacity
  on the leader. Filling the *leader's* disk made it resign, and its successor, which had seen no drop, expired the log
  15 ms later. A new leader now compares a node with the others.
- **An upgrade lost the archive silently.** A Raft record or command with a valid checksum that could not be decoded was
  treated as a torn tail or a rejection. A data directory of an earlier build started without a message, and published
  744 hours again. It is now a fatal error.
- **Continuous faults starve reports.** With a fault every 18 s and time running 34 times faster than real, one report
  was 78 s late, and 86,266 partitions moved in 21 minutes. Each change of owner restarts that share from the last
  checkpoint. Left as it is: the reports were exact, and flap damping bounds what a single node can cause. Five outages of
  one node in six moved 2,049 partitions during the test, against 6,830 without damping (calculated).
- **Two supervised processes under one tap name** fence each other in turn. An exit status that stops the restarts was
  rejected: an old host that reboots would then silence the tap that has the input, and advance its watermark.
