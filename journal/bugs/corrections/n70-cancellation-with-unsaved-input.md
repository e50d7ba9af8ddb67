# N70: a cancellation missed replacements that a live tap had not saved yet

- **Found by.** The model tester of the fixes of commands.
- **Symptom.** 20,000 bytes counted as 40,000, complete.
- **Cause.** The check of [E2](e2-cancellation-after-live-replacement.md) saw only saved batches.
- **Fix.** A cancellation has two phases. While it is prepared in the control state, the correction waits. The live tap notes how
  many frames its spool has received, saves them, reports that, and pauses. The client then checks the log, and commits. The
  commit fails if the preparation has ended or a stream was opened meanwhile. The tap reads the restored ledger before it
  continues. An earlier fix waited for two batches, which missed a backlog that drained at under twice real time.
- **Cost.** The tap spools during the check, for 10 s at most. A backlog of over 35 s, or a live tap before
  `finish-upgrade`, causes a refusal. Input that arrives after the tap has learned of the preparation follows the cancellation. It is compared with
  the restored records: see [N111](n111-replacement-during-cancellation.md).
- **Test.** `faults/engine/test_cancel_with_unsaved_input.py` and `test_cancel_with_backlog.py`.
