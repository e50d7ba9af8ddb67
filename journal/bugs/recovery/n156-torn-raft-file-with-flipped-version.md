# N156: a flipped version bit and a torn tail in one Raft file stopped the cluster

- **Found by.** The model tester of the storage fixes.
- **Symptom.** Once that node led, it repeated "cannot initialize the cluster".
- **Cause.** Only a file without torn bytes was identified by its content, so this one was converted like one of 0.1.0.
- **Fix.** Its intact records identify it.
- **Cost.** None.
- **Test.** `test_torn_raft_file_with_flipped_version_bit_changes_no_state`.
