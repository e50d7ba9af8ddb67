# N482: `finish-upgrade` erased marks of 0.1.0

- **Found by.** The model tester of operations.
- **Symptom.** After upgrades from 0.1.0 to 0.3.0 and on, an interval with a rejected row became complete.
- **Cause.** The replay read indexes that 0.3.0 had converted, which date a loss by its slice instead of its hour.
- **Fix.** Such an index is rebuilt from its segment at start.
- **Cost.** One scan of each retained segment of 0.1.0 that has a loss.
- **Test.** `faults/operations/test_successive_upgrades.py`.
- **What remains.** A copy that 0.3.0's repair wrote into a new segment keeps the narrow date (read, not run).
