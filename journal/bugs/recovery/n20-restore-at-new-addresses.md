# N20: a backup could not be restored at new addresses

**Found by.** The model tester of operator tools.

**Symptom.** The restored node refused itself, for good.

**Cause.** Its name was in use by a member that the backup listed as up.

**Fix.** A restore marks all members as down.

**Cost.** None.

**Test.** `faults/operations/test_restore_at_new_address.py`.
