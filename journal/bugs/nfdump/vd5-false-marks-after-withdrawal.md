# VD5, VD6: intervals stayed partial after a withdrawal although no file was missing

- **Found by.** The model tester of the fix of [TF1](tf1-unnoticed-missing-files.md).
- **Symptom.** The withdrawn files of a retired router counted as missing (VD5). So did files that had rows before and after the withdrawn interval, but none in it (VD6).
- **Cause.** The search for files that were not sent again ignored retirements. An entry had only the hull of its records.
- **Fix.** A retirement in a withdrawn range explains the router's absence until the end of that range, or until its next counted file. An entry has up to 8 ranges of the intervals with its rows.
- **Cost.** Up to 7 more ranges per entry, in the unreleased version 6 of the exporter state. `--retired-exporter` does not lift these marks, because it has no time and the link's next file computes them again.
- **Test.** `faults/files/test_withdrawn_nfdump_files.py`.
