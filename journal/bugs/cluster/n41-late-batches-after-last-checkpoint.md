# N41: corrected late records filled the disks for good

- **Found by.** A fault test, which failed in 3 of 7 runs.
- **Symptom.** While the watermarks stood still, late files filled the disks. Nothing was deleted any more, and saving stopped.
- **Cause.** The floor keeps every batch that was saved after it. Late batches that were corrected within retention therefore stayed once the floor had reached the last checkpoint, and no step could carry another one.
- **Fix.** The idle plan of [E4](../corrections/e4-future-records-retain-log.md) also extends the floor's position over those batches.
- **Cost.** None.
- **Test.** `test_late_records_larger_than_disks_are_published` in `faults/test_stalls.py`, and `idle_plan_releases_late_batches_that_were_corrected_after_the_last_checkpoint`.
