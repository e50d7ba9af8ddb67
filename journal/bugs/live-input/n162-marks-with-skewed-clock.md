# N162: a seal marks a loss although the tap sends everything again (open)

- **Found by.** Simulator seeds 105896 and 201845, and since shown on the real programs.
- **Symptom.** Exact bytes, with the note and the marks of a loss.
- **Cause.** A power loss had torn the stream's next batch on one node, and the other node was replaced, so the seal reported a
  [possibly lost end](../cluster/k5-damaged-last-batch.md). The tap's spool still had that input.
- **Fix.** None is safe. Take an unconfirmed torn batch and a current spool that ends with the input X. Then take a confirmed
  batch with X and a late record Y, damaged beyond recognition, and an old copy of the spool that ends with X. Nodes and spool are
  equal in both cases, and only the second needs the mark.
- **Cost.** A withdrawal and a resend lift the mark.
- **Test.** `test_resent_damaged_batch_is_not_reported_as_lost[other-disk-replaced]` fails.
