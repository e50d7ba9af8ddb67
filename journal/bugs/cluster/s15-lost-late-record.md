# S15: a release did not mark a lost late record

Found by the model tester of storage.

- **Symptom.** An interval lacked 5,000,000 bytes and was complete.
- **Cause.** The lateness was subtracted from a time that batches after the lost one had reached.
- **Fix.** That time bounds only the lost batches that follow all counted ones.
- **Cost.** The marks can be wider.
- **Test.** `test_release_marks_interval_of_lost_late_record`, `missing_time_covers_only_what_the_lost_batches_can_hold`.
