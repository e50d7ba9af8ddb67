# K49: a client forgot revocations

**Found by.** The model tester of what the journal, the manual and the developers' notes admit.

**Symptom.** With the valid nodes stopped, `status` used the answer of a node that the same client had revoked.

**Cause.** Clients kept the list in memory only.

**Fix.** They keep it in `revoked-cache.toml`, and also read the record of `credential revoke`.

**Cost.** One file beside the configuration, or in the state directory of a systemd service.

**Test.** faults/known/test_known_access.py::test_command_refuses_revoked_node.
