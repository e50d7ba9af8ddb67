# N258: lost firewall updates appeared at the teardown, in a measured interval

- **Found by.** The model tester of input.
- **Symptom.** 15,000 bytes for 5,000, 40 minutes after a sequence gap.
- **Cause.** A teardown adds all that its updates lack, at its own time.
- **Fix.** It marks that time if an update of its connection was [overdue](n358-firewall-refresh-interval.md) across a sequence gap.
- **Cost.** An idle connection looks the same, so after a loss its teardown marks an interval too, if it adds bytes.
- **Test.** `faults/live/test_lost_firewall_updates.py`.
