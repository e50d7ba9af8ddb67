# N74: a restore undid a revocation from before the upgrade

- **Found by.** The model tester of the fixes.
- **Symptom.** An admin token that was revoked under 0.3.0 changed the link settings after the upgrade and a restore.
- **Cause.** After the fix of [G4](../access/g4-revocations-after-restore.md), only a later `credential revoke` copied the cluster's list into `revoked.toml`.
- **Fix.** `credential list`, `backup` and `nodes finish-upgrade` add the cluster's other ids too.
- **Cost.** Those commands now write `revoked.toml`.
- **Test.** `faults/operations/test_revocation_before_upgrade.py`.
