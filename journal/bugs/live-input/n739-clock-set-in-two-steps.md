# N739: the second step of a rebooted router's clock is not marked

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** Its interval is measured with 400,000 of 600,000 bytes.
- **Cause.** `report_corrected_clock` of [N452](n452-clock-set-after-reboot.md) takes only one step (read, not run).
- **Still open.** No fix was attempted, for lack of time.
- **Test.** `faults/live/test_clock_behind_after_reboot.py`.
