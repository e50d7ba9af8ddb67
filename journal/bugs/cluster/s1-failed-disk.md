# S1: copies on a failed disk counted

Found by the model tester of storage.

- **Symptom.** No repair and no alarm followed a dead disk, and the next failure lost all saved bytes. Its drain never ended.
- **Cause.** The inventory came from memory, a failed `open` did not change it, and repair always chose the same source.
- **Fix.** A segment that cannot be opened is unreadable. Every 3 s a node probes a segment and a blob, and continues with the others while
  that fails. A probe that hangs for 10 s hides all copies. Both raise an alarm. A failed transfer also demotes its source.
- **Cost.** One small read every 3 s.
- **Test.** `test_copies_on_failed_disk_are_not_counted`, `test_node_with_failed_disk_can_be_drained`.
