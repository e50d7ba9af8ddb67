# K19: two restores of one backup used the same numbers

**Found by.** The model tester of known issues.

**Symptom.** Version 1800447844 had two contents.

**Cause.** With a clock behind the backup, the gap was a constant.

**Fix.** The gap also grows with the clock, so that two restores differ by the seconds between them. More than one number per
second between two restores of the same backup can still collide: the second one has no evidence of the first.

**Cost.** None.

**Test.** `test_repeated_restore_reuses_no_version_number`.
