# N271: after a restore, a withdrawal's preview showed 0 bytes

- **Found by.** The model tester of operations.
- **Symptom.** The preview and the summary had 0 bytes, and the report lost 10,000.
- **Cause.** The preview read the log from the floor on, but a release of lost data freezes later hours too.
- **Fix.** It divides the range at the same time as the withdrawal does.
- **Cost.** None.
- **Test.** `faults/operations/test_restored_withdrawal_summary.py`.
