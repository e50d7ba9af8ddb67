# N683: after a withdrawal, two concurrent running totals of one flow key get their files refused

- **Found by.** The model tester of input.
- **Symptom.** The command fails although all files are sent again in order, and the withdrawn time stays incomplete.
- **Cause.** The comparison takes the other total's restored piece for a part of this one (read, not traced). Saved records lack the field that separates the two, such as the class of service.
- **Fix.** None; there was no time to build one. Accepting such an overlap without that field could count a total twice.
- **Cost.** None.
- **Test.** `faults/files/test_resent_concurrent_totals.py`, which fails.
- **In 0.5.0.** A saved piece includes a new one only if its record lasts at least as long. The other flow's record ends earlier.
