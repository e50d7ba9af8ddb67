# R12: one exporter with a future clock kept the whole log of its tap

- **Found by.** The model tester of recovery.
- **Symptom.** 1,080,112 of 1,089,860 bytes stayed after the floor had passed them.
- **Cause.** Only whole batches expired, and each had one block of next year.
- **Fix.** Compaction empties the blocks before the floor in the batches that stay, and drops their source positions. That
  covers every kind of tap, and batches that are already saved. The blocks stay in the header with the length 0, and reading one
  fails like reading a deleted batch, so a node with an outdated floor computes nothing from partial input. Their time also gets a
  mark, which counts only if a forced quorum returns to an earlier floor (read, not run).
- **Cost.** Such a batch is written again. Its header and index rows stay until its last record is processed. It applies from cluster
  version 4 on.
- **Test.** `test_log_expires_beside_exporter_with_future_clock` and `future_blocks_do_not_keep_the_other_blocks_of_their_batches`.
