# N390: nfdump's CSV merged two flows of one key that start in adjacent seconds

- **Found by.** The model tester of the repairs, on the fix of N265.
- **Symptom.** 6,000,973 bytes for 1,001,000 in a measured interval.
- **Cause.** Any overlapping records with such starts were one flow.
- **Fix.** That applies only to a running total that has lasted 30 s.
- **Cost.** Longer totals with such starts are still merged (N124), and N265 remains for a first total of under 30 s.
- **Test.** `faults/formats/test_nfdump_adjacent_starts.py`.
