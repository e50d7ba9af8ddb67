# R8: a leader's clock step deleted the log of a backfill

- **Found by.** The model tester of recovery.
- **Symptom.** With the leader's clock 4 days ahead for 4 s, the floor advanced, and a late half stayed unjoined.
- **Cause.** Checkpoints were dated, and expired, by the leader's own clock.
- **Fix.** The coordinator uses the cluster's clock, which it reads at the start of its term and every 5 s.
- **Cost.** Up to five small requests every 5 s. If the clocks disagree and a node is silent, a new leader starts 2 s later.
- **Test.** `test_clock_step_keeps_log_of_backfill`.
