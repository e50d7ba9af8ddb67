# G4: a restore undid revocations

- **Found by.** The model tester of limits and access control.
- **Symptom.** A token and a certificate that were revoked after the backup changed the link settings after `restore`.
- **Cause.** Revocations existed only on the nodes, and a node replaced its file by a shorter list.
- **Fix.** `credential revoke` also writes `revoked.toml` beside `client.toml` and under `hosts/`. Nodes read that file beside their configuration, never shorten their own, and commit the ids that the state lacks. An administrator's commands send the record to nodes that lack an id. See also [N74](../upgrades/n74-revocation-before-upgrade.md).
- **Cost.** One new RPC. A host that is restored with an old copy of its configuration accepts the credential until the administrator's first command.
- **Why that remains.** Take two histories with the same backup and host files, of which only one has a later revocation. After the loss of all disks, the restored nodes have equal inputs until an administrator connects, but must refuse the credential in one and accept it in the other. Refusing every credential until then would also refuse all valid taps and readers, and could not tell a revoked administrator from a valid one.
- **Test.** `faults/limits/test_credential_lifecycle.py::test_restore_keeps_revocations`, `faults/limits/test_revocation_recovery.py`.
