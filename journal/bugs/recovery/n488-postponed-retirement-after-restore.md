# N488: a restore marked nothing after a postponed retirement

- **Found by.** The model tester of operations.
- **Symptom.** An hour had half its bytes, and was complete.
- **Cause.** The mark ended at the backup's retirement, and only `taps add` and `taps restore` extended it.
- **Fix.** A postponement marks the time that it activates, as they do.
- **Cost.** None.
- **Test.** `test_lost_time_after_scheduled_retirement_is_marked`.
