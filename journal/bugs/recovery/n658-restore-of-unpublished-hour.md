# N658: a restore did not mark an unpublished hour behind its tap's watermark

- **Found by.** The model tester of the core.
- **Symptom.** A file of such an hour was saved after the backup. After the restore, the hour was complete with half of its bytes.
- **Cause.** A tap's marks began at its watermark, and earlier intervals were marked only for batches that the backup knew.
- **Fix.** The marks of a restore begin no later than the first unpublished hour in which the tap was active.
- **Cost.** Intervals of those hours that had no records are marked too. The others lost their records with the log anyway.
- **Test.** `faults/recovery/test_restore_of_unpublished_gap.py`.
- **Remains.** A forced quorum had the same gap: see N726.
