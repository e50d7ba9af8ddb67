# K63: the marks of a restore or a release could not be lifted

- **Found by.** The model tester of known issues.
- **Symptom.** After a withdrawal and a resend, an hour had its exact 120,000 bytes and 12 partial intervals.
- **Cause.** Every new version of an hour took the marks of all reported losses again.
- **Fix.** A withdrawal stores how many losses precede it, and those no longer mark its tap's intervals. Its correction sets their
  marks to those of the later batches, from the log's index. The lifted time outlasts the withdrawal's entry.
- **Cost.** Needs cluster version 4. The control state keeps one range for each such withdrawal. The note of a loss of unknown
  start stays in statements.
- **Test.** `test_withdrawal_and_resend_lift_loss_mark`, `test_withdrawal_lifts_only_its_own_loss_marks`.
