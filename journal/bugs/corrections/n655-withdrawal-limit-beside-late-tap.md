# N655: beside a steadily late tap, expired withdrawals counted towards the limit

- **Found by.** The model tester of the core.
- **Symptom.** About the 1,010th withdrawal of expired time was refused with "the retained log has reached the limit of 1000".
- **Cause.** A withdrawal stayed in the control state while any late block of its tap was uncounted, whatever the block's time.
- **Fix.** Only uncounted blocks whose slices overlap the withdrawn time keep it.
- **Cost.** Needs cluster version 4. A withdrawal still stays until a plan has reached its tap's batches.
- **Test.** `test_expired_withdrawals_are_not_limited`.
