# N754: a dangling link replaced another one in `refused/`

- **Found by.** The model tester of the fixes of files.
- **Symptom.** The first link's records were lost without a mark.
- **Cause.** `find_free_path` followed links, so the name seemed free.
- **Fix.** A link occupies its name.
- **Test.** `faults/files/test_watched_symlink_faults.py`.
