# N682: a merged copy of IPFIX files that are each numbered from 0 marks their intervals

- **Found by.** The model tester of input.
- **Symptom.** No record is added, but the whole hour is partial.
- **Cause.** Within one file, each step back to 0 is a restart, and only the defects of its first part are known to be reported (read, not traced).
- **Fix.** None; there was no time to build one. Dropping the defects of a file without new records would also hide a real restart that only the merged file shows.
- **Cost.** None.
- **Test.** `faults/files/test_merged_files_numbered_from_zero.py`, which fails.

Closed by [the deletion of the gap marks](../../design/deleted-gap-marks.md).
