# N780: a link to a file below a linked `sent` is never sent

- **Found by.** The model tester of the final code.
- **Symptom.** 120,000 of 120,840 bytes, without a mark.
- **Cause.** The fix of N753 ignores links into `sent/` at any depth. Release 0.3.0 ignores all links.
- **Fix.** Not tried.
- **Cost.** None.
- **Test.** `faults/files/test_watched_link_targets.py`, which fails.
- **In 0.5.0.** A link is now judged by its own name. One below `sent/` is compared as a possible archive.
