# N511: a backup that was restored on several hosts stopped them all

- **Found by.** The model tester of operations.
- **Symptom.** All nodes exited with "it has applied commands that were lost in a forced quorum", or the cluster lost its leader.
- **Cause.** They had the backup's node id, and each made itself the only voter.
- **Fix.** A restored node first asks its seeds for their ids. If one has its own, it exits with the cause and the remedy.
- **Cost.** Its first start waits up to 1.5 s for silent seeds. Hosts that cannot reach each other then still do not notice it.
- **Test.** `test_second_restored_host_exits`.
