# A link group changed snapshots on which other links depended

- **Found by.** The model tester of link groups, within 25 minutes of [their change](../../design/link-groups.md). Only the last one is in 0.5.0.
- **Symptom.** A link that caught up with another profile replaced the shared state of two others, which then counted running totals twice after a crash, without a mark. On a full disk, a failed
  rewrite lost that state, and a tap exited because XFS refused an empty file. A crash during the deletion of a segment left snapshots without their state.
- **Cause.** A group in a backlog passes segments that already have an earlier group's files, and rewrote or deleted them. Deleting an entry needed space.
- **Fix.** A group's files are written once, and are deleted only with their segment, the state last. A later group takes no snapshot there, or at the last segment a whole one for each member.
  A deletion that the disk refuses holds in memory, and is written once a segment is deleted.
- **Cost.** A backlog that an earlier run has decoded stays in the spool until the group has passed it. A crash before that deferred deletion is written can leave an outdated entry.
- **Test.** `test_group_snapshot_of_other_profile.py`, `test_group_snapshot_on_full_disk.py`, `test_member_entry_on_full_disk.py` and `test_killed_snapshot_deletion.py` in `faults/live`.
