# L24: a record that a mapping rejected marked only its first interval

- **Found by.** The model tester of live taps.
- **Symptom.** A rejected record from minute 4 to 14 left two intervals measured.
- **Cause.** `add_rejected_record` used the slice of the start.
- **Fix.** It uses all slices of the record.
- **Cost.** None.
- **Test.** `test_rejected_record_marks_all_of_its_intervals` in `faults/live/test_missing_interface_field.py`.
