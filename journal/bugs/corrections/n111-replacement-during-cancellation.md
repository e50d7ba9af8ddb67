# N111: records that were saved during or after a cancellation counted twice

- **Found by.** The model tester of the core.
- **Symptom.** With one node paused, 20,000 bytes counted as 40,000, complete.
- **Cause.** The live tap could save between the check for replacements and the commit. A replacement that arrived later was
  compared with files, but not with the live records that the cancellation had restored.
- **Fix.** The tap pauses from before the check until the commit: see [N70](n70-cancellation-with-unsaved-input.md). The
  cancellation also stores its range and the last restored batch beside the ledger. Live records of that range are then compared
  with the batches up to that one, as they are with files.
- **Cost.** One read of the log for each such batch. Once the range has left retention, a replacement is a late record like any other.
- **Test.** `faults/engine/test_cancel_during_replacement.py` and `test_replacement_after_cancel.py`.
