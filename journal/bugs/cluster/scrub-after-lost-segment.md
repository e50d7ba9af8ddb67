# The scrub skipped the batches after a lost segment (DP5)

- **Found by.** The model tester of the data path, on 0.5.0.
- **Symptom.** A segment was lost with its index, and a later one within the same 256 batches was damaged. The pass missed the damage, but counted as complete.
- **Cause.** `scrub_batches` returned at the error of `list_blocks`, and the whole window counted as verified.
- **Fix.** It continues with the batches that are still held, as it already did after a failed read.
- **Test.** `faults/data_path/test_scrub_after_lost_segment.py`.
