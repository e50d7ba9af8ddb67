# N514: a node that was restarted during ENOSPC or EIO never answered (no bug)

- **Found by.** The model tester of the core, in three seeds.
- **Symptom.** The node did not answer after the fault had ended.
- **Cause.** It had exited, and the script has no supervisor. In six runs, with failing writes or reads under `storage/` or the
  whole directory, the node exited at once with the path and the error. The injected ENOSPC also fails `fsync` of a directory and
  the opening of an existing file, unlike a full file system that overwrites in place.
- **Fix.** None. docs/reference/guarantees.md lists that exit for copy-on-write file systems, and requires a supervisor.
- **Cost.** None.
- **Test.** `test_nodes_start_on_full_disks` uses file systems that are really full.
