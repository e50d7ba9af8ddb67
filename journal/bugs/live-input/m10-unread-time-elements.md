# M10: records with unread time elements were dated by their export

- **Found by.** The model tester of formats.
- **Symptom.** All 61,000 bytes counted in the next hour, without a mark.
- **Cause.** Elements 162, 322, 324, 325 and pmacct's 16-byte 154/155 had no meaning.
- **Fix.** Those elements are read.
- **Cost.** Records without any time still end at their export, and their intervals are partial.
- **Test.** `faults/formats/test_record_times.py::test_record_is_not_dated_by_its_export_without_mark`.
