# P11: "nothing was stored" for a stored contract change

- **Found by.** The model tester of reports and bills.
- **Symptom.** The leader died between the commit and its answer. The command exited 1, and the price had changed.
- **Cause.** The retry took its own first attempt for a foreign change.
- **Fix.** The retry has the same [request id](../cluster/p10-repeated-request.md), and gets the stored response.
- **Cost.** It applies from cluster version 4 on.
- **Test.** `test_stored_contract_change_is_not_reported_as_refused`.
