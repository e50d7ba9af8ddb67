# F17: one late file evicted all current running totals

**Found by.** The model tester of files.

**Symptom.** 9,000,000 bytes for 6,000,000, marked only as an estimate.

**Cause.** The step back in export time and the step forward each rotated the generations.

**Fix.** A rotation by time keeps the entries that ended within one generation of that time, or after it, while there is
space.

**Cost.** Entries with future times stay until the table is full.

**Test.** `faults/files/test_file_totals.py::test_late_file_does_not_evict_current_totals`.
