# VC2, VC3: a forced quorum bypassed the fixes of RC6 and RC1

- **Found by.** The model tester of those fixes.
- **How it showed.** A survivor with a wrong `url` started the new generation there, and backups stayed stopped once it was corrected. In a rehearsal whose node started late, `force-quorum` acted on the original.
- **Cause.** Only a missing marker of the current generation was checked. Only the restored node kept to its seeds, while the client followed the addresses that it reported.
- **Fix.** A new generation needs the marker of the previous one, or passes the same check. A client follows no voter of a restored log, and the node reports no member's address beyond its seeds.
- **Cost.** After a restore into an empty store, backups begin once all members run and the evicted data is released.
- **Test.** `test_wrong_url_after_forced_quorum.py`, `test_late_rehearsal.py`.
