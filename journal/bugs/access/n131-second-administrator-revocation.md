# N131: a restore undid the revocation of a second administrator

- **Found by.** The model tester of operations.
- **Symptom.** The revoked token changed the link settings after a restore, although the restoring administrator had run `status` since the revocation.
- **Cause.** Most commands stored the nodes' ids only in the cache, which a revoked node can have filled and so is never restored.
- **Fix.** Every administrator's command adds to `revoked.toml` the ids that two of its configured nodes report, or its only one.
- **Cost.** While only one node reports an id, a command waits up to 1 s for a third. If the restoring administrator has run no command since the revocation, [G4](g4-revocations-after-restore.md)'s limit applies.
- **Test.** `faults/operations/test_two_administrators.py`.
