# N694: `finish-upgrade` named every peer of an old node as outdated

- **Found by.** The model tester of operations.
- **Symptom.** With one old node, the refusal listed all nodes, the taps and the command itself.
- **Cause.** The version of a connection is the lower one of its ends, and was taken for the peer's release.
- **Fix.** The connections of an outdated node are ignored. That node alone prevents the upgrade.
- **Cost.** An old tap that is connected only to old nodes is named once those are upgraded.
- **Test.** `faults/operations/test_outdated_process_names.py`.
