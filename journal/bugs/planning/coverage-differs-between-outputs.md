# A result is complete although the cluster knows better (BL1 to BL5, BL13, CO3, FS2, DB9)

**Found by** the model testers of bills (BL), of the core (CO3) and of the dashboard (DB9), and by the run of a whole hour (FS2).

| id | symptom | cause | fix |
|---|---|---|---|
| BL1 | After a restore and `links set-capacity`, a bill was issued as complete, and `bills show` failed for good | The preview's settings have a version that is not stored yet, so it found no restored periods. Its charges were cached, and then matched the stored version | A basis carries its restored periods, so they are part of the cache's key. Such a bill is reproduced without them, with a note |
| BL2 | `traffic` and the export ignored traffic above the capacity | Only the samples' aggregator marked it | The collector does |
| BL3 | The export ignored a restore | It read only the stored marks | It takes the gaps of a traffic report |
| BL4, FS2 | A bill froze withdrawn bytes, and a statement was complete for 8 minutes without saved records | Nothing read the queue of corrections | Pending time is partial, without `--as-of` |
| BL5, DB9 | An issued bill did not show a later counter mismatch | Only totals were compared | It has an `adjustment_error` |
| BL13 | 900 Mbit/s of counters in a declared outage were billed as a measured 0 | A mark needed records | A mismatch overrides the declaration |
| OT9 | Records in a declared outage that a restore or a release had lost were a measured 0. Found by the model tester of recovery | The same | So does a reported loss, until that time is withdrawn |
| OT5 | A bill of 0.4.0 lost its note of traffic above the capacity. Found by the same tester | It was reproduced without capacities | It has the notes of the current rules |
| CO3 | Records that were moved to a link's inactive time were in no sample of a complete result | Inactive time was never checked | They are partial, and `taps add --from` takes an earlier start |

The issued charges also served as a cache across releases. They no longer do where 0.5.0 can have been wrong.

**Cost.** A range query can wait up to 2 s after a file command. Each export reads the tap counters of all months. No format has changed.
See [the design](../../design/one-coverage-function.md).

**Tests.** faults/bills: test_coverage_of_all_outputs.py, test_bill_after_restore.py, test_bills_beside_corrections.py,
test_bills_without_samples.py, test_loss_in_declared_outage.py, test_issued_bill_note_after_upgrade.py and test_partial_intervals_in_outputs.py. faults/core/test_move_to_inactive_link.py.
