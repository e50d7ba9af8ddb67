# N27: a node adopted a revoked replacement certificate

- **Found by.** A model tester.
- **Symptom.** The node adopted the certificate, and exited.
- **Cause.** The checks of a replacement omitted revocation.
- **Fix.** `renew_certificate` also checks the revocations.
- **Cost.** None.
- **Test.** `faults/operations/test_revoked_replacement.py`.
