# N220: a withdrawal's preview was wrong while a correction was published

- **Found by.** The model tester of the core.
- **Symptom.** 33 of 89 previews counted late records past retention twice.
- **Cause.** The preview combined one control state with the archive's latest versions, and with a log that could lose batches
  meanwhile.
- **Fix.** It reads the versions of that state, and repeats its read of the log if batches of the tap have expired. A dry run's
  diff reads the latest versions too, but adds no uncounted blocks to them.
- **Cost.** None.
- **Test.** `faults/engine/test_preview_during_correction.py`.
