# P10, H4: a recovered node ran a retried command again

- **Found by.** The model tester of reports and bills, and that of recorded histories.
- **Symptom.** A node resumed after the client had succeeded elsewhere. A price of 2 went back to 20, a replacement bill was
  voided, and earlier rules replaced later ones.
- **Cause.** Requests had no id, and the node took their base version from its newest state.
- **Fix.** Each changing request has an id: the next index of its topic, which the client reads first, and a nonce. One request
  can use an index, and the state keeps the outcomes of the last 256. After an error the client aborts its id and reads the
  outcome.
- **Cost.** One more read of the state per command, and up to 16 KiB of responses per topic in it. It applies from cluster version
  4 on.
- **Test.** `faults/planning/test_billing_retry.py`, `faults/history/test_repeated_admin_request.py`, and the tests in
  `state/requests.rs`.
