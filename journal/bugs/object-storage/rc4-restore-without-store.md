# RC4: no report followed a restore without the store

- **Found by.** The model tester of recovery.
- **How it showed.** `release-lost-data` had nothing to release, and no hour was published.
- **Cause.** Uploaded data counted as present, and the release of objects needed a store.
- **Fix.** If no member has `[object_store]`, `release-lost-data` first gives up what only the store had.
- **Cost.** None.
- **Test.** `test_file_restore_without_store.py`.
