# The exact rules of corrections, retention, restores, failures and bills

The [manual](../../docs/README.md) gives the common cases. These are the complete rules, with their thresholds. [Architecture](../../docs/internals/architecture.md#terms-in-the-code) defines the terms.

## Corrections

A correction joins only the flows that change. Each owner joins its own partitions, and each holder scans its log once for all of them.

| Change | Log that is read |
|---|---|
| A few records of short flows | A few minutes around each, whatever their age |
| Many records, or records of long flows | From the checkpoint before them until those flows no longer differ |
| Rules, shed labels, or over a million records per node in 5 minutes (16 million at most) | The same, and all flows of that time are joined twice |
| A finished burst in an unpublished hour: over 65,536 records and 5% of the log since the checkpoint before it | That log, which the nodes process again. Live work waits meanwhile |

`splitpath corrections cancel` undoes all reclassifications that await their correction, and every later `rules reclassify`. An earlier one that concerned
only future flows needed no correction, and stays in force like an activation. The correction of a withdrawal waits while a live
tap saves what it has received. The cancellation is refused if that tap needs over 35 s for its backlog or a missing template. Live records of the range that arrive after the cancellation
are compared with the restored ones: copies count once, and changed versions make their intervals partial. An unpublished hour waits until the withdrawn records are removed from it.

`taps restore` also applies before the scheduled end of a retirement, and until the next scheduled retirement that has an end. No hour before a tap's `--from` waits for it, unless it precedes a scheduled retirement.

With more than 68 such taps, corrections come sooner: every 17 minutes with 240.

Records that arrive after the close never delay version 1. They interrupt a dry run or the restoration of shed labels, which
then repeats its work from their time on. They wait for a running reclassification that has already read their time.

A version names the batches that it covers. If those batches may hold late records that it does not count yet, a note
says so.

Past retention, a record cannot meet the log. It is joined only with the records that arrive with it, that is, without a
pause of `correction_interval_ms`, and labelled by the rules of its time. The version has a note, and so has an adjacent
published hour that its flow can reach. A long flow can reach any later hour, so every later statement, and `traffic` by label or application, has a note too.

If late input marks over 93 days without records before the first stored hour, those hours get no versions. The tap's time up
to their end counts as a [data loss](../../docs/reference/guarantees.md) instead.

### Shedding

Saving comes first, then counting, then classification, then corrections. Work that the nodes cannot do yet waits on
disk. Once an owner has been computing for `max_classification_lag_ms` since a slice became ready, that slice is *shed*:
its records are joined and counted as usual, but the flows that start in it get `unclassified-overload` instead of a
rule's label. Waiting during a fault does not count as lag, but the work repeated after it does. Work that is already
planned is not shed, so a report can be later than the maximum lag by a quarter of it, or by the time of two slices.
Many late records of an unpublished hour are counted by processing that hour again, which sheds in the same way. Corrections never shed.
A long backlog gets a checkpoint after each eighth of the maximum lag, which limits the work that a restart repeats.

### Retention

The *floor* is the oldest checkpoint. It moves in two cases:

- **Age.** That checkpoint is older than `retention_ms`, both by the wall clock and relative to the taps' watermarks.
  If only two nodes answer and their clocks differ, the later one dates a checkpoint and the earlier one expires it.
  At most 32 checkpoints are kept, so data can outlive the period by up to a tenth. While the watermarks stand still,
  the last `retention_ms` of event time stay.
- **Disk budget.** A node uses more than 70% of its [capacity](../../docs/internals/storage.md#disk-budget). Draining nodes do not count, nor do
  nodes with under half of the median capacity while three others are up. If another program fills the
  file systems, the floor waits a minute for that space to return, or 10 minutes if it is one node of three or more.
  If a disk is full while the watermarks stand still, the owners store a checkpoint there after 45 to 90 s.

A full disk ends a dry run or a restoration of shed labels that holds the floor. While a
correction holds it on a full disk, taps wait, and the checkpoints between its start and the present are dropped.

With an object store, nodes evict only what the store has, and by age no unpublished hour. An object that must stay for a record with a future date is rewritten without the others.
A gap starts with one of the last two hours whose log and checkpoint were uploaded. A flow that continues into the gap keeps its label from there on, and the gap's first hour gets a note.
If most batches of an outage also have records for earlier time, as with an exporter's wrong clock, all earlier time leaves retention instead.
A backup waits 10 s for the batches that its newest version counts. The leader lists the log every hour and the reports every 10 minutes, and reads one report back each minute.

### Cost

A late tap's backlog waits on disk and takes no memory, but clearing it at full speed takes more memory than live work.
Late records cost a scan of the log back to the oldest of them, however few they are. Records that are always up to 30 minutes
late make the nodes read about two hours of log per hour, of which version 1 waits for 40 minutes' worth. Shedding bounds the delay of a
report, but saves no CPU in total, since its correction repeats the join.

To measure one of these cases on local nodes, with a check against the generator's ground truth:

```sh
scripts/measure_corrections.py SCENARIO NEW_DIRECTORY OPTION...
scripts/measure_late_records.py --directory NEW_DIRECTORY --speed 30 --tap-option=--batch-interval-ms=4000 \
  -- --preset carrier --rate 5000 --start 2027-01-04T00:25:00Z --late-one-in 10000 --lateness 30m
```

The [journal](../../journal/measurements/correction-runs.md) has examples of each scenario, with results.

## Restore

A former voter whose control state is newer than the backup refuses to join, and keeps its data. Any other node with its former data joins
only once the backup's voters are replaced or removed.

Hours without any record get a version with the mark of the loss too: at most those of the last 366 days, and none over a day before the cluster was created. A tap that is added or
restored afterwards gets the same marks from its `--from` on. In a watched directory, the files that followed a lost withdrawal stay, with a warning: repeat the withdrawal, and move them back.
A live tap with its former spool extends the marks to the late records that it cannot send again. Without a spool or a watched directory, the marks reach as far back as the tap's late records had until the backup.

New numbers continue from over a million above the backup's numbers if the clock has not passed those.

Until `release-lost-data`, a tap waits before it skips a file whose records the lost batches may hold, unless its hours are published.

### Revocations

| File | Written by | Read by |
|---|---|---|
| `revoked.toml` in a data directory | its node | that node, which commits the ids that the control state lacks |
| `revoked.toml` beside `client.toml`, and in each directory under `hosts/` | `credential revoke`. Every command of an administrator adds the ids that two of its `nodes` report, or its only one. `credential list`, `backup` and `nodes finish-upgrade` add all committed ids | each node or client whose configuration is beside it. An administrator's commands also send it to nodes that lack an id |
| `revoked-cache.toml` beside a client's configuration, or in `$STATE_DIRECTORY` | taps and commands | the next tap or command |

## Nodes

A member whose address another member takes stays, as down. Before `nodes remove --force`, a running voter gives up its vote, which needs a majority of the others.

A batch goes to the tap's home node and to one more node, at first the next by name. A tap that sends 256 MiB in
5 minutes moves that second copy every 5 minutes, over up to 8 nodes, or less often if the nodes keep over 3.5 days of log. Its disk use, and the repair of its home node,
are spread in that way. Two further nodes for each tap, four with zones, stand in for slow ones. An added node gets no old
batches, except by repair. A tap's [ledger](../../docs/reference/input.md#past-retention) is on the first two of its nodes, and with five members or more on a third, so that the tap continues without any two.

A node without a zone keeps the cluster from surviving the loss of one, and a voter that does not store new entries does not count. Where the default congestion control is BBR, saves use Reno instead.

The estimate of a tap's cores is updated after a checkpoint, if it has changed by an eighth of the node's cores. Each further short restart within 10 minutes, under the same leader, counts as a failure.
No node is `flapping` while more than half of them would be.

A leader whose own disk has not synced a committed entry for 3 s hands over to another voter. One voter at a time may come back with an old or damaged Raft log. After SIGTERM, the voters that keep running can
confirm its disk. It then needs more than half of those that ran at its shutdown, or the half with the first name, and with them a majority. The Raft log gets a snapshot every 1,024 entries, and keeps 256 entries before it.

From 64 members on, the four voters that do not lead each answer the polls of a quarter of the nodes, and forward their heartbeats, their commits and the taps' diagnostics. If one fails, its nodes poll the leader.
Nodes that connect all at once, as after an election, get 0.5 s more for each 32 members before they count as `down`. When the leader fails, another node gives up its partitions after 10 s and becomes the fifth voter.
Votes move from hosts with a tap to hosts without one after about ten minutes. From 400 members on, the members form a square, and an owner asks the node in its own row for the holders in that node's column.

For `force-quorum`, the known nodes are the members and seeds of each node that answers, and the client's `nodes`. The voters that answer continue from the most advanced log among them.
A node that had applied a lost change exits. The command refuses the log of a former voter if any node that answers knows of its replacement.

## Failures

| fault | saving | reports |
|---|---|---|
| a node, the leader included, is killed, paused, cut off or loses power | turns to another node at once, or after 150 ms of silence, longer for a request of several MB | the others take its partitions after about 5 s, or at once if its host refuses connections while a report is due, and repeat their work since the last checkpoint |
| one-way or two-way partition | continues for each tap that reaches two of its four nodes (with zones: of its six, in two zones), or a majority of the voters and any two nodes | continue on the side with the majority of voters, as far as it has the watermarks and batches. The other side answers no query. A leader that most running voters cannot connect to resigns after 8 s. One that is cut off from two nodes resigns after about 25 s, if another voter reaches more, or reaches one of them while reports wait for data. A node whose large packets are dropped counts as cut off. An owner reads through the leader from holders that it cannot reach, and any node forwards a tap's or an operator's requests to the leader. That node also passes on the batches for nodes that the tap cannot reach |
| one or two slow nodes, or a slow network | turns to other nodes | wait for the slowest owner. While 8 nodes have late heartbeats, a node is down only after 18 s. An alarm names one that needs four times as long as the median |
| slow, full or hung disk; failed write or sync | turns to another node; nothing unsynced is acknowledged | continue, since blobs go to other nodes, and a small report waits only 0.5 s for its third copy and 10 s for a second zone. A leader resigns within 6 s once it cannot sync its Raft log. A read of records that has waited 1.5 s for a disk also goes to the other copy, and a query to another node. A node starts on a full disk |

After an error that is not permanent, the delay before the next attempt is an eighth of the time for which the activity has failed, within these bounds. After a permanent one, a node tries again every 2 to 10 s.

| activity | delay |
|---|---|
| finding the leader | 2 to 250 ms |
| saving, copying a report, a tap's control requests | 100 to 250 ms |
| planning, fetching, committing, forming a cluster | 20 ms to 1 s; an alarm after 2 s |
| repairing the archive, writing the Raft file | 0.5 to 2 s |

## Control state

| content | what bounds it |
|---|---|
| rule texts, link settings, contracts, bills, notes of old losses | they are *documents*: within a second or two they move into the report archive, and share its copies and backups |
| parts of checkpoints, patches, results of long corrections | only the newest checkpoints list their parts. The others refer to a [manifest](../../docs/internals/storage.md#manifests) |
| streams of file commands | a command that ends normally leaves its stream to the tap's next command |
| streams of live or interrupted taps | each stays until its records leave retention. Above 8,192 of them, retention shortens or, with an object store, the restarting taps wait; an alarm precedes that |
| source positions | only each tap's latest ones |
| removed nodes, revoked credentials, restores | they stay for ever, at 10 to 32 bytes each |

## Spilling

A node refuses a budget under 16 bytes, in which a share would be 0. A spilled flow is read for 4 bytes in each slice, and for a page of 8 KiB if it continues.

`scripts/measure_flood.py` sends three nodes 31,250 flows/s and ten times as many SYNs for 10 minutes. With such a flood, answered,
and one node restarted, a `quick` build on one shared core of a busy virtual machine gave:

| budget | largest node | CPU-seconds of all nodes | last watermark to report |
|---|---|---|---|
| 16 GiB | 2,670 MiB | 161 | 1.7 s |
| 512 MiB | 515 MiB | 199 | 3.0 s |

A correction of late records then reads the flood's whole checkpoint. With half of that flood, the report came 7 s after its watermark.

The files are never synced, and are deleted when their flows expire or the node starts. Every read verifies a checksum.

| if | then |
|---|---|
| a read fails | the owner starts again from the last checkpoint, and spills nothing for 10 minutes |
| the disk is full or refuses writes | live work may take 3/4 of the budget, or 1/2 of a small one. Beyond that, the owner takes half of its partitions at a time, and repeats the steps since the last checkpoint for the others. That costs several times the CPU, and the snapshot of a checkpoint can exceed the budget |

One partition's records of one slice and its lookahead are always joined in memory. A [hot key](../../docs/internals/join.md#hot-keys) needs little of it,
because holders combine its records.

## Bills

A new billing day or zone first moves the period that starts in a month on whose first day it applies. A contract that starts
after a gap with another billing day or zone has its own periods, and the previous contract keeps its own. The bill of the month
in which it starts can then have several periods, each with its own percentile and share of the monthly prices. That bill also has
the days before the first billing day, if the previous contract has the bill of the month before.

A bill has one currency. If the currency changes within a bill's time, the rest of that time goes to the next month's bill.

A new ratio limit divides no period: each limit is checked against the traffic of its own time, and the bill shows the one that the traffic comes closest to, or exceeds most.

In a dispute, the own rate under `sum` includes the bytes without a direction. A 32-bit counter's decrease is a wrap if that gives at most twice its largest rise, and otherwise a reset.

### Breakdown

Unclassified bytes get no proposed rule, and a label that neither the rules nor the reports have is refused. The flows are joined and labelled again, by the rules in force when they began, from the records that the reports count.

| field | meaning |
|---|---|
| `unexamined_bytes` | the bytes, of any label, of flows that began 20 minutes or more before the range, with the later flows of their keys up to the first idle timeout (or within an idle timeout of the retained log's start), and of flow keys with over 1 MiB of records (about 30,000) |
| `is_sampled` | the range has over 100,000 flow keys, or they have over 48 MiB of records |

Without sampling, every byte count is exact, and `examined_bytes <= report_bytes <= examined_bytes + unexamined_bytes`, unless
classification was shed or a correction is running. With it, keys are chosen in proportion to their largest record, and
the bytes are unbiased estimates. The largest flows are always chosen, and the same query gives the same result.

**Cost.** Nothing is done until a breakdown is requested. It then reads the range twice and the 30 minutes before it and the rest of its hour once, on
threads of the lowest priority. A node answers one at a time, and gives up after 110 s.
