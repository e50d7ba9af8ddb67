# N9: past retention, a withdrawal understated what it removes

- **Found by.** The model tester of the core.
- **Symptom.** It printed 10 bytes, and removed 1,000,010.
- **Cause.** The summary took that time only from the published hours and stored sums.
- **Fix.** It adds the queued and unplanned blocks, and leaves out what a pending mask has taken back.
- **Cost.** None.
- **Test.** `faults/engine/test_expired_withdrawal_summary.py`.
