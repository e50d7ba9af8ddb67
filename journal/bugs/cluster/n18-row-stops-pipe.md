# N18: a row without interfaces ended a piped tap

- **Found by.** The model tester of input.
- **Symptom.** If a read began with that row, the tap exited with 20,000 of 59,000 bytes.
- **Cause.** The fields were checked on each read.
- **Fix.** Only the stream's first record is checked.
- **Cost.** None.
- **Test.** `faults/live/test_piped_runs.py`.
