# N40: a takeover restored a template that the active tap had failed to update

- **Found by.** The model tester of input.
- **Symptom.** 10 bytes for 10,000 in measured intervals, although the standby had every datagram.
- **Cause.** The saved templates and rates always replaced the standby's.
- **Fix.** If the saved copy had a gap since the standby last had one, the standby's definitions apply, and the time since that gap is marked if they differ.
- **Cost.** None.
- **Test.** `faults/live/test_takeover_announcements.py`.
