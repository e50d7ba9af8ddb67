# N697: after a withdrawal, files that were sent in order got a wrong rate or template

- **Found by.** The model tester of operations.
- **Symptom.** Half or twice the bytes, or packets as bytes, without a mark, also in later new files.
- **Cause.** A formerly missing file was decoded with the state of resent files. The current state took its messages but not its announcements, and the following files start from that state.
- **Fix.** The current state also takes the announcements if the file has a message that it had not received.
- **Cost.** None.
- **Test.** `faults/files/test_resent_series_rates.py`.
