# N95: nodes of 0.3.0 ignored `--unpublished-from`

- **Found by.** The model tester of the fixes. It is a fault in the fix of [P7](../planning/p7-as-of.md).
- **Symptom.** The printed options gave a statement with the samples of later hours.
- **Cause.** The field was left out of a query to an older node.
- **Fix.** Such a query cannot be encoded for an older node. The client tries the other nodes, and otherwise names the release that it needs.
- **Cost.** None.
- **Test.** `faults/planning/test_as_of_before_upgrade.py`.
