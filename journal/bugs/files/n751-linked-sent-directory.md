# N751: a linked `sent` was refused while its disk was unavailable

- **Found by.** The model tester of the fixes of files.
- **Symptom.** The link was moved to `refused/sent`.
- **Cause.** Since [N710](n710-watched-links-and-subdirectories.md), a dangling link of any name was input.
- **Fix.** Links named `sent` or `refused` are no input.
- **Test.** `faults/files/test_watched_symlink_faults.py`.
