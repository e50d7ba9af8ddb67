# N495: `50MBps` was read as 50 Mbit/s

- **Found by.** The model tester of operations.
- **Symptom.** A commit was stored at an eighth of its value.
- **Cause.** The unit was compared in lower case.
- **Fix.** Every rate argument refuses `Bps`.
- **Cost.** None.
- **Test.** `test_commit_in_bytes_is_not_read_as_bits`.
