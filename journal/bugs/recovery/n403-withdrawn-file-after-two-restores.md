# N403: a withdrawn watched file counted again if an older backup was restored first

- **Found by.** The model tester of the repairs.
- **Symptom.** A wrong file was delivered, withdrawn and replaced between two backups. After a restore of the older backup and
  then of the newer one, the hour was complete with 360,000 bytes for 240,000.
- **Cause.** The file was sent again after the first restore, and that commit replaced its original one. The fix of
  [N372](n372-two-restores.md) then took it for lost.
- **Fix.** The directory keeps a file's commit for each restore. One that followed the restore of another backup counts only if
  the file has no earlier one, or if a withdrawal lies between them. Skipping every such file after any withdrawal would lose new
  files.
- **Cost.** 32 bytes for each file that is sent again.
- **Test.** `faults/recovery/test_withdrawn_file_after_two_restores.py`.
