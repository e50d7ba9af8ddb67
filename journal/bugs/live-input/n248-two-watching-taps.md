# N248: two taps that watched one directory took files from each other

- **Found by.** The model tester of clients and connectors.
- **Symptom.** Of 60 files, one link lost 1 and the other 5, without a mark.
- **Cause.** Only the spool directory was locked.
- **Fix.** The watched directory is locked too. On a network file system that lock is local to a host, and the list of N247
  refuses a tap of other links.
- **Cost.** None.
- **Test.** `faults/files/test_watched_links.py`.
