# R2: a paused node repeated a withdrawal

- **Found by.** The model tester of recovery.
- **Symptom.** The replacement records were withdrawn too: 0 bytes instead of 120,000.
- **Cause.** A repeat was recognised only by its entry, which expires.
- **Fix.** A withdrawal has a [request id](../cluster/p10-repeated-request.md), whose index is never valid again.
- **Cost.** It applies from cluster version 4 on.
- **Test.** `faults/recovery/test_delayed_withdrawal.py`.
