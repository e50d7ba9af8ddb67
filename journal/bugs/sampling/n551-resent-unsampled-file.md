# N551: an unsampled IPFIX file got a later sampling rate when it was sent again

- **Found by.** The model tester of the file fixes, as a lead.
- **Symptom.** With another `--interface` the file was refused. After a withdrawal it counted ten times.
- **Cause.** Only announced rates were restored for a resent file, not the absence of one.
- **Fix.** Messages that were decoded without a rate get none again. The exception is the time that a late announcement has marked, whose remedy is to send it again.
- **Cost.** None.
- **Test.** `test_withdrawn_unsampled_file_stays_unscaled` and `test_unsampled_file_is_accepted_again_with_added_link` in `faults/files/test_unsampled_backfill.py`.
