# N154: a file command failed at the site without the leader

- **Found by.** The model tester of the storage fixes.
- **Symptom.** Exit status 1 after 35 s: "fewer than two nodes report their clock".
- **Cause.** The tap asks only the members that are up for the leader.
- **Fix.** That of [R10](r10-link-between-sites.md).
- **Cost.** The same.
- **Test.** `faults/recovery/test_partitioned_saves.py`.
