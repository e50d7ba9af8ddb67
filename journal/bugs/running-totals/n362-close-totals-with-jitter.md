# N362: a running total with jitter counted in full again

- **Found by.** The model tester of the live fixes, on the fix of N124.
- **Symptom.** 6,200 bytes for 3,300.
- **Cause.** An entry's start and end can be from two records, so its duration was up to 1 s too long and seemed to prove a second flow.
- **Fix.** Durations must differ by the jitter.
- **Cost.** Two flows with close starts are separated one export later, with one estimate.
- **Test.** `faults/formats/test_jittered_totals.py`.
