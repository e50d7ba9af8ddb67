# K33: stored running totals fill a disk budget

**Found by.** The model tester of known issues.

**Symptom.** Retention cannot free the running totals in the ledger.

**Cause.** They have no bound of their own.

**Fix.** From cluster version 4, the totals of all taps share half of a node's budget. A tap may use all that the others leave,
and evicts the totals with the earliest ends beyond that. An earlier fix divided a smaller share among all registered taps,
and so evicted totals from disks that were 99% empty (N101).

**Cost.** A flow that continues an evicted total counts from its start, in intervals marked as partial. A tap that no longer
sends files keeps its totals, and the entries of interim deltas, at most 29 MB, are not limited.

**Test.** `test_running_totals_do_not_fill_disk_budget` and `test_total_evicted_for_disk_budget_is_marked` in
`faults/known/test_known_stalls.py`.
