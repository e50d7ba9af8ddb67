# N610: a file that had preceded the file with its rate stayed unscaled after a withdrawal

- **Found by.** The model tester of the fixes for files.
- **Symptom.** Intervals were measured with 600,000 of 6,000,000 bytes.
- **Cause.** The fix of N551 restored the absence of a rate although an earlier announcement had arrived since.
- **Fix.** It applies only if no sampling was announced by the file's export time.
- **Cost.** None.
- **Test.** `faults/files/test_resent_file_with_earlier_rate.py`.
