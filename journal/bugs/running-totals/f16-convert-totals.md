# F16: `convert` forgot running totals between its files

**Found by.** The model tester of files.

**Symptom.** 9,000,000 bytes for 6,000,000.

**Cause.** Each file had a new collector.

**Fix.** The table of open flows passes from file to file. Sessions do not, because the files can be those of different
links. A file whose totals an earlier one has reached is refused.

**Cost.** Overlapping files with totals cannot be converted together. Separate commands still share nothing.

**Test.** `faults/files/test_file_totals.py::test_totals_continue_across_converted_files`.
