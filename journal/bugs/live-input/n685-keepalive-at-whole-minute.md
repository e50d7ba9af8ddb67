# N685: an overlapping file is refused as rounded because of one keepalive at second 0

- **Found by.** The model tester of input.
- **Symptom.** The command fails, although the file has only repeated and new records.
- **Cause.** Any record at a whole minute counts as rounded to minutes, and one such pair makes a version if the file repeats another record of that batch (read, not traced).
- **Fix.** None; not built. Requiring that a whole file is rounded would accept a merged file with a rounded part, which then counts twice. `--allow-duplicates` sends only the new records.
- **Cost.** None.
- **Test.** `faults/files/test_overlap_with_periodic_flow.py`, which fails.
