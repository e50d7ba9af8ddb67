# R5: a voter that could not write counted for zone survival

- **Found by.** The model tester of recovery.
- **Symptom.** With the vote-only node's disk full, `status` promised to survive a zone's loss, after which there was no leader.
- **Cause.** Every voter that polled counted.
- **Fix.** The leader lists the voters that have lacked a committed entry for 10 s. They raise an alarm, and do not count.
- **Cost.** A cluster that commits nothing notices the fault only after its next command.
- **Test.** `test_zone_loss_is_survived_if_status_says_so`.
