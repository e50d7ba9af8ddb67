# N174: a record that the live tap had just received counted twice

- **Found by.** The model tester of the file fixes, on the fix of K10.
- **Symptom.** 121,000 bytes for 120,000, partial.
- **Cause.** Whether only earlier files could have saved an equal record was judged from the live history at the start of the command.
- **Fix.** Beside a running live tap, equal records are always repeats.
- **Cost.** K10 remains for such a command.
- **Test.** `faults/files/test_equal_records_at_rotation.py::test_record_of_live_tap_counts_once`.
