# N71: the lock of the revocation cache stopped a tap

- **Found by.** The model tester of the fixes.
- **Symptom.** A tap whose spool was the cache's directory never saved.
- **Cause.** The fix of [K49](k49-client-revocation-cache.md) locked the directory, as the spool does, and waited for the write without a timeout.
- **Fix.** The lock is a file of its own, and the wait ends after 1 s.
- **Cost.** One lock file beside each list.
- **Test.** `faults/limits/test_revocation_cache.py`.
