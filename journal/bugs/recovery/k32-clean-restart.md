# K32: a clean restart of a second voter of three left no leader

- **Found by.** The model tester of known issues.
- **Symptom.** Two voters with intact disks had no leader after 40 s.
- **Cause.** A restarted voter could not rule out an old disk without both others. A marker of a clean shutdown on that disk would
  be in its copies too.
- **Fix.** At SIGTERM, a voter stops Raft and leaves its last vote and log id in the memory of the other voters. Each gives that
  record only to the first process that asks in a recovery. If the disk has reached it, the voter counts itself in the usual
  fence. The confirming voters must have its configuration, be a majority of the record's holders, and with it a majority of the
  voters. So they include one that any earlier recovery, or any change of the voters, has reached.
- **Cost.** A shutdown takes up to 0.9 s longer if a voter or the disk hangs. Needs cluster version 4. After a crash, or a restart
  of both, the third voter is still needed: an intact disk and an old copy that lacks entries which only the third has are then
  equal inputs.
- **Remains.** If the third voter fails after the shutdown, it is needed in [one of two cases](n155-failure-after-shutdown.md).
  0.1.0 leaves no such record and answers no later release, so the upgrade from it needs all three voters, not the majority that the
  manual once named: `test_upgrade_from_first_release_resumes[majority]` fails.
- **Test.** `test_two_of_three_voters_elect_leader`, `test_copy_of_cleanly_stopped_disk_does_not_vote`.
