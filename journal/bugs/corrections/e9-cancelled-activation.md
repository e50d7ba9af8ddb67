# E9, H6: a cancellation undid a later `rules activate`

- **Found by.** The model tester of the engine, and that of recorded histories.
- **Symptom.** After `reclassify`, `activate` of the same file and `corrections cancel`, the old rules stayed in force.
- **Cause.** An activation that left the schedule unchanged was not applied to the schedule that a cancellation restores.
- **Fix.** It is applied whenever it changes either.
- **Cost.** It applies from cluster version 4 on.
- **Test.** `test_cancel_keeps_activation` and `test_cancellation_keeps_a_later_activation`.
