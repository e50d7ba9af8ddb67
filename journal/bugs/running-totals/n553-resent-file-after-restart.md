# N553: a resent IPFIX file got a false gap to the numbers from before a restart

- **Found by.** The model that fixed N551, with that bug's test.
- **Symptom.** 6 exact intervals were partial, with `lost_records` 1.
- **Cause.** The state of resent files lists no received messages, so the file continued any ended session with lower numbers.
- **Fix.** A message that the listed announcements place in another sequence begins a session of its own.
- **Cost.** None.
- **Test.** `test_unsampled_file_is_accepted_again_with_added_link` in `faults/files/test_unsampled_backfill.py`.
