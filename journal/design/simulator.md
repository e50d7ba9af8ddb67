# The simulator and what it found

**Problem.** The promises must hold when faults overlap each other and overlap corrections, shedding, rule changes and
retention. A run on real processes samples a few hundred interleavings in 20 minutes and cannot repeat one.

**Design.** Each simulated process is a paused tokio runtime with a seeded scheduler, and all advance in 5 ms ticks on
one thread. Dropping a runtime kills its process. The real tap and node code runs unchanged, because it reaches disk,
network, clock and randomness only through `Environment`. Each seed enables a random subset of the fault kinds, so some
seeds repeat two kinds many times: the three election deadlocks below needed that.

## An exemption hid a wrong answer

The generator's ground truth does not say what a report should contain once the log has expired before a correction.
The first checker therefore ignored *all* row differences of a run if any last version was shed, unjoined, or named
other rules. With short retention, the wrong rules even had the true labels, so nothing could differ.

| checker | seeds | failures | wrong rows |
|---|---|---|---|
| ground truth with that exemption | 10,000 | 3 | 0 |
| reference model on the sent batches, distinct labels for each rule set, more features per seed | about 6,500 | 6 | 3 real, 2 false |

The reference model gets the rule schedule and the set of unjoined blocks from the control state, which the simulator
follows because the state forgets both. Shedding is not modelled: the shed ranges would have to be traced through
rewinds and corrections. Instead, every rule's row may only shrink, and the overload row must grow by exactly the shed
bytes. The two false alarms came from assuming that a version names every stream that it depends on. It does not name
a stream that expired before its hour, although flows of that stream continue into it.

## Bugs

| bug | frequency | fix |
|---|---|---|
| **Wrong answer.** The coordinator chose a retention floor, a reclassification was committed first, and the floor then passed it. The command succeeded, and the hours kept their old labels. | 3 in 6,500 seeds | The state machine rejects that floor |
| **Lost commit.** Four voters became five in one step, stored by only two of the four. One of those returned with an old disk, asked the other two, and helped to elect one. | 1 in about 60,000 | Always use a joint configuration; see voter-recovery.md |
| A draining leader transferred leadership to a dead voter. The transfer ended its term, it won the next election, and the failure detector started again from zero, forever. | 2 in 10,000 | Choose a voter that has acknowledged an entry of this term |
| `force-quorum` continued from a learner that the restarted voters had never heard of, so their quorum reads never sufficed. | 1 in 10,000 | Also ask the sender of the last refused message |
| Only a learner had the last entry. It became the floor of the restarted voters, which none could reach, and `force-quorum` refuses while all voters answer. | 1 in 10,000 | Take the floor from voters and the last leader only |
| A restarted voter waited for entries of a lost voter. That is correct, but the diagnosis gave no cause. | 1 in 6,500 | Count such a voter as recovering |
| A version for records past retention lacked the note that other late records were pending, just after a correction had replaced the live track. | once | Add the note until the new track has listed all planned batches |
| A correction that began for shed labels also joined records that came later, but its versions gave only the first reason. | once | Add the causes that arise while it runs |
| After one timeout an owner avoided a holder for 120 s. The other holder reserved its chunks for owners that never came, so each full cache stalled all owners for 5 s. | 5 in 15,000 | Do not reserve for such requests |
| A release dropped the pending corrections of published hours, and no report said so. | 4 in 80 releases | A note in the first unpublished hour. Adding it only while a correction was pending failed once more: late records arrived between the description and the release. |
| Nodes over their disk budget refused even the slowest tap, so nothing could expire. | once | Accept that tap once processing has drained |
| A node that only votes exited at its start, because the check of its settings built a cluster of that node alone. | always | Check it as a storing node |
| **Unmarked loss.** An hour that had lost *all* its records got no version, and so no mark. | 3 in 600 | Publish each hour that a loss overlaps |
| After a restore, a client kept its cached control state, whose version the new history had reached again. | 1 in 300 restores | Compare the Raft term too |
| A backup restored on a node that only votes left the reports where no node could copy them. | always | `restore` refuses such a node |
| **Stall.** A standby with a full spool took over a second time. Its position still ended in the other spool, so it deleted nothing and got no input. | 3 in 10,000 | Delete up to the last own segment that the position covers |
| With zones, a fallback holder reserved chunks for owners that asked the other planned holder, and each chunk waited 5 s. | 1 in 10,000 | The request names both planned holders |
| A segment with transient read errors was deleted when its readable batches expired, with the batches that the errors hid. | once | Keep it until 16 scans have failed |
| A founder that was cut off at initialization became no member. | | Initialize only with all seeds |
| A founder lost its disk between its votes and its first entry, and no cluster was created. | | See voter-recovery.md |

Single 5 s stalls remain after faults have scattered a stream over several holders: owners can then choose different
fallback holders, and a reservation waits for an owner that was served elsewhere. They need a full cache, which holds one
chunk in half of the seeds and about 16 with the default settings.

## Review of the exemptions

A reviewer who had written none of the code restored each check that had been relaxed to get a pass. Runs of 8,000 seeds
with standbys then found more than the 10,000 general ones: 16 failures against 3.

| relaxation | verdict |
|---|---|
| No disk budget with zones or disasters | Hid a fault. Late records or repair filled a disk after the last step, so no checkpoint followed and the floor stayed. An idle track now stores one, and the original budgets pass. |
| No mark required before a tap's first watermark | Hid a fault. The loss now starts a day before the cluster's creation. |
| The reference model keeps the rules that were applied before a loss | Right, but the hours had no note. The archive also dropped every version that changed only a note. |
| No watermark check after a disaster | The checker was wrong: it searched unsorted watermarks by bisection. Fixed, with no exemption. |
| Any mark and any version 2 after a full spool or two empty disks | Too wide. Now limited to that tap, to losses of unknown size and to versions with equal rows. |
| Taps run once more after a disaster | Right: a real live tap never finishes. |
| The fault harness waits for a report before each reclassification | Removed the races with the first open hour. Only the last one waits now, until wrong labels are published. |
| A leader may exist after an old disk returned | The test could pass without its race. A one-way partition now forces the race, with the original assertion. |

| further bug | fix |
|---|---|
| **Records counted twice.** A standby that started late read older datagrams from its socket's buffer. At the next takeover, the first host took its own copies as unsaved, because they had arrived before the standby started. | Ignore that bound if the copies overlap |
| **No leader for good.** The only voter that stayed in the next configuration was the node that only votes. Each leader passed the leadership to it, and it passed it back. | Pass it only to a node that stores data |
| A standby marked a listening gap, because the last saved messages were still in its socket's buffer at the takeover. | Accept an anchor that arrives later |
| A full spool stayed full if a seal had saved its last batch, since only a new batch released segments. | Release the resumed position |
| An owner that others had overtaken waited for ever for the expired batches of a hot key. | Abandon the step |
| Owners fell back to different holders, and each reserved its chunks for all owners: 5 s per step. | Reserve only at the planned holder, unless it is down |
| An isolated zone stored both copies of a checkpoint part, and its commit arrived just before the zone was destroyed. | Use one zone only while the leader is reachable |
| With fewer than two nodes up, a tap made the nodes of a destroyed zone eligible, and its next seal waited for them. | Choose only nodes that are up |
| A standby that was behind replaced the saved sequence numbers by its own. The next takeover reported a false gap, and could repeat records. | Update them only after a new frame |
| A new leader read the batches of an older plan, which then expired, and never planned again. | Abandon the read when the plan changes |
| One hot key reduced a correction to three partitions per pass, for all its 200 passes. | Grow by a quarter after each pass that fits |
| Pages of reports had a fixed size instead of one from the table of limits, so a scaled limit refused them. | Use the table. The default size is the same |

## Losing every copy

Corrupting random bytes of every node's log failed 15 of 150 seeds. Five were the missing notes above. The other ten
destroyed the last batches of a stream, together with the only record of its saved prefix, while the tap restarted:

- If no plan had used those batches, the seal ends before them and the tap resumes there. A file tap sends them again.
- Otherwise the seal is refused for good, since resuming earlier would count records twice. The operator must retire the
  tap at a time and continue under a new name.

Both cases are now disasters of their own in the simulator. [data-loss.md](data-loss.md) has the fix.

## The spool

The simulator missed two stalls, because it had no spool and reached no size limit. The limits are now per thread, and a
seed divides them by up to 1,024. A live tap's watermark follows its clock, and simulating 80 minutes of Raft heartbeats
would cost 100 times a seed. So the trace is still sent within seconds, and a thin wrapper around the real spool source
translates the arrival time that it has reached into the event time of that datagram.

A simulated socket keeps each datagram until the spool has synced it. With loss, the checker could only require a mark,
and a takeover that dropped records would pass.

## Determinism

500 seeds repeated exactly, and then 1 of 1,000 did not, although separate processes agreed. tokio drops a killed
runtime's tasks in an order that depends on a process-wide task counter. Sent responses were already sorted, but after a
power loss they were dropped at once, and each drop woke its caller. A paused node then ran its tasks in that order.
Wrong guesses: the global random state of `futures::select!`, which nothing here uses, and hash map order.

## Planted bugs

At first any failing seed counted as a catch. "Let an old disk vote" was then caught by a stalled cluster, which an
unrelated bug could also cause. Each bug must now show its own symptom.

One optimized build and 300 seeds for each bug were too slow for CI. All bugs now go into one copy of the source, each
behind an environment variable. The search skips the seeds without the needed feature, and stops at the first catch.

## Cost

10,000 seeds take about two CPU-hours. A temporary generator with only joins, old disks, restarts and partitions ran for
a further 90 CPU-minutes after the joint configuration fix, without a failure.

Raft snapshots begin after 1,024 entries, which no seed reached. Filling the log with an empty `MarkDown` took about a third
of all CPU time, because each one recomputes the assignment. Discarding an unknown dry run is as effective and nearly free.

## 10,000 seeds before 0.3.0
On a2a6178, 9,987 of the seeds 0 to 9,999 passed.

| seeds | failure | state |
|---|---|---|
| 2162 | an hour lost all its bytes without a mark | fixed, see [data-loss.md](data-loss.md) |
| 2971, 3043, 8337 | an unexpected version 2 after a release | a later file had supplied the released records. The check now accepts exactly that |
| 4374, 6413, 7032, 8020, 8893 | the reports are not final within 180 s | fixed. We guessed at the relay's 30 ms per hop, but steps took multiples of 6.3 s, the reservation timeout. A relay batch is answered when its slowest call is, that call waited for cache space, and only requests that follow the batch's other responses would free it. Such a call now gets an empty page after 200 ms. The five then took 59 to 101 s in all |
| 7164 | the report took 19 s after a single failure, against 15 s | fixed. A new node replayed 115 tiny steps twice, at one relayed round trip of 90 ms each. A replay now fetches up to 16 small steps at once: 6.7 s |
| 5500 | a version 2 with equal byte counts, after two releases | the check was wrong: resent records of the next hour had completed flows of this one. It now requires such a version to name a new late batch of a file tap with a marked loss |
| 7476 | 2% of an hour is missing without a mark after a takeover | fixed, see [standby.md](standby.md#the-rest-of-a-split-message) |
| 7360 | a file tap lacks 10% of an hour without a mark, after two releases and its retirement under short retention | its commands were refused past retention, with the cause. After a loss, the check now allows for exactly the records that no command could send |

Later runs found these:

| failure | cause and fix |
|---|---|
| A standby could not take over from a destroyed zone | The other zone's nodes had been at their disk budget for 3 s, so the tap had moved both copies into its own zone. A zone that answers is now left only after 30 s |
| A tap resumed before a saved batch | The simulator's fault. A resent file repeated a payload, and `LogLoss`, which finds batches by their content, hit one that was not yet declared saved |
| Blobs stayed without a second copy on full disks | Each repeated IPFIX file had added sessions to the stored exporter state. Equal ones are now removed. The totals alone still exceeded a budget of 65 KiB, so seeds with such files get their size added to it |
| A resent file counted bytes twice | The predecessors of its first total were in an earlier file, which was saved. Such a file is now refused |
| A correction took over 170 s | A node joined between the starts of two owners, so they chose different step sizes and shared no chunk. Each request for a new chunk ended its owner's absence, and the next reservation timed out again. Only a shared chunk ends it now. The holder still hashes such a stage once per step size |
| **Stall.** After the loss of a zone, two full nodes had a batch, which the tap never declared saved | The tap checked its copies only after an acknowledgement. It had both before it left the lost zone, and the nodes refused all later batches. It now checks after a failure too |
| **Silent double count.** A resent IPFIX file counted twice after the loss of the ledger's blobs | A command scans its files ahead, and presumed that the exporter state takes each one. It had not taken an old file, so an overlapping one looked empty and was not compared. A file after a resent or refused one is now scanned again |

On 8794b84, all of the seeds 0 to 9,999 and 20,000 to 21,499 pass. In 1,249 of the former, a tap sends all its files with running
totals again: in 183 after a withdrawal, in 103 after a restore, and in 310 after a takeover. The last two faults above came from
the seeds 10,162 and 11,151, after the lower ones had passed. So new ranges probably still find a fault in every few thousand seeds.

## Files with running totals

The simulator's files were binary traces, whose records do not depend on a decoder's state. With overlapping parts of an IPFIX
export instead, even seeds without a fault failed. [running-totals-in-files.md](running-totals-in-files.md) has the faults.

Those seeds also did not repeat: the stored exporter state listed its totals in the order of a randomly seeded hash map, and a
blob's digest decides its holders. Tables of up to 4,096 entries are now stored sorted.

## Stricter checks before 0.4.0

Three exemptions were narrowed: a withdrawal after a loss excuses only the released or undecoded bytes, a refused `force-quorum` excuses no
skipped number, and no interval of a retired and restored tap may be missing. No seed failed by these. The runs were the seeds 9,400,000 to
9,401,999, and these selections: 800 from 9,410,000 with withdrawals, short retention and total loss; 800 from 9,420,000 with withdrawals;
and 1,200 from 9,500,000 with withdrawals and short retention. Ten of the 4,800 failed.

| seeds | failure | state |
|---|---|---|
| 9430480, 9454959 | a withdrawal never finished | fixed, see [withdrawal-stalled-by-floor.md](../bugs/corrections/withdrawal-stalled-by-floor.md) |
| 9400228 | a first version with a high number after a forced quorum was unexpected | the check was wrong: it required that hour to have no later version |
| 9401113, 9401733, 9401821, 9401977, 9422791, 9501193 | a standby marked a listening gap, with exact bytes | the simulator's fault. Each host's export ended at its own burst, so a standby could lack the last saved messages, and a backlog had drained times before its process's start, like a clock step. The export to standbys now lasts 60 s, and has no such times. The first four and 600 seeds with standbys then passed. A restart after 60 s can still cause it |
| 9433693 | late records past retention had the rules of a reclassification that a loss had ended | the reference model expects the earlier rules, but the new ones are in force, and the hour has its note. Left as it is |

## Stricter checks before 0.5.0

| check | before | now |
|---|---|---|
| a version that only lifts marks | accepted if any tap of the seed was live | each tap with fewer marks must be live. The simulator evaluates each checkpoint of the proofs again without the rule for open ends, and requires that `silence` was the only cause of all marks lifted in that hour |
| a derived mark | needed one expected cause, so `export_delay` hid a `gap` | no other cause may cover its interval |

`status` could not supply the first cause: a silence between two bursts can end before the next poll.

Seeds 0 to 469, and the 54 others of `cargo test`, pass with both checks, which found nothing. The planned 1,000 were not run, and no planted bug has tested either check.

## Exceptions to the checks

[Testing](../../docs/internals/testing.md#checks) lists the checks that these replace.

| exception | what is checked instead |
|---|---|
| The final rules are not the generator's, or the log expired before a correction could read it | Rows are compared with the reference model alone. Totals still equal the ground truth. |
| A tap sent its files again past retention, beside live input, or after every copy of its exporter state was destroyed | A file may be refused. The tap may then have fewer bytes than its files, but never more. |
| Records were withdrawn, or the input exceeds the limits | Rows and totals are compared with the reference model and the saved batches alone. `withdrawn_bytes` is at most the input of the withdrawn intervals, for files once per withdrawal. |
| The operator released lost data, a tap was destroyed with its nodes, or a backup was restored | Labels are not checked. Rows still equal the tap counters, and no version loses bytes. No tap has more bytes in an hour than its input, and fewer only if that tap and hour are marked, or by the records whose every command was refused. After its destruction or a restore, a tap may resume before its last saved batch. A restore drops the versions after its backup. A later file that has the released records may cause a version 2, also of an hour whose flows they only complete. |
| A tap with IPFIX files lost every copy of its exporter state, or had a file refused past retention or after a withdrawal | That tap alone may lack bytes, as in the row above. Rows are compared with the reference model alone. |
| A loss of the log ended a reclassification | The expired time must have the rules that were applied to it, and its hours must have a note. |
| A tap cannot prove that nothing is lost: its spool was full, or disks were replaced twice and its stream was sealed without them | That tap may mark a loss of unknown size, also in a version 2 with equal rows. Its bytes must still be exact. |
| A simulated router is silent between two bursts, or exports only old records for minutes | Its intervals may be unproven, and a later version with equal rows may lift that mark. Their bytes must still be exact. |
| An interval was withdrawn after a release or an undecodable file | Its hour may lack only the released or undecoded bytes without a mark. A measured interval has all that was saved after the withdrawal. |
| A quorum was forced, or the response to that command was lost | An hour's first version may have a higher number than 1. A refused command allows nothing. |
| A tap was retired | Later versions need not wait for its watermark. The last version still has all its bytes. |
