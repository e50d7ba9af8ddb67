# N150: a stale shutdown record confirmed an old disk

- **Found by.** The model tester of the storage fixes.
- **Symptom.** A voter with the disk of an earlier clean shutdown elected a leader with two lagging voters, and a published hour
  was lost. A regression of the fix of K32, in no release.
- **Cause.** The voter had recovered under other voters, without the record's holders. The former set of voters had returned, and
  only the sets were compared.
- **Fix.** A holder drops the record once the log id of its configuration has changed.
- **Cost.** None.
- **Test.** `test_old_disk_is_not_confirmed_after_change_of_voters`.
