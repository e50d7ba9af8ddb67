# F22: rows that were appended to a refused file had no mark

**Found by.** The model tester of files.

**Symptom.** Their intervals were complete with half of their bytes.

**Cause.** Only `sent/` was searched for growth.

**Fix.** `refused/` is searched too, so the file is sent, or refused again with its new times.

**Cost.** None.

**Test.** `faults/files/test_paused_writer.py`.
