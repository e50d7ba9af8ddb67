# N570: a watched file with a reused name was not sent again after a second restore

- **Found by.** The model tester of the cluster fixes.
- **Symptom.** 120,000 of 620,000 bytes, complete. A regression of the fix of N403, in no release.
- **Cause.** Commits are listed by file name, so the new file was judged by its predecessor's commit.
- **Fix.** Earlier commits stay only for a file with the length and modification time of one that the tap itself has moved back.
- **Cost.** One more sync for each such file.
- **Test.** `test_file_that_follows_first_restore_is_sent_again`.
