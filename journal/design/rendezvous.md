# Where the two halves of a flow meet

## Problem

About 10% of connections cross the taps with each direction on another link. Some labels need both halves, so the
halves must meet. The result must not depend on arrival order, delay, node count or faults, at 3.3M records/s and
150M to 270M live flows on 24 nodes. A tap can be an hour late.

## Options

Only the last option was built. The figures for the others are arithmetic from those rates, or their authors' claims.

| Option | Used by | Why not |
|---|---|---|
| The first node to see a flow owns it, and the others forward to it | Cisco ASA clusters, Palo Alto, FortiGate | The owner depends on arrival order, and a pending half is only in its memory. Palo Alto and FortiGate document that connections lose inspection at failover. |
| Hash symmetrically in front of the sensors | Zeek, Suricata | It moves packets (3.2 Tbit/s) instead of records (about 0.5 Gbit/s), and rehashing splits live connections. |
| Merge stored files on one machine | SiLK rwmatch, nfdump, Argus | One process. |
| Taps push each half to its key's owner, which keeps it until the partner or the watermark comes | Flink, Kafka Streams, Arroyo | With one silent tap, the others' halves pile up in owners: 90M flows a minute. These engines time idle inputs out instead, which would publish an incomplete hour. Saving would also wait for a dead owner, and 240 owners would cut each batch into 240 synced writes. |
| Record each joined event in a consensus table | Photon | It reports millions of events a minute. We have 90M flows a minute. |
| **Save first, anywhere. Owners pull by event time.** | Batches as in Ubiq, numbered versions with consensus on metadata only as in Mesa | Chosen. |

## The design

The saved batches are the only truth. The coordinator writes *steps* to Raft: a range of event time that all
watermarks have passed, and the batches that hold its records. An owner asks any holder of those batches for the
records of its own partitions. The result is a function of (step, partitions), so:

- a half cannot reach a wrong owner, and there is no hand-over protocol;
- a late tap's partners wait on disk, and cost the owners nothing;
- recovery, rebalancing and corrections are the same code: load a checkpoint, process steps, commit.

The cost: each record is read back from the log and crosses the network once more, and an owner sees a record up to one
30 s slice later than with a push. Hourly reports do not notice the delay.

## Decisions inside the design

**Owners commit spans, not slices.** The starting design had a commit for each interval. Recovery starts at a checkpoint
anyway, so a commit saves no work; only publication and flow control need one. A round of commits is N Raft entries,
each sent to N nodes: 57,600 messages with 240 nodes. So a span ends at the last hour that can close, after 256 MiB
per owner, or after 60 s of wall time. Empty time belongs to the next step, so a final watermark years ahead is one
step.

**A span keeps its owners.** The first idea was that any owner may commit and the first commits without overlap win.
That is safe but slow. Totals are summed per commit and cannot be split by partition. If a new node committed 7 moved
partitions first, the old owner's commit of 171 would overlap, and it would repeat everything since the checkpoint, as
would every other owner. So a span records its pending owners when it opens. Partitions move within a span only from a
node that has left the assignment, and its later commit is rejected.

**Rebalancing replays instead of transferring state.** A new owner loads its partitions from the last checkpoint and
repeats the steps since. Forcing a checkpoint first would write all live flows twice in order to move 1/N of them.

**A step names batches, not an on-time flag.** Its input is every block in its time range of the listed batches. A
record behind its own tap's watermark but ahead of the slowest tap is then ordinary input. Only a record for a slice
that is already planned needs a correction.

**Holders keep a chunk until every owner has it, and no longer.** Keeping hashed slices until the next checkpoint would
spare a rescan at failover, but it needs more than the 1 GiB of log between checkpoints, on a node with 1.5 GiB
(measured in `prefetch.md`). A plain LRU cache fails when a slice (1 GB at ten times the load) exceeds it: owners drift apart, and each causes its own
hashing. So the request for a new chunk waits while the cache is full, which keeps owners within one cache size of
each other. A chunk that a stalled owner leaves for 5 s is evicted, and hashed again for it later.

**The taps' counters do not travel with the records.** The coordinator takes them from the log's index when it plans. If
they came through the owners, a chunk that every owner skipped would be missing on both sides of the check.
