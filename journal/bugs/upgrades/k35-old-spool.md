# K35: a tap with a spool over eight runs old exited

- **Found by.** The model tester of recorded bugs.
- **Symptom.** Exit status 1, and no input was received until an operator moved the files.
- **Cause.** The position lists eight deleted runs, so nothing tells how much of an older one is saved.
- **Fix.** Such a run counts as read. Its segments are renamed to `skipped-*` instead of deleted, and the tap raises `lost_input`.
- **Cost.** Unsaved input of such a run is not sent. The run that followed it has marked that gap.
- **Test.** `test_tap_resumes_with_old_spool`; `spool_that_the_cluster_no_longer_lists_is_skipped_and_kept`.
