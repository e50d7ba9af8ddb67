# H13: a cancellation that took effect was reported as refused

- **Found by.** The model tester of recorded histories.
- **Symptom.** After a leader was killed, `corrections cancel` said that the correction had ended, but had undone the withdrawal.
- **Cause.** The client repeated a proposal that is not idempotent.
- **Fix.** The commands that a client proposes itself have a [request id](../cluster/p10-repeated-request.md) too.
- **Cost.** It applies from cluster version 4 on.
- **Test.** `test_cancellation_reports_its_effect`.
