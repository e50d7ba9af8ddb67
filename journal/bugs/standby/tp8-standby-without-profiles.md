# TP8: a standby ignored the profiles

- **Found by.** The model tester of taps.
- **Symptom.** With `counters = "totals"`, a takeover counted the totals of open flows again: 26% too much, measured.
- **Cause.** `follow_active_tap` never gave its source the declarations, so the standby's snapshots had the state of deltas.
- **Fix.** A standby fetches them at each version of the link settings, and discards no input until it has them.
- **Cost.** One request for each link and version. A standby now holds the running totals in memory, like the active tap.
- **Test.** `faults/mappings/test_standby_with_declared_totals.py`.
