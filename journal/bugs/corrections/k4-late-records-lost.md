# K4: lost late records left no trace

**Found by.** The model tester of known issues.

**Symptom.** 120,000 bytes for 620,000, complete and without a note, after a restore or the loss of a tap with its nodes.

**Cause.** A tap committed the lateness of its records up to 0.5 s after it had saved them. A restore knows nothing of later
files.

**Fix.** A live tap announces a greater lateness before it sends that batch. Statements and bills of hours that a backup had
published have a note. A restore records each ledger's version, and a watched directory the version with which each file was
finished, so the tap sends the later files again. Comparing all of `sent/` would bring back withdrawn files. A spool lists the
batches with which the lateness rose, and a restore the batches that it can have lost. The tap's next start extends the
restore's marks to those whose input the spool has deleted.

**Cost.** Such a batch waits for one Raft commit, and at most 1 s: saving must go on without a leader. If the tap and both
copies are lost before a leader returns, the mark is still missing. A watched file costs one more sync for each link. A
withdrawal after the backup is lost, so its files count again if they are still in `sent/`.

**Test.** `test_late_file_lost_by_restore_is_marked`, `test_late_live_records_lost_with_site_are_marked`,
`faults/recovery/test_restored_watched_directory.py`, `test_restore_marks_late_record_that_spool_has_deleted`.

**Remains.** A backup is the same file whether or not late records were saved after it. The first case needs a mark in an hour
that nothing names, and the second needs none. `test_restore_marks_interval_of_lost_late_file[after-backup]` fails. A file
command leaves nothing outside the cluster, and nor does a live tap whose spool is lost too.

The above is the state of 0.4.0. The rest is fixed in 0.5.0: see [Recovery asks the operator](../../design/operator-confirmed-recovery.md).
