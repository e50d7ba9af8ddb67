# VH7: a cancelled reclassification keeps its labels in a gap of the log

- **Found by** the model tester of retention.
- **Symptom.** In an outage of the store, a reclassification waits, and full disks make a gap in the log. `corrections cancel` then says that it undid the command, but the gap's hours keep the cancelled rules' labels, without a note.
- **Cause,** from reading. The live track labelled those hours with the new rules. `list_stale_policies` skips unreadable time, and `cancel_correction` neither refuses nor reports that.
- **Open,** not tried. The bytes are right.
- **Test.** `faults/review/test_cancellation_after_log_gap.py`.
