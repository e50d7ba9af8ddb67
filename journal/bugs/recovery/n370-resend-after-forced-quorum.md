# N370: watched files counted twice after `force-quorum`

- **Found by.** The model tester of the cluster fixes.
- **Symptom.** 720,000 bytes for 420,000.
- **Cause.** The fix of K4 sent each file again whose ledger commit was lost. Its batches can survive on other nodes.
- **Fix.** Files stay in `sent/` up to the round that the sealed stream's position names.
- **Cost.** None.
- **Test.** `faults/recovery/test_forced_quorum_watched_directory.py`.
