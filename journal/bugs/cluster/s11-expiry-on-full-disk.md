# S11: a full disk could not delete its expired segments

- **Found by.** The model tester of storage.
- **Symptom.** Every pass failed with "No space left on device".
- **Cause.** It first rewrote the saved prefixes of the oldest segment, and stopped at that error.
- **Fix.** A prefix that the control state has is not rewritten, and an error keeps only its own segment.
- **Cost.** None.
- **Test.** `test_expired_segments_are_deleted_on_full_disk`.
