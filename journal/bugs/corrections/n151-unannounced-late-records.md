# N151: late records that were saved in a partition and then lost left no mark

- **Found by.** The model tester of the storage fixes.
- **Symptom.** 7,000 of 14,000 bytes, complete. A regression of an attempt at K67, in no release.
- **Cause.** A missing announcement was taken as proof, although a tap saves without one.
- **Fix.** That attempt is undone.
- **Cost.** K67 stays open.
- **Test.** `test_recurring_late_record_is_marked_when_lost`.
