# N195: a tap that had paused for a cancellation saved nothing without a leader

- **Found by.** The model tester of the fixes of cancellations.
- **Symptom.** No batch was saved from 15 to 45 s after the loss of the majority.
- **Cause.** Only a leader ended the pause of [N70](../corrections/n70-cancellation-with-unsaved-input.md).
- **Fix.** The tap continues after 10 s. Until it learns the decision, its records in the withdrawn range get a mark (read, not run).
- **Cost.** Those marks stay even if the cancellation is aborted.
- **Test.** `test_tap_saves_without_leader`.
