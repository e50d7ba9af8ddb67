# RC1: the rehearsal of a restore joined the original

- **Found by.** The model tester of recovery.
- **How it showed.** A withdrawal in the rehearsal emptied an hour of the original, and deleting its hosts destroyed saved batches.
- **Cause.** The restored node named the leader of the backup's Raft file to its callers, and both clusters had one identity.
- **Fix.** [A restored cluster](../../design/restored-identity.md) knows no address of its original, and has a restore id.
- **Cost.** A node that was restored needlessly no longer joins the cluster at its seeds, until its directory is emptied.
- **Test.** `test_rehearsal_beside_original.py`.
