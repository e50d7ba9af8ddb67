# G9: nothing could be revoked without the authority key

- **Found by.** The model tester of limits and access control.
- **Symptom.** With `ca-key.pem` kept elsewhere, `credential revoke` and `list` failed.
- **Cause.** Every use of the authority's directory read the key.
- **Fix.** The key is read only to issue a credential.
- **Cost.** None.
- **Test.** `faults/limits/test_credential_lifecycle.py::test_token_is_revocable_without_authority_key`.
