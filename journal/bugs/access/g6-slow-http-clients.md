# G6: a stalled upload blocked all statements and bills

- **Found by.** The model tester of limits and access control.
- **Symptom.** One stalled upload held the permit of all statements and bills, past its timeout.
- **Cause.** The permit was taken before the body was read.
- **Fix.** The body is received before admission, within the request timeout and a budget of 64 MiB.
- **Cost.** Up to 64 MiB of buffered uploads on a node.
- **Test.** `faults/limits/test_slow_http_clients.py`.
