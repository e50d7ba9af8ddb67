# N322: an exporter's restart was unmarked if it began a new IPFIX file

- **Found by.** The model tester of input.
- **Symptom.** 220,000 of 600,000 bytes in a measured interval.
- **Cause.** A file that begins at number 0 was always taken for that of a writer which numbers each file from 0.
- **Fix.** The exporter state lists the first and last message of each file. A file that begins at 0 is a restart if the sequence before it had continued from one file to the next, and no concurrent file began at 0. The marks are computed again after each file, so a late file narrows or lifts them. A first attempt with final marks caused [N391](n391-files-numbered-from-zero.md) and [N392](../running-totals/n392-late-file-before-restart.md).
- **Cost.** Up to 256 ranges in the exporter state. A restart after a sequence of only one file stays unmarked: a writer that numbers each file from 0 writes the same two files.
- **Test.** `faults/files/test_exporter_restart.py`, `faults/files/test_restart_mark_scope.py`.
