# BL6, BL7, BL14, J15: repeated HTTP requests

- **Found by.** The model tester of bills and access, and the model review of the journal (J15).
- **Test.** `faults/bills/test_repeated_billing_keys.py`, `test_repeated_http_swap_is_not_undone`,
  `test_repeated_http_withdrawal_keeps_replacement_records`, `equal_requests_exclude_each_other_only_within_the_window`.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| BL6 | A keyed request that had nothing to store later voided the replacement bill | The client ended it as aborted, and an aborted key can be used again | The serving node commits a command without an effect, so the request is applied, with its response |
| BL7 | A repetition got 503 after 21 later changes | The state keeps 256 keys, but only 16 KiB of responses | A key that is applied succeeds without the effects |
| BL14 | A repeated move was refused once its range had left retention | Preconditions came before the key | An applied key skips them, for withdrawals too |
| J15 | A retry without a key undid a swap, or withdrew the replacement records | Nothing identified it | It is refused for 10 minutes |

**J15's design.** The nonce of a request without a key is the digest of its body plus the cluster's time in steps of 10 s. The request log
already keeps nonces, so no format changes. The nonces within 10 minutes are looked up in the same state from which the request takes its
index, and only one request can use an index. So two concurrent copies cannot both take effect, on any nodes. A cache on the node would
miss a retry through a load balancer. A check before the request would miss the usual case, a retry while the first copy still waits.

**Cost.** A program that sends the same move or withdrawal twice within 10 minutes on purpose needs a key.
