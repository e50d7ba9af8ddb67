# N692: `nodes remove` succeeded although its node had returned with a new disk

- **Found by.** The model tester of operations.
- **Symptom.** The command exited 0, and the node was still a member.
- **Cause.** The command resolves the names once, and a new disk has a new id.
- **Fix.** It fails if a name is still a member after the removal, and asks for a repetition. The new disk is not removed unchecked.
- **Cost.** One read of the state.
- **Test.** `faults/operations/test_replacement_during_removal.py`.
