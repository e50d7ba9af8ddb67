# N60: a line card with its own uptime stayed unscaled

- **Found by.** The model tester of the review of live taps.
- **Symptom.** After its reboot, intervals were measured with 600,000 of 600,000,000 bytes.
- **Cause.** Merging sessions required one boot, which the fix of [L21](l21-restarted-domain.md) had left.
- **Fix.** One boot is only preferred.
- **Cost.** None.
- **Test.** `faults/live/test_line_card_reboot.py`.
