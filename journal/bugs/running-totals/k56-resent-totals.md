# K56: a resent file with running totals brought withdrawn bytes back

**Found by.** The model tester of recorded bugs.

**Symptom.** An interval had its 50,000 withdrawn bytes again, with exit 0.

**Cause.** The refusal looked for files that begin before the first total does. The flow's first file begins with it.

**Fix.** For a total that crosses the resent file's original start, it looks for files that begin before that start.

**Cost.** Without the earlier files, such a file needs `--allow-duplicates`.

**Test.** `faults/known/test_known_repeats.py::test_resent_totals_do_not_restore_withdrawn_bytes`.
