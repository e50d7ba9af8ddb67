# F13: the same file with another `--time-zone` counted twice

**Found by.** The model tester of files.

**Symptom.** 240,000 bytes for 120,000.

**Cause.** Its bytes were compared only with the entries of the file's new times.

**Fix.** With `--time-zone`, the entries within 26 hours are compared.

**Cost.** Such a tap reads the ledger pages of those hours once per round.

**Test.** `faults/files/test_changed_time_zone.py`.
