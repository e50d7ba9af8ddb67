# N358: one lost datagram marked the teardowns of all older connections

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** Nine exact intervals were partial, with updates every 5 minutes.
- **Cause.** The fix of [N258](n258-lost-firewall-updates.md) presumed updates every minute.
- **Fix.** The time between two updates must include skipped sequence numbers, and exceed 1.5 times the exporter's usual one.
- **Cost.** Two fields in collector and position 4. A loss before the exporter's first update marks only its own time.
- **Test.** `faults/live/test_firewall_refresh_interval.py`.
