# E4: nine future records stopped the deletion of a tap's log

- **Found by.** The model tester of the engine.
- **Symptom.** Every later batch stayed, and saving stopped once the disks were full.
- **Cause.** Beyond eight ranges of needed batches, the plan kept everything up to the end of the stream.
- **Fix.** The shortest new gaps are filled instead, and the streams that need more than eight ranges share 512 further ones.
- **Recovery.** A stopped cluster has its floor at the end of the plan, so an idle plan now narrows the floor itself.
  `faults/engine/test_stalled_cluster_upgrade.py` stops a cluster of 0.3.0, and upgrades it.
- **Cost.** Up to 512 more ranges per checkpoint in the control state. A deleted gap cannot be filled again, so a stream that uses
  up its ranges keeps its later batches until one of those records is processed. Since [R12](../cluster/r12-future-clock-retains-log.md), those
  are only headers.
- **Test.** `faults/engine/test_future_record_retention.py` and `batches_with_future_blocks_retain_no_later_batch`.
