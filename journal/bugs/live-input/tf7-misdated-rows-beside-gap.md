# TF7: one row of another time hid the gap between two piped runs

- **Found by.** The model tester of taps and files.
- **Symptom.** Intervals were measured with 60% of their bytes if the first run ended with a future or an old row, or if the second one began with the row of an idle flow.
- **Cause.** One record each decided where the gap began and ended.
- **Fix.** It takes 16 records to confirm the time at either end of a run. Until then, the gap covers both readings.
- **Cost.** A run that begins much more sparsely than its predecessor ended extends the mark by up to 30 minutes. The position stores the unconfirmed time from cluster version 6 on.
- **Test.** `test_gap_between_runs_is_marked` in `faults/files/test_misdated_piped_rows.py`.
