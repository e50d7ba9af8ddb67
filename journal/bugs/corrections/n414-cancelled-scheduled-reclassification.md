# N414: `corrections cancel` left a reclassification of future flows

- **Found by.** The model tester of the core.
- **Symptom.** The command said that it had undone it.
- **Cause.** That of N520.
- **Fix.** That of N520.
- **Cost.** None.
- **Test.** `faults/engine/test_cancel_of_scheduled_reclassification.py`.
