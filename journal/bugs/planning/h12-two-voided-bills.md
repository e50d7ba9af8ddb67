# H12: one `bills void` voided two bills

- **Found by.** The model tester of recorded histories.
- **Symptom.** After a leader pause, bill 1 and its replacement were both void.
- **Cause.** The node took the rejection of its own committed write for a conflict, and planned the action again.
- **Fix.** A node never plans a request with an id twice. The client repeats an action only if its [request id](../cluster/p10-repeated-request.md) shows that it
  had no effect.
- **Cost.** It applies from cluster version 4 on.
- **Test.** `test_one_request_voids_one_bill`.
