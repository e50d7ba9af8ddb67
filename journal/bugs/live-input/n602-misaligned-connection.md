# N602: a connection that began within a message left no defect

- **Found by.** The model tester of the fixes of takeovers.
- **Symptom.** All of its data was ignored.
- **Cause.** The fix of N540 took any other first bytes for a health check.
- **Fix.** Only text is ignored on TCP.
- **Cost.** A binary health check, such as a TLS handshake, marks its interval.
- **Test.** `faults/live/test_misaligned_connection.py`.
