# N394: one chance repetition of a start made estimates of exact records

- **Found by.** The model tester of the repairs, on the fix of N263.
- **Symptom.** An exact hour was an estimate.
- **Cause.** Any repeated start counted as proof.
- **Fix.** The record must last over 330 s, as any that continues one of those deltas does.
- **Cost.** None.
- **Test.** `faults/formats/test_chance_repeated_start.py`.
