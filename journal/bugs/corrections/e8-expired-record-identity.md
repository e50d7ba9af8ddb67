# E8: past retention, a new record with another start or direction was dropped

- **Found by.** The model tester of the engine.
- **Symptom.** A late record with the key, end and bytes of an expired one was dropped, with exit status 0.
- **Cause.** The ledger's digests had neither start nor direction.
- **Fix.** The ledger lists whole records, as for [F10](../files/f10-expired-versions.md).
- **Cost.** That of F10. Files that were sent at cluster version 3 keep this bug.
- **Test.** `faults/engine/test_expired_record_identity.py`.
