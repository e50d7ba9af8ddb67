# N333: an empty marker file beside nfdump files was refused

- **Found by.** The model tester of the fixes for files.
- **Symptom.** An exact hour was partial.
- **Cause.** N257's fix ignored the name.
- **Fix.** It applies only to `.json`.
- **Cost.** None.
- **Test.** `faults/files/test_empty_file_backlog.py`.
