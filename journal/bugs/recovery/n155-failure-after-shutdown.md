# N155: a restarted voter needed a third that failed after its shutdown

- **Found by.** The model tester of the storage fixes.
- **Symptom.** Two of three voters had no leader after 30 s.
- **Cause.** A majority of the holders of the [shutdown record](k32-clean-restart.md) had to confirm it, which is both of two.
- **Fix.** Half of the holders suffice if they include the one with the first name. Any two such quorums still intersect.
- **Cost.** None.
- **Test.** `faults/recovery/test_shutdown_records.py`.
- **Remains.** That holder itself is still needed, and no rule can do better. If either holder sufficed, the voter could restart
  and commit with one, and the other would later confirm an old copy of its disk. `test_second_holder_does_not_confirm_old_disk`
  has that history. For the two running voters it equals that of
  `test_cleanly_stopped_voter_needs_only_majority[first-voter-fails]`, which fails.
