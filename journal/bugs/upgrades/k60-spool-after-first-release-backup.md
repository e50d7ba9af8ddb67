# K60: a kept spool counted twice after the restore of a 0.1.0 backup

- **Found by.** The model tester of known issues.
- **Symptom.** 240,000 bytes for 120,000, partial.
- **Cause.** That backup has no positions of running taps, so the tap read its whole spool again.
- **Fix.** Records that an earlier process received are dropped in the time that those reports count, unless it was withdrawn or
  lost, and their intervals are marked. That mark was first missing: the comparison with a version of 0.1.0 ignored marks, so no
  mark without a loss counter gave such an hour a new version.
- **Cost.** Those intervals stay partial, because the backup may lack late records among them. Late records of that time that are
  still spooled at a later restart are dropped and marked too.
- **Test.** `test_spool_counts_once_after_restore_of_first_release`.
- **Open.** A new record of that time is dropped too, with the mark. The backup has only byte sums, and the spool may have deleted
  any number of saved records, so nothing locates the first unsaved one.
  `test_new_spooled_record_counts_after_restore_of_first_release[exact]` fails, and `[exact-or-marked]` passes.
