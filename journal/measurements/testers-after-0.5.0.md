# What the model testers checked after 0.5.0

Each was a model that wrote none of the product, and ran its programs as separate processes on three cores. The finds have files in [bugs](../bugs), or rows in the
[known issues](../../docs/known-issues.md).

## On 0.5.0

| Part | Finds | What held | Not checked |
|---|---|---|---|
| The core, from a record of requests | CA1 to CA6 | 45 runs with eviction, store outages, counters, stored capacities, forced quorums and replaced nodes. The first 42 had 13,900 requests, 212 faults, 459 moves and 242 withdrawals, and lost or repeated no byte. [The loads](../experiments/loads) | Every time limit. The promises about taps, access, memory, bills, restore and upgrade. IPFIX, standbys, power loss, S3 and HTTP. Six runs with a gap in the log had wrong labels; they led to CA6, but were not traced one by one |
| Taps and files | TF1 to TF12 | Watched directories under 76 tap kills, 24 node kills and 25 pauses. A repeat of 4.6 million shuffled records. Parquet after moves. 37 extreme HTTP requests | UDP, standbys, the limits on sessions and templates, a full ledger |
| The operator's tools | OT1 to OT10 | 44 random runs through upgrades from 0.1.0 to 0.4.0, restores, eviction and forced quorums. Old bills and gap marks across upgrades | Zones, partitions, S3, systemd units |

## On the fixes

Six testers each read a group of changes, and compared it with 0.5.0. They made 39 finds, of which over half were regressions that the fixes' own tests had passed.

| Changes | Finds |
|---|---|
| Exact edits, the coverage function, marks under moves | VA1 to VA10 |
| Hung disks, the export, network tables, counters, repeated requests | VB1 to VB9 |
| Packs, stored history, a restored cluster's identity | VC1 to VC4 |
| Applied settings, marks of missing files and rejected rows | VD1 to VD9 |
| A link's own exporters, staged corrections | VE1 to VE4 |
| A few runs on the repairs of the finds above | VF1 to VF3. VF2 is TF16 |

The repairs of VC1 to VC3, VE1, VE2, VE4, VF1 and VF3 have had no tester. The reviews of changed checks found two that are weaker: while a correction is pending, the audit and
`test_correction_load.py` do not compare the `gaps` of a reproduced result; and `test_large_publications.py` does not compare the export's `coverage/` after a restore.

## Leads

From reading, unless stated.

- `rules reclassify --from` a time in a gap of the log does not say that it skips the gap. `rules export` prints scheduled rules, so editing and reclassifying that file applies them to the past.
- `networks import` with an earlier `--from` replaces all later tables without naming them. A correction of an evicted hour may drop listed networks.
- Two concurrent `nodes remove` could empty a zone. `taps retire --at` a future time raises the proof's closing time even if it is cancelled.
- A backup skips a ledger blob that changes meanwhile. A backup that is unpacked by hand may still join its original.
- Before `finish-upgrade`, a cluster with a store seems to have no bound on its sealed streams.
- Seen once: the preview of `release-lost-data` named an earlier time than its confirmation released. After a file restore with an unreachable store, reports wait while it has "nothing to release".
- Seen once: a merged nfdump file with 15 idle minutes got three partial intervals under `file_period = "5m"`, and none in 0.5.0.
- After a move with `--reverse-direction`, sending the original file to the destination counted the moved pieces twice, as in 0.5.0.
- One stuck read beside reads that complete never counts as a hung disk.
- A CSV network table that is cut right after a prefix's delimiter gives that prefix no network. The digest of `bills void` omits the reason.

## On the speed work and the further fixes

Each tester had 20 to 30 minutes on a busy machine, and compared the answers with 0.5.0's or with a model.

| Changes | Finds | What held | Not checked |
|---|---|---|---|
| The AS column, sums by network, the tree of copies | A dense table took up to four times the memory; fixed | 10 seeds of random IPFIX with moves, withdrawals, tables, kills and mixed releases. 100,000 networks through a rolling upgrade | Standbys, previews, spilling, over 7 nodes |
| Link groups | [Four in the snapshot files](../bugs/live-input/shared-group-snapshot.md), of which one counted totals twice; fixed | 20 seeds with 8 or 20 links, kills, lost datagrams and changed mappings | 100 links, sampling, power loss |
| Long records, late records in bills, pending members | Six. [Three of them](../bugs/input/vh4-vh6-after-long-records.md) had a regression | Healthy exporters across takeovers and restarts. Statements beside paused nodes | Real probes, the added router, rolling upgrades |
| Early parts, takeovers, the frozen assignment | None | 73 scenarios with kills, damaged packs, restores, zones and upgrades | Slow owners, the send buffer, small budgets, a new node while the assignment is frozen |
| Retention, gaps, links after a restore | VH7, VH8 and a part of J21 | Idle checkpoints, dropped evidence, stated AS numbers through eviction and a restore | The stored log retention, mixed releases |
| The repairs of the snapshot files, the receiver's pace and nfdump's long rows; 8 minutes | VH9 | 12 seeds with kills and backlogs. Bursts of 135,000 datagrams a second | Real nfcapd, XFS. The [last repair of long records](../bugs/input/unstated-long-records.md) had no tester |

Their leads, which have no test:

- A replaced node with a budget of 160 MiB took 239 MiB beside a publication of 200 MiB from 0.5.0. `download_from_parent` runs before `extend_catalog`, so `is_large_file` is still false.
- `has_parent_failed` is reset in each call of `repair_chains`. Below a parent with a full disk, frequent publications could keep a node from copying packs.
- `early_version.rs` admits the staged intervals by their size, but reserves no memory for them.
- `check_published_hours` releases its locks between chunks, so polled samples could overwrite those of a concurrent import.
- While the assignment is frozen, draining one of two owners gives the other all partitions, although a third node has none.
- One data message before the first boot time makes a whole period need `--allow-smoothed-rates`.
- On a quiet link, a flow that resumes with its old start gives a false `long_record`. Beyond 32 ranges that mark covers clean intervals, and beyond 4,096 statements it is dropped. Its printed remedy covers one range at a time.
- In a backlog, a sparse domain's messages can be delayed by more than one export second, which could affect the change of the counted meter.
- Snapshots seem not to count toward `--spool-limit-mib`. With profile changes and restarts in a backlog, they filled a disk of 100 MB at a limit of 96 MiB in 2 of 6 runs, and the next start failed.
- Late records just before a gap once counted as past retention, although the nodes had their log when they arrived.

The simulator stages no hour, because its hours are small. With the thresholds removed, 360 seeds staged 382 hours and passed.
The input model's seed 808074 calls `add_lost_records` itself, so it does not test the product's call.
