# N338: resending files for an added link marked the existing link

- **Found by.** The model tester of the file fixes, on the fix of N128.
- **Symptom.** Two exact intervals became partial.
- **Cause.** A file's announcement reached a domain's session in another process only if that process had rates already.
- **Fix.** It also reaches a session that has only an estimated rate.
- **Cost.** None.
- **Test.** `faults/files/test_process_rate_order.py`.
