# N520, N414: `corrections cancel` left a reclassification that it claimed to undo

- **Found by.** The model tester of the core.
- **Symptom.** The command said that it undid every unpublished `rules reclassify`, but one with a future `--from` stayed in force.
- **Cause.** A change of future flows was applied to the schedule that a cancellation restores, whatever its command.
- **Fix.** Only activations are. The message names what is undone: the first reclassification that awaited a correction, and every
  later one. An earlier one of future flows was complete without a correction, and stays.
- **Cost.** Before `nodes finish-upgrade`, nodes of 0.3.0 must apply the command alike, so the message then claims less.
- **Test.** `faults/engine/test_cancelled_reclassification.py`.
