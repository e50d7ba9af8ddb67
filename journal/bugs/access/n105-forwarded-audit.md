# N105: forwarded stream commands of an administrator were not audited

- **Found by.** The model tester of the storage fixes. It is a regression of [N1](../cluster/n1-forwarded-requests.md).
- **Symptom.** An administrator's `tap` that could not reach the leader sent a file, and no audit log had an entry.
- **Cause.** The leader saw the forwarding node's credential.
- **Fix.** The forwarding node writes the entry.
- **Cost.** A command that is retried through another node has an entry there too.
- **Test.** `faults/storage/test_forwarded_request_audit.py`.
