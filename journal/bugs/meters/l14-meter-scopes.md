# L14: options of one cache or template overwrote the others

- **Found by:** the model tester of live taps.
- **Symptom:** 3,000 instead of 3,000,000 bytes as exact, and a 30-minute record moved into its last minute.
- **Cause:** Rates with a meter scope, and all active timeouts, had one value per domain.
- **Fix:** Both are kept per scope. Differing rates give an estimate and an alarm, because no record field selects one. The longest timeout applies.
- **Cost:** Two maps in version 4 of the collector state and the live position.
- **Test:** `faults/live/test_cache_scope.py`.
- **Later:** [n65-longest-active-timeout.md](../live-input/n65-longest-active-timeout.md) replaces the longest timeout by the template's own.
