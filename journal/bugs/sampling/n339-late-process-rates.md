# N339: a late file's own announcement by another domain was ignored

- **Found by.** The model tester of the file fixes, on the fix of N128.
- **Symptom.** 6,000,000 bytes for 24,000,000 in measured intervals.
- **Cause.** A file's announcement reached a domain's session in another process only if that process had rates already.
- **Fix.** It also reaches a session that has only an estimated rate.
- **Cost.** None.
- **Test.** `faults/files/test_process_rate_order.py`.
