# N571: lost live records after a postponed retirement had no mark

- **Found by.** The model tester of the fixes of storage.
- **Symptom.** After a restore, a complete hour had half its bytes.
- **Cause.** The fix of N489 relied on the restore's mark, which ended at the retirement.
- **Fix.** That of N488.
- **Cost.** None.
- **Test.** `test_lost_live_records_are_marked_after_restore`.
