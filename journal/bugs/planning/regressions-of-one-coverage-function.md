# Regressions of the one coverage function and of kept gaps (VA4 to VA8, VA10)

**Found by** the model tester of those changes, before their release. See [the design](../../design/one-coverage-function.md).

| id | symptom | cause | fix |
|---|---|---|---|
| VA4 | The export's `coverage/` had only the last 24 hours | The months came from the default range of a query | They come from the feed of versions, which has no limit of days |
| VA5 | Adding or retiring a live link with an active timeout of 30 minutes made its statement incomplete | Records over 15 minutes outside the link's life were partial | That margin applies only to the time of the ledger's files and moves. Otherwise it is 2 hours |
| VA6 | Withdrawing the time before an exporter's retirement made its retired time a gap | A kept gap ignored retirements | It keeps the export times of its two messages, and a retirement between them ends its marks |
| VA7 | `is_partial` was false for rows with a loss just after a retirement | Inactive intervals are no gaps | The stored marks count too |
| VA8 | 0.5.0 could not show a bill that an upgraded node had issued before `finish-upgrade` | Its samples followed the new rules | Until then the samples follow the rules of 0.5.0, and the new ones only make the bill incomplete |
| VA10 | Late records of two hours blocked the bills of all time between them | The queue had only the bounds of their time | From cluster version 6, each entry has up to 32 ranges of intervals |

Rejected for VA5: a margin from the tap's own `--max-delay`, which would be exact. It needs a new command, and a new field in the link
settings and in a bill's basis. Rejected for VA6: applying any earlier retirement, since the withdrawal can have removed the exporter's return.
Rejected for VA10: one entry for each hour, since the length of the queue starts corrections.

**What remains.** A live link whose delays exceed 105 minutes, or a watched directory whose delays exceed 15, can still get the marks of VA5.
Records of a pipe within 2 hours of a link's life have no mark. The ledger has no versions, so a later file or move for the time between
the two margins also changes a result with `--as-of`. An issued bill is therefore also tried with each margin for all its time.

**Cost.** Each export reads the whole feed, and the tap counters of each exported version once more. Before `finish-upgrade`, an
incomplete bill with an outage or inactive time is computed twice. `LateBlocks` has one more field in cluster version 6.

**Tests.** faults/bills: test_exported_coverage_range.py, test_live_link_start_and_end.py, test_bill_before_finish_upgrade.py and
test_bill_between_late_records.py. faults/core/test_kept_gap_of_retired_exporter.py.
