# P7: `--as-of` did not reproduce a statement

**Found by.** The model tester of statements, bills and disputes.

**Symptom.** The default range moved with later records, and hours that closed empty became samples.

**Cause.** Both bounds came from the present state, and an hour that closed empty had no publication number.

**Fix.** The default range is that of the publications up to `as_of`. From cluster version 4 on, each close after the first
publication is a publication, even without versions, and its manifest states the first hour that was unpublished before it.
For earlier closes, a result with unpublished hours also prints `--unpublished-from`.

**Cost.** Publication format 4, one small file for each close without records, and one more option.

**Test.** faults/planning/test_as_of_reproduction.py.
