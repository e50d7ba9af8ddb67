# N337: a start on a bare mount point forgot the unmoved files

- **Found by.** The model tester of the fixes for files.
- **Symptom.** The next start undid their withdrawal.
- **Cause.** N268's list was pruned by an empty listing.
- **Fix.** It is pruned only in a directory that has its manifest.
- **Cost.** None.
- **Test.** `faults/files/test_unmoved_file_remount.py`.
