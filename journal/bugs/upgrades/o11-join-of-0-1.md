# O11: corrections of hours that 0.1.0 had joined are wrong

- **Found by.** The model tester of operations.
- **Symptom.** A reclassification leaves 20,000 bytes under a wrong label, and a withdrawal never finishes.
- **Cause.** A correction subtracts the current join's result from sums of the old join.
- **Fix.** The conversion repeats the whole retained log, and replaces the hours that differ. A first attempt narrowed the 12
  marks of a loss that 0.1.0 had dated by its hour. Now the conversion of its batch supplies those marks, so a replay has them.
  If 0.2.0 or 0.3.0 has converted the cluster and streams of 0.1.0 are still retained, `nodes finish-upgrade` starts that replay.
- **Cost.** Reports wait for that replay, once. It leaves a link's intervals with records past retention alone, whose log is
  gone.
- **Second cause.** If the floor was inside such an interval, a late record of it never finished its correction: a counter
  became negative. That interval now gets the replay's cells, plus the differences of the versions that added records past retention.
- **What remains.** Records that 0.1.0 received past retention before their hour was published have no such version, and the
  next correction past retention drops their stored sums. Their interval then keeps the old cells. No fix was tried, and the case
  `both-releases` fails.
- **Test.** `faults/operations/test_upgraded_corrections.py`, `test_upgraded_floor_interval.py`, `test_reclassification_is_exact_after_indirect_upgrade` and
  `test_replay_after_indirect_upgrade_keeps_records_past_retention`. `samples::cluster_keeps_its_digests_and_continues_exactly` checks the
  marks.
- **Since 0.5.0.** That remainder is known after all: it is the published cells less the replayed ones, by direction, and 0.1.0 labelled all of it one-sided or bypassed.
  So the interval is exact, and needs no mark. The raise to cluster version 5 repeats the replay while the log of 0.1.0 is retained.
