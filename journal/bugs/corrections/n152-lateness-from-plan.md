# N152: a release marked no time for a lost batch with late records

- **Found by.** The model tester of the storage fixes.
- **Symptom.** An interval was complete with 7,000 of 14,000 bytes.
- **Cause.** The lateness was subtracted from a time that the plan had reached, although the stream's records had not.
- **Fix.** Only the totals of earlier batches bound it.
- **Cost.** The marks can be wider.
- **Test.** `test_release_marks_late_record_of_last_saved_batch`.
