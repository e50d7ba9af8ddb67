# N223: a failed tap's records could not be withdrawn after two disk replacements

- **Found by.** The model tester of the core.
- **Symptom.** `records withdraw` said that 2 nodes do not respond, with all nodes up.
- **Cause.** Former members of an open stream counted as missing nodes, although repair had copied their batches.
- **Fix.** If a stream has former members, all nodes are asked, and their batches are combined.
- **Cost.** One request to each node in that case.
- **Test.** `faults/storage/test_withdrawal_after_disk_replacement.py`.
