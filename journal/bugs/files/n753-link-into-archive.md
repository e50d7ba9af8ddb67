# N753: a link into a subdirectory of `sent/` undid a withdrawal

- **Found by.** The model tester of the fixes of files.
- **Symptom.** 120,000 withdrawn bytes counted again.
- **Cause.** [N710](n710-watched-links-and-subdirectories.md) recognised only targets directly in `sent/` and `refused/`.
- **Fix.** Links to any depth of them are ignored. A chain of links is still followed for one step only, so it can leave a false mark (read, not run).
- **Test.** `faults/files/test_watched_symlink_faults.py`.
