# N303: `provision` kept a revoked credential

- **Found by.** The model tester of operations.
- **Symptom.** A host that was installed again from `hosts/` exited in a loop.
- **Cause.** Only missing credentials were issued.
- **Fix.** It also replaces the revoked credentials of the nodes and taps that it is given. A tap's files on a former host stay
  revoked.
- **Cost.** Such a run needs the authority's key.
- **Test.** `faults/operations/test_provisioned_revocations.py`.
