# G11: a download was reset after a pause of 8 s

- **Found by.** The model tester of limits and access control.
- **Symptom.** A statement of 20 MB ended with ECONNRESET after its client had paused for 15 s.
- **Cause.** HTTP sockets had the RPC sockets' `TCP_USER_TIMEOUT`, which Linux applies to a zero window.
- **Fix.** HTTP sockets time out after 120 s.
- **Cost.** None.
- **Test.** `faults/limits/test_slow_http_clients.py::test_paused_download_is_complete`.
