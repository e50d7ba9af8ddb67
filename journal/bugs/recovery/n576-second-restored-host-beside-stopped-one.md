# N576: a second restored host took over the node id while the first was stopped

- **Found by.** The model tester of the cluster fixes.
- **Symptom.** The first host then exited as a copy of the second.
- **Cause.** The check of [N511](n511-restore-on-several-hosts.md) noticed only a running host.
- **Fix.** It also fails if a seed's Raft log has the id at another address.
- **Cost.** None.
- **Test.** `test_second_restored_host_exits[first-stopped]`.
