# O8: a tap could not return to 0.2.0 after an IPFIX file

- **Found by.** The model tester of operations.
- **Symptom.** 0.2.0 exited with "expected exporter state version 2".
- **Cause.** The ledger's exporter state had the newer form at any cluster version.
- **Fix.** Below cluster version 3 it has the form of 0.2.0, followed by the newer one.
- **Cost.** Twice the size until `finish-upgrade`.
- **Test.** `test_tap_can_return_to_previous_release`.
