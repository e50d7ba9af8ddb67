# N613: a restart between files was unmarked if its first message was lost

- **Found by.** The model tester of the fixes for files.
- **Symptom.** An interval was measured with 300,000 of 600,000 bytes.
- **Cause.** The fix of N322 required the number 0.
- **Fix.** Since [N460](../files/n460-large-file-gap.md), any number that does not continue the sequence counts.
- **Cost.** None.
- **Test.** `faults/files/test_restart_without_first_message.py`.
