# N393: two concurrent nfdump deltas in consecutive files made an interval partial

- **Found by.** The model tester of the repairs, on the fix of N253.
- **Symptom.** An exact interval was partial.
- **Cause.** The shorter record counted as overtaken.
- **Fix.** Only a delta of over 330 s is looked up.
- **Cost.** A late file with only the first 330 s of flows that repeat their starts leaves no mark.
- **Test.** `faults/formats/test_concurrent_deltas_across_files.py`.
