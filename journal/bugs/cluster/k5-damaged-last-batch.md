# K5: the loss of a stream's last batch was not noticed

Found by the model tester of known issues.

- **Symptom.** With both copies damaged after a crash, an hour was complete with 120,000 of 620,000 bytes.
- **Cause.** A seal reported a loss only if both nodes were removed.
- **Fix.** A scan records which batches a damaged frame may have been, and their earliest time if the header is intact. A frame that the end of
  the file cuts off is an interrupted write. The seal reports a loss if both nodes of a pair are removed or have such damage.
  Deleting, zeroing or truncating both copies leaves no evidence, and is still not noticed.
- **Cost.** A damaged segment keeps its index in memory, and is scanned at each start. The time of late records needs cluster version 4.
- **Test.** `test_loss_of_last_saved_batch_blocks_or_is_marked`.
- **Remains.** The simulator still corrupts only batches that a later one has declared saved. Without that restriction, 2 of 150 seeds
  failed its check that a stream resumes after every saved batch, which has no notion of a destroyed and marked end.
- **No fix for the rest.** After a power loss, segments that were truncated before their last batch equal segments to which it was
  never written. A write that was not synced can also leave zeros, or no file. The first needs a mark, and the second none. One
  intact copy tells them apart, so this takes two disks that lose synced data at once.
- **IPFIX and NetFlow.** A live stream whose tap has not stopped in order has an open end, which `--until` does not close. So
  `test_truncated_last_batches_are_marked[all-copies]` passes.
- **Piped text** has no message ranges. Its stream records its spool in the control state (`PipeSpool`), and a seal needs a witness of the end:
  the writer's own pause, a node of each copy pair that has not restarted, or that spool with all input after the sealed position. Without one, the
  seal marks from the last known watermark, like any lost end. So "no fix" was wrong: the two equal inputs differ in whether the spool returns.
  - *Cost.* If both holders restart, the tap is killed, and a file command or another spool comes before the tap's own restart, the mark may be needless.
    That tap has a listening gap anyway. The rule needs cluster version 5.
  - *Rejected.* The same rule for all live streams: a standby that takes over after a power loss would get a permanent mark that sequence numbers disprove.
  - *Test.* `test_end_of_text_is_proven_or_marked`; its `own-spool` cases and `test_running_node_proves_end_of_text` expect no mark.
