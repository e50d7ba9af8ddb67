# N726: a forced quorum did not mark an unpublished hour behind its tap's watermark

- **Found by.** The model tester of the fixes of storage.
- **Symptom.** A file of such an hour was saved while the only surviving voter was stopped. The hour was complete with half of its bytes.
- **Cause.** The fix of N658 applied only to restores, but a minority of the voters loses whole streams too.
- **Fix.** Its marks also begin no later than the first unpublished hour in which the tap was active.
- **Cost.** Those hours are marked even if the log still has all their records.
- **Test.** `faults/recovery/test_forced_quorum_unpublished_gap.py`.
- **Remains.** Late records of published hours are as in K4. Before `finish-upgrade`, the marks still begin at the watermark.
