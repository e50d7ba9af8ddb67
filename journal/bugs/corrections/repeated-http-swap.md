# A repeated HTTP request undid a swap

- **Found by.** A model that tried `records move` from the manual, which says to repeat a change with its `idempotency_key` after a lost response.
- **Cause.** `POST /moves` and `POST /withdrawals` refused that parameter. Without it, a repeated swap swapped the links back, and a repeated withdrawal took the records that were sent since.
- **Fix.** Both take the key, through the keyed requests that bills already use.
- **Test.** `test_http_request_with_the_same_key_is_carried_out_once`.
