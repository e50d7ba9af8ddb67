# The promise check of 0.5.0

A model reviewer that wrote none of the product's code listed the promises of the manual and the contract, and checked them with
[the audit](../../audit/README.md). [promise-audit.md](promise-audit.md) has the checks of earlier releases.

```sh
python3 -m audit run-local --binary BINARY --previous-binary "$(.ci/build-release fb20cf84)" --output-dir results
```

## The last run

`python3 -m audit run-local --binary BINARY --previous-binary BINARY_OF_0.4.0 --output-dir DIR --jobs 6` ran on a quick build with the product code of `5dc832a6`, which is that of the release.
**All 11 runs passed:** the eight scenarios below and the random loads 1 to 3. They took 14 minutes on 16 cores, beside the fault cases of the CI.
The variant that sheds labels, `--rate-per-node 12000 corrections`, was not repeated.

## Runs before the last fixes

Unless stated, all ran on one host, at 1,000 flows/s per node: 1.1 to 1.4 million flows in six minutes. That is 1.6% of the load of the earlier audits.
The binary was a quick build of `de49bce6`, with seed 1.

| run | faults | result |
|---|---|---|
| `takeover` | machines stopped, killed, paused, emptied and cut off; two power losses; 1% late records | exact. Nothing was saved in 18 s of isolation |
| `corrections` | all disks full; power loss of all nodes, and of one; a silent tap; a withdrawal; a reclassification | exact. Nothing was shed |
| `corrections` at 12,000 flows/s per node | the same | version 1 shed and had exact totals. Version 2 restored the labels 4 s later |
| `disks` | two full disks, one at the close | exact |
| `upgrade` | rolling upgrade from 0.4.0, with an old and a new machine killed | exact counters, **false marks** (finding 1), in both runs |
| `restore` | a standby without running totals takes over; all data deleted, and a backup restored | all losses marked, nothing counted twice, no number reused |
| `store` | two power losses; a store outage at the close; two moves, a withdrawal, a bill and a revocation; all data deleted, and restored from the store | version 1 came 3 to 4 s after its watermark, during the outage. Every version, bill, setting and revocation was restored. The first hour stayed exact and took a late file. The open hour lost 6 to 23% of eight links, marked |
| `rebalance` | a withdrawal and resend, a drain, a one-way partition at the close, damaged files | exact, after a race of the driver was removed (finding 3) |
| `zone` | a site cut off for 30 s, and destroyed 3 s before the close | exact |
| random loads 4101 and 4102 | 17 and 18 faults of nodes, taps and the network | **refused files** (finding 2). No wrong cell, stale read or wrong bill. The host was overloaded, so neither load sent all its input |
| random loads 1 to 3, on builds with the first fixes | 13 and 18 faults in the first two | one refused file in the first. The second passed after a correction of the checker, which is described below. The third passed |

| | finding | outcome |
|---|---|---|
| 1 | If a standby takes over 25 s after `nodes finish-upgrade`, its link's open interval has the cause `gap`, although it lacks nothing | Fixed: a tap now writes positions of version 5 once the upgrade is finished. `upgrade` then passed |
| 2 | A file with only new records is refused as a corrected copy, if its few late rows of a hot key have the times of saved rows. That hit 3 of 24 files without any fault. 0.4.0 accepts them | Fixed in two steps, because one file of seed 1 was still refused after the first. `faults/files/test_late_rows_of_hot_keys.py` has that file. K1 lists the refusals that remain |
| 3 | On saturated cores, `records withdraw` was refused five times in 50 s, because a watched directory sent a file every 3 s during its preview. On idle cores it took 0.3 s | No violation: the error is clear, and nothing changes. The driver now resends the files only after the withdrawal |

## Promises, and how they were checked

"Held" refers to the runs above. Each check is shown to fail on an altered history by `.ci/test-audit`.

| promise | check | result |
|---|---|---|
| A batch is saved once two nodes have synced it, and is then never lost | `check_isolated_taps`; exact counters after power losses. `check_two_acknowledgements`, `check_resume_points`, `check_input_saved_once` and `check_covered_batches` need bulk taps, which only `.ci/test-audit` runs, without faults | held |
| Every saved byte is in one row, and the totals equal the taps' counters, also above 2^64 | `check_rows_equal_taps`, `check_outcomes`, `check_taps_equal_input`, `check_final_versions`, `check_cells` | held |
| A flow has one label and counts once, whatever the order, nodes and faults | `check_labels` against the generator and the probes; `check_cells` against the oracle | held |
| An hour is published only after all watermarks. Late records are never dropped | `check_watermarks`, `check_publication_times`, `check_late_records`, `check_pending_corrections` | held |
| Versions never change, and name their cause. No number has two contents, even after a restore | `check_version_chain`, `check_correction_causes`, `check_publications`, `check_listed_versions`, `check_bills` | held. 0.5.0 shows a version of 0.4.0 with two further fields, which are 0 |
| Overload only moves bytes to `unclassified-overload`, and a correction restores them | `check_shed_bytes`, `check_restored_labels`; bypassed probes | held for bypassed flows. Shedding needs `--rate-per-node 12000 corrections`, in which it held |
| A fault costs time. A node with an old or empty disk catches up before it answers | `check_read_order`, `check_publication_order`, `check_atomic_publications`, `check_processes`, `check_internal_errors`, `check_progress` | held, apart from finding 2 |
| A command takes effect at most once, and not after a refusal | `check_registers`, `check_cancellations`, `check_bill_lists`, `check_bill_effects` | held |
| Repeated input counts once, and new records for a past time are accepted | probes that repeat rounds, killed commands, resent files | counted once. **Finding 2** |
| A withdrawal or reclassification gives the rows of a first pass | `check_withdrawals`, `check_withdrawn_bytes`, `check_reclassification`, `check_final_rules` | held |
| Missing input is marked, and complete input is not | `check_declared_losses`, `check_router`; `check_coverage`, `check_probe_marks` | every loss was marked. **Finding 1** |
| A standby continues within 30 s, and loses and repeats nothing | exact counters, also of running totals and sampled records | held. Takeovers took 1 to 17 s, which the summary prints and no check asserts |
| Statements and bills follow from the versions, and are reproducible | `check_statements`, `check_charges`, `check_reproductions`, `check_entity_tags` | held |
| A revoked token is refused by every node | `check_revocations` | held, also after a restore |
| A rolling upgrade from 0.4.0 loses nothing | all checks, in `upgrade` | exact. **Finding 1** |
| Provisional bytes before `complete_until` are final, and follow a move at once | `check_provisional_traffic` compares each answer with the input: by minute for five links, and by hour for four | held in 2,300 to 15,000 complete periods per run. For late or lost input, only the upper bound is checked |
| A failed object store delays no report | `check_store_outages` | held |
| A restore from the store loses nothing that is older than a minute, and the past stays correctable | `check_read_order`, `check_bills`, `check_restored_settings`, `check_moves`, `check_labels` | held |
| `records move` gives the rows of a cluster that got the records there, and shows them as withdrawn and added | `check_moves`, `check_added_bytes`, `check_taps_equal_input`, `check_labels` | held for a move and a reversal of one hour |
| Every grouping has the same total | `check_groupings`: nine groupings per publication, in `store` with a network table | held |

## Not checked

- **Load.** Nothing ran at peak load or on separate machines, so no latency, speed or memory target was checked.
- **Faults that one host lacks:** clock steps, slow disks and networks, torn sectors, a disk's volatile cache, and a store that hangs or
  damages objects. The store was a directory, not S3. The simulator and `faults/` inject most of these, with their own checkers.
- **Interface counters** (import, SNMP and `reconcile`) and **link configuration** (`links apply`), under faults or otherwise.
- **Object storage:** eviction, expiry, gaps and encryption. **Moves:** `--swap`, parts of an hour, and moves between live links.
- **Networks:** that a row has the right AS, its bounds, `savings` and `server_as`. Only the totals were compared.
- **Provisional traffic:** labels, directions, rates and alarms.
- `force-quorum`, two disks lost at once, retention, NetFlow, interface mappings, ambiguous exporters, disputes, exports, the dashboard,
  and confidentiality beyond revocation.

## What went wrong in the method

- **Three runs were void**, at a load average of 585: a killed process took 30 s to exit, so the faults overlapped in the wrong order.
- **The driver predated the proof of completeness.** It left its exporters silent, which marked the last interval of every link. It now retires them, and
  declares that each piped run is complete. The random load's router was marked throughout, so its check could not fail. It now has a declaration.
- **The probes' impossible counters made all their intervals partial**, so any loss of theirs counted as declared, and a mark of the piped probe went unseen.
  A loss now needs a note that names the tap, and other causes of marks are violations. In `store`, the probes have plausible counters.
- **The simulator's checker subtracted `added_bytes` without asking for a move.** They now need an earlier move to that tap, there and here.
- **`check_cells` was widened after it failed** on seed 2. It expected a partly counted delivery to be a prefix. Version 1 had the last four of five records that
  were sent 9 s after the close, with the note that late records await a correction, and version 3 had all. Only a version with that note may now omit a delivery's earliest
  pieces. The labels are still compared for exactly those pieces. A second reviewer found that it accepts any contiguous part of a delivery in such a version, which is more than needed.
- **The first provisional check was wrong**: it expected exact minutes in an hour whose input `restore` destroys on purpose.
