# J17: the refusal of `restore` confirmed a wrong clock

- **Found by.** A model's reading of the journal.
- **How it showed.** With a clock 8 hours behind, a lost hour was complete with half of its bytes.
- **Cause.** The printed command had the host's own time as `--current-time`.
- **Fix.** The refusals of `restore` and `force-quorum` print a placeholder, and no reading of the clock.
- **Cost.** The operator types the time.
- **Test.** `test_restore_with_printed_time_marks_lost_hour`.
