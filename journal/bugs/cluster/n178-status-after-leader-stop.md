# N178: `status` failed just after the leader's stop

- **Found by.** The model tester of the fixes of access.
- **Symptom.** It exited at once with "Connection refused".
- **Cause.** The nodes still forwarded the request to the stopped leader, and the client did not retry.
- **Fix.** The client retries for 5 s.
- **Cost.** A lasting error takes that much longer.
- **Test.** `faults/operations/test_status_after_leader_stop.py`.
