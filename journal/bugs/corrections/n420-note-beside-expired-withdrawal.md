# N420: an hour kept labels from withdrawn records of the previous one, without a note

- **Found by.** The model tester of the core.
- **Symptom.** After a withdrawal past retention, the next hour kept 1,000 bytes as `video`.
- **Cause.** The fix of [K22](k22-notes-past-retention.md) noted only the hours beside added records.
- **Fix.** The hours beside withdrawn records get that note too. The note within a masked hour now also covers the same link's
  records outside the withdrawn range.
- **Cost.** Up to two further versions for each such withdrawal.
- **Test.** `faults/engine/test_expired_withdrawal_note.py`.
