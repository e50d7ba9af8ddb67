# E15: a quickly loaded log was never deleted

- **Found by.** The model tester of the engine.
- **Symptom.** After a month of files, the floor did not move while the watermarks stood still.
- **Cause.** Checkpoints followed only wall time and bytes.
- **Fix.** A step also ends with one after a tenth of `retention_ms` of event time, but at least 6 hours, and where the retained
  time of a backlog starts.
- **Cost.** More checkpoints while sparse files are loaded.
- **Test.** `test_floor_advances_after_last_file`.
