# N331: one idle flow disabled `convert`'s check for missing files

- **Found by.** The model tester of the fixes for files.
- **Symptom.** A gap had no mark, and the next file was unscaled.
- **Cause.** The flow's early end made consecutive files seem to cover the same time.
- **Fix.** A file's time begins at its first export.
- **Cost.** None.
- **Test.** `faults/files/test_converted_gap.py`.
