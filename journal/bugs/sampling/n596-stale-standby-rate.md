# N596: a standby's stale sampling rate replaced the saved one

- **Found by.** The model tester of the fixes of takeovers.
- **Symptom.** A tenth of the bytes for 22 minutes, in partial intervals.
- **Cause.** The fix of N443 preferred the standby's options although it had missed an announcement.
- **Fix.** The saved options win if the standby has had the later gap, and the saved messages reach it.
- **Cost.** If both have had gaps, the wrong rate can win. The next announcement marks its intervals.
- **Test.** `faults/live/test_stale_standby_rate.py`.
