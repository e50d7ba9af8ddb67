# Promise audit

This file ends with 0.3.0. [promise-check-0.5.0.md](promise-check-0.5.0.md) has the latest check.

## Problem
The simulator and the fault harness share one checker, and the same authors wrote it and the product. A mistake in
their reading of a promise would pass both. This audit was made by a model reviewer that wrote none of that code, with
its own checker ([audit/](../../audit/README.md)).

## The fourth audit: 0.3.0

### Result
**The last round, round 3 on the release build of `8794b84`, found one violation** (finding 7): an interval that lacks nothing
is marked as partial, which blocks a bill. No counter was wrong in its 31 versions and 52,000 reads, apart from the marked
losses that `restore` causes on purpose. One check was corrected after round 2; see "What went wrong".

| scenario | faults | result of round 3 | version 1, after its watermark was due |
|---|---|---|---|
| `takeover` | Machines stopped, killed, paused, cut off, emptied and powered off; 1% late records | exact; nothing saved in 18 s of isolation | 46 s, with the taps' extra delay |
| `corrections` | All disks full, power loss of all nodes, a silent tap, CPU saturation, a withdrawal, a reclassification; 1% late records | exact; two versions shed, and were restored | 6 s |
| `disks` | Full disks, also at the close; a slow disk; clock steps of 2 h | exact | 1 s; 17 s in round 1 |
| `upgrade` | A rolling upgrade from 0.2.0, with an old and a new machine killed | exact | 2 s |
| `restore` | A standby without running totals takes over; all data is deleted, and a backup restored | all losses marked, nothing counted twice, no number reused, no file refused | 1 s |
| `rebalance` | 12M records withdrawn and sent again, a node drained and returned, a one-way partition at the close, a node's files corrupted before a reclassification | exact counters, **one false mark** | 21 s |
| `zone` | Clock steps; a site 80 ms away cut off for 30 s, and destroyed 3 s before the close | exact; saving paused for 3.6 s | **35 s** |

A standby's first save followed within 3 s of a restart, and 6 to 15 s after a failure. The load and the checks were those of the
third audit, on 30 virtual machines with 3 to 6 cores: 517M flows. New are `rebalance`, and the check that a restore reuses no
publication number.

### Findings
Round 1 ran the six older scenarios on `47dbce9`, and found no violation. Round 2 ran `corrections` and `rebalance` on `9734f34`.
Before and between them, scenarios ran on one machine at 300 to 12,000 flows/s per node, beside two random tests:

- The *delivery model* sends overlapping parts of one trace as files, watched files and standard input, with killed commands and
  nodes, withdrawals and reclassifications. It compares the result with an independent implementation. On `9734f34`, 24 seeds were exact.
- The *decoder comparison* sends random IPFIX templates and values to `b970687` and to a later build, and compares all counters. They
  were equal in 21 seeds of 24 links each, four of them with taps and nodes on emulated processors without AVX-512 or AVX2. Running totals
  had to be left out, because `05c63d9` changed their handling on purpose.

| | found by | finding | outcome |
|---|---|---|---|
| 1 | model | A file's record that equalled a 5-minute piece of a longer saved record was dropped without a mark | fixed in `5c59b32`, retested |
| 2 | model | On standard input, a new and a repeated record with an equal piece could swap that piece's packets and evidence | fixed in `4b15701`, retested |
| 3 | local `restore` | An unchanged file was refused for ever as a version of another, so the next hour was never published | not seen since `47dbce9` |
| 4 | local `corrections` | An hour that was reclassified while open also named the old rules (the third audit's finding 2) | fixed in `6f169e5`, retested |
| 5 | local `restore` | A published late batch was marked as lost, and its file refused, if its stream had later batches (the third audit's finding 4). Round 1 passed by chance | fixed by `f6d663c`; three later runs passed. It remains, documented, for batches that processing had not seen |
| 6 | reading | With one arena of the C library, Raft's thread could wait for a lock that a thread of low priority held | changed in `4d972fc`; never observed |
| 7 | rounds 2, 3 | Send IPFIX files 0 to 3, withdraw them, and send 4, 5, 5 again, and 0 to 6. The bytes are exact, but a sequence gap remains. Without the second 5 there is none | **open**, documented. A second withdrawal and delivery in order lifts the mark |
| 8 | model | One seed of 24 has an unchanged file refused as a version. Probably two long records of one key have a piece with equal times | open. The manual allows a refusal |

The third audit's finding 6 is gone: a watched directory kept up with 200,000 records/s of which 1% were late.

### What went wrong in the method
- **Round 1 shed nothing**, so it says nothing about promise 5. The taps' extra delay had shortened the backlog to one slice. The
  silent tap now stops 90 s earlier, and the lag limit is 50 ms.
- **The checker was corrected after round 2.** It took any decrease of the shed bytes for restored labels, and printed a violation
  for a version that only withdrew shed records. The decrease equalled one withdrawn late round to the byte. Exactly such
  sums are now exempt, and a test shows that a decrease of one byte fails. Round 3 has the same case. No second reviewer has checked this.
- **`rebalance` passed on one machine**, where it ran twice before the code was frozen. Finding 7 needs a repeated file between the
  withdrawal and the second delivery, and the scenario first ran at peak load after the freeze.
- **In `zone`, all active taps were at the surviving site**, so no standby took over across sites. In round 3's `disks`, only one
  tap was handed over, against four in round 1. Which process becomes active is a race.
- **Five local runs were void**, because their binary was deleted while they ran.

### The manual
It was followed on `b970687` in three clusters of Debian 12 containers, each host with its own network namespace and systemd, and
with the units of the archive. A script played the routers, with the default `--max-delay`.

| step | result |
|---|---|
| Installation from a git URL and from the archive; the demo and the examples of reports.md and planning.md | worked, apart from examples that need the reader's own link or file. From a git URL, the compiler lacked a flag for one metric, which the manual now gives |
| 40 days of history, then live taps; a month's bill | the total equalled an independent computation |
| Upgrade from 0.2.0 | exact with a standby, and with socket activation. The link with neither lost one datagram, which was marked |
| Upgrade from 0.1.0 | two links of three lost one datagram, and exactly those were marked |
| Adding a link, replacing a host, a withdrawal, a restore of a backup of 0.3.0 and of 0.1.0 | worked. The second restore reused a version number, which `d7d491e` has since addressed; not retested |
| A watched directory | needed a drop-in file and readable files, which the manual now shows |

### Changes since `b970687`
The diffs of the log writer, the transport's framing, the tap's sender and UDP receiver, the allocator, the stored sums and the
simulator's checks were read, and the removed assertions listed. The vector code of the decoder and the join was tested as above, and
only its `unsafe` blocks were read. The simulator now bounds `withdrawn_bytes`, and the samples expect exact marks. It also accepts
missing bytes of a tap whose file was refused after a loss, which `41e5f4b` limits to the refused records of that tap.

### Not checked
- Records that are late by many minutes, a withdrawal of live input under load, and `rules activate`.
- A takeover across sites, adding or removing a node under load, and labels in `restore`.
- Silent exporters, several links per tap, NetFlow v5 and v9, a real router, `force-quorum` and the dashboard.
- More than four nodes, the default lag limit in an overload, and runs at peak load longer than six minutes.

## The third audit: repeats and restores

### Result
**The last round, round 2 on the release build of `a2a6178`, found four violations** (findings 4 and 6 to 8). All are in the
comparison of files with saved records, and one loses bytes silently. Later commits were not audited. Every link with live
IPFIX was exact in all 28 versions, apart from the marked losses that `restore` causes on purpose.

| scenario | faults | result of round 2 |
|---|---|---|
| `disks` | Full disks under active taps, also at the close; a slow disk; clock steps of 2 h | exact |
| `upgrade` | A rolling upgrade from 0.2.0, with an old and a new machine killed | exact |
| `zone` | Clock steps; a site 80 ms away cut off for 30 s, and lost for good 13 s after the close | exact |
| `takeover` | Machines stopped, killed, paused, cut off, emptied and powered off; 1% late records | No report until the watched backlog was merged into one file (6); then exact |
| `corrections` | All disks full, power loss of all nodes, a silent tap, CPU saturation, a withdrawal, a reclassification; 1% late records | The same stall, and the merged file was refused (7). After `--allow-duplicates`, both last versions were exact. Two versions shed |
| `restore` | A standby without running totals takes over; all data is deleted, and a backup restored | 562 bytes lost silently (8), and files refused (4). All other losses were marked, nothing counted twice, and no number was reused |

A standby's first save followed 1 to 3 s after a restart, and 7 to 13 s after a failure. Without a fault at the close, version 1
came 4 to 5 s after its watermark was due, and 16 s with a full disk.

Each of the six [scenarios](../../audit/scenarios.py) was a cluster of its own, on separate virtual machines with 2 to 6 cores, for
six minutes across an hour's close: 427M flows per round. The input was the carrier preset at 62,500 flows/s per node, with 10% of
the records in four keys. Three links came as live IPFIX with standbys, and the fourth, with 200,000 records/s, as IPFIX files
of 3 s in a watched directory. Beside them ran two exporters of the audit's own, and the probes.

### What is newly promised, and how it was checked
The second audit's table still applies.

| promise | check |
|---|---|
| Templates, sampling rates and running totals continue across a takeover; a total without its predecessor is marked, not repeated | One exporter sends totals, and one samples 1 in 100. Both announce once a minute. Each flow has a half on either. A standby with an empty spool takes over 5 s after its start |
| Repeated input counts once | Each probe round repeats the previous one, shuffled, and 30% of the commands get a timer that kills them. Every tenth IPFIX file comes twice. A CSV file repeats 160 s of a live link |
| A tap delays its watermark for steadily late records, so version 1 is complete, also after takeovers | 1% of the records are up to 25 s late, and version 1 must be exact |
| A correction that is divided among the owners equals a first pass | Every version after late records, a withdrawal and a reclassification is compared with the ground truth |
| A restore reuses no version or bill number | A version and a bill follow the backup, and are lost. No number may have two contents |
| An issued bill never changes, and is in the backup | It is read again after corrections, and after the restore |
| A cluster of 0.2.0 upgrades under load | An hour closes while old and new nodes and taps run together, after an old machine was killed |
| Nodes and taps survive a full disk | No node or live tap may exit by itself |

### Findings
Round 0 ran five scenarios on one machine, at 300 flows/s per node. Round 1 ran all six on a `quick` build of `e8e4006`.

| | round | finding | outcome |
|---|---|---|---|
| 1 | 0 | `tap --stdin` was killed with unsaved input in its spool, and the pipe was repeated. Both copies counted, in the simplest case without a mark | fixed, retested in round 2 |
| 2 | 0 | An hour that is reclassified while it is open names the old and the new rules, although only the new ones label it | not fixed. The stalls of rounds 1 and 2 hid the case |
| 3 | 1 | A watched directory refused consecutive files, whenever a hot key had two records with equal end and bytes. Up to 95% of a link's hour was missing, and marked | fixed in `af43d3d`, retested |
| 4 | 1, 2 | After a restore, files that were sent before the backup are refused. That stops the command, so the lost files beside them are not sent | documented. Sent alone, the lost files were accepted |
| 5 | 1 | A standby that got its template 1 s before the takeover dropped one running total per flow, although it had received 40 s of messages. The loss was marked | documented. Round 2's power loss came later, and lost nothing |
| 6 | 1, 2 | With 1% late records, a watched directory at this rate reads about a third of its input, so no report appears. Each file is compared with whole minutes of saved records | open on `a2a6178` |
| 7 | 2 | A file that truly overlaps saved files is still refused for the coincidence of finding 3 | open on `a2a6178` |
| 8 | 2 | Repeats are matched per 5-minute piece. A record of 200 bytes from 00:04:59 to 00:05:01, and in another file one of 400 bytes with that key and start until 00:05:03, count as 500 bytes, without a mark | fixed for files in `6c88c13`, and retested with these two records only. On standard input they still give 500 |

### What went wrong in the method
- **Round 0 passed what round 1 failed.** Finding 3 needs a hot key with thousands of records per second.
- **Round 1 checked few labels.** Finding 3 made 11 of its 12 hours inexact, so mostly the tap counters were informative. It
  also did not kill the commands that read standard input, because finding 1 was known and open. Round 2 did.
- **In round 1's `disks`, the network fell over 3 s behind** towards one machine, for 200 s, so the relay discarded that copy. The
  other host's disk was then filled, and the link lost 87% of an hour, which was marked. The cause of the lag is unknown.
- **Round 1 closed the last hour while the watched directory had a backlog.** The script now waits for it.
- **The reader enumerated every number below a version's.** After a restore that is 1.8 billion, which exhausted the memory of
  its machine, and very probably that of the shared development machine, for 13 minutes. Round 2's `restore` therefore has
  almost no reads for six minutes after the restore. A repaired reader then read all its versions.
- **Round 2's external faults came up to 23 s late.** The checker prints 21 saves during an isolation that was recorded from
  139 s on. The last was at 140.7 s, and the fault injector was applying the partition from 138.7 to 145.6 s. None followed.
- **The stall moved `corrections`' first version behind its withdrawal and reclassification.** Those corrected a published hour
  only in round 0. Its shed versions lacked the refused file, so promise 5 is shown only by the exact last versions.
- **The checker changed for restores.** An hour's first version after a restore may skip numbers, and must chain to the backup's
  version instead of a lost one. Tests show that a reused number and a link to a lost version fail.

### Tests that changed since 0.2.0
Every Rust test function of `437620a` was compared with its successor, and the dashboard's tests by their removed lines. Most changes follow a
signature, add assertions, or expect a behaviour that the changelog names. These check less than before:

| test | change | verdict |
|---|---|---|
| simulator, `compare_with_input` | For a tap that sends files, `bytes + withdrawn_bytes` may exceed the input | `bytes` is still exact, through `compare_with_files`. Nothing bounds `withdrawn_bytes` of these taps from above |
| `samples::assert_exact_continuation` | One link's `loss_marks` and `listening_gaps` are lower bounds, the latter for the tap's lifetime | Justified, since both grow with the sample's age. A false extra mark on that link would pass. All bytes stay exact |
| `two_copies_suffice_while_the_third_node_does_not_answer` | No longer asserts that the third node is marked down | Follows the documented wait of 0.5 s for a report's third copy, which is a weaker guarantee |
| `filter_limit_grows_with_the_log_of_each_owner` | Removed | It went with the corrections' redesign; its successors were not compared with it |

### The manual
The demo, the examples of reports.md and planning.md, loading history and going live with NetFlow v5, a withdrawal, a
reclassification, a month's statement and bill, an upgrade from 0.1.0, and a restore of either release's backup were followed on
`e8e4006`, outside the checkout. Hosts were loopback addresses, without systemd. All worked, except three commands of an example
whose link the demo lacks, which the page now says. `dispute` was run only by the demo.

### Not checked
- Publication numbers across a restore, a bill's arithmetic, adjustments and void bills, the dashboard.
- Silent exporters, interface mappings, several links per tap, NetFlow v9, and a real router.
- Labels in the `restore` scenario, whose hours lack input.
- systemd, installation, `force-quorum`, corrupt files, more than four nodes, and runs longer than six minutes.
- The lost zone was cut off and killed for good; its disks were not destroyed.

## The second audit: live IPFIX, standbys and zones

### Result
The last round, round 4, found no violation in 30 versions and 37,000 reads, after one correction of the checker (see
"What went wrong"). It ran a `quick` build of `b3df791` without `495bbce`. That commit and later ones were not audited.
Round 3 had the same seeds and faults, on the release build of `acbcc7a`. It passed six scenarios, and found in the seventh
that one node's full disk made file taps refuse new files permanently (finding 7). Findings 5, 6, 8 and 9 remain.

Each scenario was a cluster of its own, on separate virtual machines with 2 or 3 cores, for six minutes across an hour's
close. The input was the carrier preset as live IPFIX, with 10% of the records in four keys, at 62,500 flows/s per node:
494M flows in all. Beside it ran the probes: files, a watched directory, standard input and four late deliveries.

| scenario | records/s per tap | faults | result of round 4 |
|---|---|---|---|
| takeover, 3 nodes | 213,000, 213,000, 107,000 | A rolling restart of all nodes and taps. Then a machine with a node and two active taps was killed, paused, cut off, powered off at the close, and destroyed | exact |
| zone 1, 4 nodes at two sites and a voter, all 80 ms apart | 89,000 to 266,000 | A rolling restart. The second site was destroyed after the close | exact |
| zone 2 | the same | The first site was destroyed 3 s before the close | exact |
| zone 3 | the same | Active taps' clocks stepped by +2 h and -2 h. The second site was cut off for 30 s, and destroyed 84 s before the close | exact |
| corrections, 3 nodes, lag limit 1.5 s | as takeover | Clock steps, a slow disk, one and then all nodes' disks full, power loss of all nodes, a tap silent for 196 s, CPU saturation, a withdrawal, and a reclassification with a power loss during it | exact; three versions shed, and were restored |
| upgrade, 3 nodes, no standbys | as takeover | An upgrade from `a523f5e` under load. A backup, the deletion of all data directories and spools, and a restore | Each tap's restart lost under 0.2 s. The restore lost what was unpublished. Every loss was marked, and no tap exceeded its input |
| disks, 3 nodes at a third of the peak | 177,000 | The disk of the active tap and the leader was full for 40 s, and later limited to 20 operations and 2 MiB per second for 45 s | exact |

*Exact* means that every version that was read, version 1 included, had the expected bytes, packets and flows in every row
and tap, apart from declared shedding, and that no interval was partial.

### What is promised, and how it was checked
| promise | check |
|---|---|
| 1. Saved means on two nodes | A tap that reaches only its own node saves nothing. Totals stay exact after power losses and destroyed machines. Live taps do not record acknowledgements, so the first audit's checks of single batches did not run |
| 2. Every saved byte is in one row | In every version, the rows equal the tap counters, and those equal what was sent |
| 3. One label, counted once | Every row equals the ground truth, given the version's late records, withdrawals and rules |
| 4. Watermarks first; versions, never edits | No version precedes its watermark. One content per version on all nodes, chained digests, and no stale response, also across the restore |
| 5. Overload never skips counting | The overload row is the bypassed plus the shed bytes, flow counts are exact, and the last version has none shed |
| A standby loses and repeats nothing, and takes over within 30 s | Exact totals, no partial interval, and the times below |
| A zone's loss needs no operator | The same, without any command after the loss |
| A fault alone gives no further version; a version states its reason | Each later version has a change that its reason names |
| A withdrawal takes exactly what was saved, and the rows are as if it never came | The withdrawn server halves make other links' flows one-sided again |
| A reclassification changes only labels | Two labels are renamed, and all counters must follow |
| Missing data is not zero traffic | A tap that lacks bytes has an interval that is not measured |

### Figures
The ranges cover rounds 3 and 4. The machines' network takes some of their CPU, and their processors differ by up to a
factor of two. Round 4 lacks the saves of the takeover scenario's destroyed machine.

| the active tap's machine | stopped | killed | paused | cut off | powered off | destroyed | destroyed with its site |
|---|---|---|---|---|---|---|---|
| seconds to the next save | 2 to 5; 4 to 8 between sites | 8 to 10 | 9 to 16 | 8 to 13 | 9 to 15 | at most 10 | 13 to 22 |

| loss of a site | before | during (30 s) | after |
|---|---|---|---|
| median save latency | 101 to 115 ms | 39 to 85 ms | 14 to 29 ms |
| p99 | 189 to 399 ms | 3.5 to 4.7 s, at worst 5.4 s | 78 to 284 ms |
| report after its watermark was due, round 3 | 3.0 s | **33.0 s** | 3.3 s |
| the same, round 4 | **23.7 s** | **41.1 s** | 6.8 s |

A power loss at the close delayed the report by **26.1 s** and **44.4 s**. These delays miss the target of 15 s for a dead
owner. The delay before the loss was 18.0 s and 4.3 s in rounds 1 and 2; why it varies is unknown. Between the sites went
85 to 86 bytes per flow: about 49 of batches and 37 of the nodes' requests. With a partition's repair it was 98 to 103.

### Findings
Rounds 1 and 2 ran the same scenarios on development builds.

| | round | finding | outcome |
|---|---|---|---|
| 1 | 1, 2 | An active tap on a slow disk lost 6.4M to 6.7M records beside a healthy standby. It still saved every 10 to 18 s, so the standby's limit of 20 s never applied | fixed in `0d58a3b`; four handovers without a gap. By the code, a second overrun within 5 minutes still loses input; not tested |
| 2 | 1 | In the manual's order of upgrade, a tap of `a523f5e` could not reach the upgraded nodes, and spent 10 s exiting with its socket closed: 2M records | upgrade the taps first; retested |
| 3 | 1 | With a client's first two addresses destroyed, `status` took 7.6 s | changed in `7aa1bb5`; not timed again |
| 4 | 2 | The manual gave 7 s for a takeover, and 34 bytes per flow between sites | changed in `135efe2` |
| 5 | all | A live tap exits while another program keeps its disk full | not fixed. Its standby took over within 3 s |
| 6 | all | After a restore, a version with unchanged totals has the reason `late records past retention, not joined`. It seems only to add a loss mark | not fixed |
| 7 | 3 | The ledger's budget follows the capacity of the node that answers, which is 0 while its disk is full. Since `a994070`, the whole ledger then loses its identities, and every new file of that time is refused. One tap blocked the hour, and another refused 17 files | fixed in `b3df791`, retested |
| 8 | 3 | Files that a watched directory refuses raise an alarm, but leave no loss mark. Once the blocked tap was retired, the hour was published with 35% of that link's bytes | not fixed |
| 9 | 1 | A datagram that only the active tap misses is lost, although the standby has it | documented; sized and marked |

### What went wrong in the method
- **A wrong accusation.** Round 1 had sequence gaps soon after takeovers, and the interfaces counted no drops, so they were
  reported as a fault of the standby. The hosts' UDP counters then showed that the network had dropped datagrams, 1,082 on
  one host. Later rounds carried each copy between machines over TCP, and delivered it as UDP on the tap's host. A copy was
  discarded while its host was down. The two copies therefore had the same order.
- **Disks of 8 GiB** were too small for two nodes with the load of four. The floor advanced, and late records were not
  joined, as the alarm and the version said. Later zone scenarios had 32 GiB.
- **Rounds 1 and 2 shed nothing.** Saturated CPUs are not enough: it also takes a backlog, here from a silent tap.
- **The checker was corrected after round 4.** It expected a version to have only old or only new labels, and printed six
  violations for an hour that closed during the reclassification. That version named both rules, and version 2 was exact.
  For a version that names two rules, the checker now adds each label's old and new row. Such a version must not be the
  last. The same histories then passed. No second reviewer has checked this change.
- **Round 4's corrections were first collected too early**, while the reclassification ran. The later history passed.

### Not checked
- A rolling upgrade between two builds that can talk to each other. `a523f5e` cannot, and the rolling restarts kept one build.
- Several exporters or links per tap, exporter restarts, sequence wrap, running totals, reordered copies, NetFlow v5 and v9.
- Late records and withdrawals of the live links: only the probes had them. `rules activate`, and withdrawal past retention.
- Labels in the upgrade scenario, whose hours lack input. A repeat there would be hidden by a larger loss of the same tap.
- systemd, socket activation, certificate renewal, `force-quorum`, corrupt files, bills and the dashboard.
- More than four nodes, the default lag limit in an overload, and runs longer than six minutes.

## The first audit: generated taps and files

### Result
Its last run, run 5 on `e353cb0`, found no violation of the five promises: all 12 versions that readers saw were
exact, or differed only by the bytes that they declared shed. Run 4, in real time on the same commit, gave exact reports
but lost part of its history, so it is not a complete audit. One way to count a file twice remained (finding 3).

### The five promises
The results are those of run 5. Every check ran under all of its faults; "faults" names those aimed at the promise.

| promise | check | faults | load | commit | result |
|---|---|---|---|---|---|
| 1. A batch is saved on two nodes before the tap drops it, and anything else is resent | Two distinct nodes acknowledged each dropped batch. A tap that can reach only one node drops nothing. Each restart resumes at the end of a sent batch, not before a dropped one. The saved batches sum to the input | Power loss of all machines, a disk lost with its node and taps, an old disk, isolation, killed taps | peak | `e353cb0` | held: 30,571 batches in 50 streams |
| 2. Every saved byte is in exactly one row, and totals equal the tap counters | In every version, rows, tap counters and total agree. The counters equal the input and the batches that the version names. The last version has all late records | The same, a node added and one removed | peak | `e353cb0` | held: 12 versions of 5 hours |
| 3. A flow gets one label and is counted once | Bytes, packets and flows of every row of every unshed version equal the expected values, given the late records that it includes | Failed and paused owners and leaders, partitions, rebalancing, late server halves | peak | `e353cb0` | held: 240,006,678 flows |
| 4. No hour precedes a watermark. Late data delays or corrects, and no version is edited | No version is read before the last closing watermark. Version 1 has the late records saved before that. One content per version on all nodes, consecutive numbers, chained digests. No response is older than an earlier one | A tap silent for 80 s across a close, six late deliveries, reads from both sides of each partition, leader killed and paused as an hour closes | peak | `e353cb0` | held: over 30,000 reads |
| 5. Overload skips classification, says so, and never skips counting | In a shed version, the overload row is the bypassed plus the shed bytes, no other row grows, one-sided bytes and the flow count are exact. The last version has no shed bytes | CPU saturation of every node while a backlog becomes ready | peak | `e353cb0` | held: 3 versions shed, all restored |

*Peak* is 62,500 new flows per second of wall time and founding node: 500,000 flows/s from 16 bulk taps, whose loads differ
by 8 times, on the nodes' own machines. With the outages, run 5 averaged 482,000. Four keys have 10% or 20% of the records,
and 20% or 50% of two-way flows are split. Runs 2 and 5 compress event time to close five hours, so they have far fewer
live flows than the runs in real time.

### What else the README and the manual promise
| claim | check | result |
|---|---|---|
| Any node answers with everything published before the request, or fails | The read order check, on all nodes and `splitpath report` | held |
| Counters are exact at any size | Probe bytes make each hour exceed 2^64. In run 2, `traffic` summed to the reports' total | held |
| The same `tap` command resumes after a crash, also on another machine, and repeats nothing | 60 to 120 commands killed per run. In runs 1, 3 and 4, the file tap of the destroyed machine repeated all its commands | held |
| A second process under a tap's name stops the first; a watched directory, a spool and an old copy of it repeat nothing | Local: a campus trace through these inputs, with kills and eight competing processes, against its known report | held |
| Arrival order, node count and faults never change a flow. Corrections and `rules reclassify` give what a first pass would | Local, 130 seeds, 21 of them on `e353cb0`: dense random records at every timeout and boundary, out of order, with kills and old or empty disks, against an independent single-process implementation of [rules.md](../../docs/reference/rules.md) | held |
| Past retention, late bytes are still counted | The same with a retention of 1 to 300 ms. Totals and tap counters only | held |
| A file that was sent is not sent again | Copies, extended copies and compressed copies | **violated**, see 1 to 3 |
| A version states its reason; `status` shows how long a watermark has stood | Read from the runs | **wrong**, see 5 and 6 |
| Time lost to a fault does not count as lag | Run 2 | holds for waiting only, see 7 |

### Runs
Each used ten virtual machines with 2 cores and 8 GiB: eight founding nodes, one added node, and one machine for the
readers. All settings were defaults except `max_classification_lag_ms`, since 10 minutes cannot be reached in such a run.

| run | commit | traffic | lag limit | versions, of them shed | violations |
|---|---|---|---|---|---|
| 1 | `775e895` | 449,800,046 flows, 15 min in real time; 10% hot keys, 20% split | 15 s | 4, 0 | 0 |
| 2 | `17a2312` | 300,009,825 flows, 4 hours in 10 min; 20% hot keys, 50% split | 5 s | 13, 4 | 0 |
| 3 | `56c0d55` | 449,800,092 flows, as run 1 | 10 s | 5, 1 | 0 |
| 4 | `e353cb0` | 449,800,046 flows, as run 1 | 10 s | 2, 0 | 0 in the reports; incomplete history, see below |
| 5 | `e353cb0` | 240,006,678 flows, 4 hours in 8 min; keys as run 2 | 8 s | 12, 3 | 0 |

Runs 1, 3 and 4 had these faults, in this order: leader killed; all bulk taps killed; a machine paused; a machine
isolated; a node back with an old disk; leader paused; a one-way partition; power loss; a node added; a partition of
three against six; a machine destroyed and replaced; a node removed; power loss of all nine machines; a silent tap; CPU
saturation; leader killed; power loss; isolation; a pause; leader killed near the last watermark. Run 2 had no destroyed
machine and no total power loss. It had a fault at each of its five hour closes, a slow disk with 10% packet loss, and
power loss of two neighbours at once. Run 5 had the faults of the first table, and one-way and
three-against-six partitions. A restarted bulk tap sent up to twice as fast, to end on schedule.

In run 4 a second machine disappeared unplanned after 441 s, with two bulk taps and their histories. The cause is
unknown: the other nodes used 1.0 to 1.3 GiB then, and it answered normally until its last second. Both hours waited for
those taps, so the planned overload and the faults at the closes had no report to affect. The machine was replaced 11
minutes later, and both hours were then exact as version 1. The checker still prints 26 violations for this run. All say that
batches of those two taps are missing from the history, so promise 1 is shown for them only by their exact totals.

#### Latency under single faults
One sample each, on `e353cb0`. Save latencies are from run 4, and leave out the taps of a machine that failed as a whole.

| fault | p99 save latency | worst |
|---|---|---|
| none | 27 ms | 52 ms |
| leader killed; leader paused | 30 ms; 35 ms | 39 ms; 163 ms |
| machine paused; cut off; without power | 153 ms; 88 ms; 170 ms | 187 ms; 188 ms; 250 ms |

Run 3, on an earlier commit, had 382 ms for the paused machine. In run 5, a leader that was killed just after an hour's
last watermark, and restarted after 1 s, delayed the report to 2.7 s. A leader that was paused for 15 s at that moment
delayed it to **22.6 s**, against a target of 15 s for a dead owner. Of that, the closing tap command waited 3.1 s for the
election. Two owners then made no progress for about 10 s, probably until a request to the paused node timed out.

### Findings
| | found on | finding | outcome |
|---|---|---|---|
| 1 | `44f2864` | A file was counted twice if it was sent again after an extended copy of it | fixed in `dd46a27`, retested |
| 2 | `44f2864` | A sent file was counted twice if a command named both it and a copy, as `gzip -k` and a glob do | fixed in `dd46a27`, retested |
| 3 | `44f2864` | A file is counted twice if it is both named in a command and put into a watched directory | **not fixed**; the manual now says so |
| 4 | `44f2864` | One record dated 2072 moved a file tap's watermark there for good, so no hour waited for that tap again (promise 4) | fixed in `dd46a27`, retested. A start up to 31 days ahead still moves it |
| 5 | `17a2312` | A version that only restored shed labels had the reason `late records` | fixed in `b11a982`. A version now names all causes of its correction, also those of other hours |
| 6 | `775e895` | `status` showed a watermark as unchanged for minutes while short commands advanced it | fixed in `6c26e67` |
| 7 | `17a2312` | Work repeated after a power loss counts as lag, so with a limit of 5 s a fault caused shedding without other load | the manual now says so. The default limit is 10 min |
| 8 | `775e895` | A change to the fault harness skipped the rows of all hours if one hour had expired data | narrowed in `42edc75`, reviewed. Its retention test still compares no rows |
| 9 | `775e895` | Failovers and corrections took a node's memory to 3.7 GiB, against about 1.5 GiB planned | reduced, still above: 2.4 GiB in run 3, and 2.0 GiB in run 4 |

Findings 1 to 4 came from reading the file source, which the simulator does not run. The faults found no wrong counter.

### Method, and what went wrong
- **Expected values.** Bulk traffic uses the generator's ground truth, and the probes' totals follow from their
  construction. Both together equalled the independent implementation on two samples of about 550,000 records.
- **Every version, not only the last.** Each late delivery has random 56-bit counters, so the late tap's counter tells
  which deliveries a version includes, and with them its exact rows.
- **Acknowledgements are the tap's own word.** The isolation check and the power losses do not depend on it.
- **Run 1 shed nothing.** Sixteen busy loops per machine left enough CPU for a backlog of 30 s, so its promise 5 checks
  were empty. The checker prints what a run exercised for this reason. Later runs held a watermark back for minutes, and
  gave each loop its own scheduler group.
- **Four local runs timed out** after 90 s with a correction still running, on a machine with a load average above 200.
  With a longer timeout the same seeds gave the exact report, after 77 to 87 s.
- **Run 5 was first collected too early**, while `status` showed a running correction, so three last versions were
  not final yet and failed. The reader's history from two minutes later, of the same run, passed.
- The local scripts are not in the repository, because the independent implementation is not.

### Not checked
- On `e353cb0`, shedding and corrections of published hours with the live flows of real time. Run 3 had both.
- IPFIX and NetFlow input, rule changes, retiring taps and a full disk at peak load; clock steps and corrupt files.
- `force-quorum`, `release-lost-data`, restoring a backup, and two disks lost at once.
- More than nine nodes, the default lag limit, and runs long enough for retention by age.
- Statements, xlsx, the dashboard, security, and the latency and speed targets.
- That `fdatasync` reaches a physical medium: the power losses were those of virtual disks.
