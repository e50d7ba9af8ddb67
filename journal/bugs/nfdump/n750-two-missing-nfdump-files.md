# N750: a delayed row hid two missing nfdump files

- **Found by.** The model tester of the fixes of files.
- **Symptom.** With two equal gaps in a row, of which one had a delayed row, neither was marked.
- **Cause.** The fix of [N712](../live-input/n712-irregular-name-steps.md) took equal steps for a longer rotation if one of them had no silence.
- **Fix.** That rule is removed, and each step is judged by its own silence.
- **Cost.** After a change to a longer rotation, a silence of half a file gets a false mark again. `test_longer_rotation_has_no_mark` shows it, under N457.
- **Test.** `faults/files/test_two_missing_nfdump_files.py`.
