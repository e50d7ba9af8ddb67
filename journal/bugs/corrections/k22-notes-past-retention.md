# K22: labels past retention were wrong without a note

- **Found by.** The model tester of the recorded bugs.
- **Symptom.** After a withdrawal past retention, another link kept a label from the withdrawn record. A late reply left its
  request in the previous hour one-sided. Neither version said so.
- **Cause.** Only the hour of an unjoined record had a note.
- **Fix.** The log is gone, so the labels cannot be computed again. A masked hour with other links' records now has a note. So has
  an hour, published or not, within the join window before an unjoined record, or the idle timeout after it.
- **Cost.** That hour gets a version for the note alone. A flow that continues into further hours has no note there, and no exact
  fix is possible: take two deleted logs in which a long flow has the late record's key, or another key. All that the cluster
  keeps of them is equal, but only the first needs other labels. A note would have to go on every later hour.
- **Test.** `test_hour_beside_unjoined_record_is_joined_or_has_note`,
  `test_unpublished_hour_beside_unjoined_record_has_note` and
  `test_labels_from_withdrawn_records_are_removed_or_have_note`.

The above is the state of 0.4.0. The rest is fixed in 0.5.0: see [Recovery asks the operator](../../design/operator-confirmed-recovery.md).
