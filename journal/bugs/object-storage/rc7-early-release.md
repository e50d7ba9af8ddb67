# RC7: a release right after a restore dropped all stored history

- **Found by.** The model tester of recovery.
- **How it showed.** `retained_from` moved past all stored hours, and the output did not say so.
- **Cause.** The checkpoints' sums counted as lost before repair had looked in `control-blobs/`.
- **Fix.** No loss is described until the store has answered for each of them, 32 at a time. A release names any uploaded time that it gives up, and repair gives up none by itself.
- **Cost.** After the loss of both copies of counted batches that were not uploaded, corrections wait for `release-lost-data`. So does a report that needs work to be repeated.
- **Test.** `test_early_release_with_store.py`, `lost_batch_ends_stored_history_only_by_a_release`.
