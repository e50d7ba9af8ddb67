# N53: a forced quorum was also recorded as a restore

**Found by.** The model tester of the recovery fixes.

**Symptom.** Reports had both notes, and numbers jumped twice.

**Cause.** The fix of S3 read the cluster version from the applied state, which is empty on a restarted voter.

**Fix.** Both commands are appended, and the version at which they are applied selects one.

**Cost.** None.

**Test.** `faults/recovery/test_forced_quorum_note.py`.
