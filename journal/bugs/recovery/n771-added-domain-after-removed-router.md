# N771: an added domain marks the time since a router with that domain id was removed

- **Found by.** The model tester of the last repairs.
- **Symptom.** 40 minutes of exact intervals were partial.
- **Cause.** Since the fix of N735, the removed router counts as the new session's predecessor.
- **Fix.** Not tried. The fix of N735 stays, because that bug was an unmarked loss.
- **Cost.** None.
- **Test.** `faults/live/test_export_moves_beside_other_router.py`, which fails.

Closed by [the deletion of the gap marks](../../design/deleted-gap-marks.md).
