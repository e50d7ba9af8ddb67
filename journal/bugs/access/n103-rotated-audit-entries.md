# N103: rotated audit entries returned

- **Found by.** The model tester of the storage fixes.
- **Symptom.** While a member was down, the log of a new disk got its rotated entries again.
- **Cause.** The restore repeats until all members are up, and compared the copies only with the current file.
- **Fix.** Until then, `audit-copies/known-entries` has each entry that this disk has restored or sent, and those are not
  restored.
- **Cost.** One temporary file.
- **Test.** `test_rotated_entries_do_not_return`.
