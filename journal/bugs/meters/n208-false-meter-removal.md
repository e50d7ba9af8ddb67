# N208: a standby's downtime was taken for a meter's removal

- **Found by.** The model tester of the fixes of takeovers.
- **Symptom.** 540,000 of 600,000 bytes, measured.
- **Cause.** Since [N121](n121-copy-filter-continuity.md), the standby's copy filter follows saved records. It kept its history across a gap in them.
- **Fix.** A takeover continues the other tap's history ([N217](../standby/n217-pause-before-standby-gap.md)). Without one, such a gap restarts the timeout, and counts as time that the meter has reported.
- **Cost.** That of N217.
- **Test.** `faults/live/test_followed_state.py`.
