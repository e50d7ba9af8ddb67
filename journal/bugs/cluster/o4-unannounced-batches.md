# O4: the last saved batch of a failed tap was not repaired

Found by the model tester of operations.

- **Symptom.** Two disk replacements in turn lost a batch, although `status` was clean in between.
- **Cause.** A node learns that a batch is saved only from the tap's next request.
- **Fix.** Held batches beyond the prefix count, and are repaired, once the writer has been silent for 3 s or an eligible node is gone.
- **Cost.** An inventory field of cluster version 4.
- **Test.** `test_last_saved_batch_of_failed_tap_is_repaired`.
