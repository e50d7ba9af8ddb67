# N487: two disk replacements beside a crashed tap published a false loss

- **Found by.** The model tester of operations.
- **Symptom.** Exact bytes, but 12 partial intervals and a note of lost batches.
- **Cause.** The stream's seal found two of its nodes removed, and could not know that repair had run in between.
- **Fix.** The leader seals a silent live stream after the first removal, and `status` shows two copies only then. A tap that was
  merely paused continues in a new stream.
- **Cost.** A replacement beside a live tap takes a few seconds longer. Needs cluster version 4.
- **Test.** `faults/operations/test_replaced_disks_beside_failed_tap.py`.
