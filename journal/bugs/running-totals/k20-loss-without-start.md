# K20: a lost backfill had no note

**Found by.** The model tester of known issues.

**Symptom.** The statement of an hour three days before a restored cluster was created had 0 bytes and no note.

**Cause.** A loss of unknown start gives no version to hours without records, and notes were only in versions.

**Fix.** A range also takes the notes of such losses from the control state. Those hours still have no version, since any
hour since 1970 would need one.

**Cost.** None.

**Test.** `test_lost_backfill_gets_version_with_note`.
