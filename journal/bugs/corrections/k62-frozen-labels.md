# K62: lost batches freeze the labels of their hours (open)

- **Found by.** The model tester of known issues.
- **Symptom.** After both holders of one batch of a published hour were destroyed, a reclassification left the label of a flow
  whose records survived. The bytes stay exact.
- **Cause.** A correction subtracts a flow's old cells, and adds its new ones. Both depend on all records of its key.
- **Fix.** None was found that stays exact. The keys of the lost records are lost with them. Take a surviving flow with the name
  A, and a lost record with the name B, where the old rules label both alike. If that record was the flow's first, the whole flow
  must get the new label of B, and otherwise that of A. The surviving records are the same in both cases, and the sums do not say
  to which of many flows it belonged. Relabelling the survivors alone would also subtract bytes from cells that never had them,
  wherever a lost half decided the old label.
- **Cost.** None.
- **Test.** `test_surviving_flow_is_reclassified_after_loss[both-holders]` fails.
