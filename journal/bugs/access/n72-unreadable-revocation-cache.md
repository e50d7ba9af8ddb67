# N72: an unusable revocation cache stopped every command

- **Found by.** The model tester of the fixes.
- **Symptom.** An empty cache, or one that root had written, stopped every tap and command of that directory.
- **Cause.** The fix of [K49](k49-client-revocation-cache.md) treated the cache as required.
- **Fix.** An unusable cache is replaced. The files get their directory's owner.
- **Cost.** None.
- **Test.** `faults/limits/test_revocation_cache.py::test_tap_starts_with_damaged_cache`. The change of owner has no test.
