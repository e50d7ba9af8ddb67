# R4: a restore marked nothing for a tap that the backup lacked

**Found by.** The model tester of recovery.

**Symptom.** 111,000 of 9,111,000 bytes were complete.

**Cause.** Only the taps in the backup got the loss.

**Fix.** Adding or restoring a tap reports the part of each lost time that follows its `--from`.

**Cost.** A tap that is really new is marked too if it starts before the restore. The cluster cannot tell them apart.

**Test.** `faults/recovery/test_tap_added_after_backup.py`.
