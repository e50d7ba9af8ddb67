# L16: a standby with another source address counted whole totals again

- **Found by.** The model tester of live taps.
- **Symptom.** Nine measured intervals had 1,200,000 bytes for 600,000.
- **Cause.** Totals are keyed by the address, and without an anchor only an equal address continued a session.
- **Fix.** An unknown session after a takeover does not count totals that began earlier, and marks them.
- **Cost.** Collector and position 4.
- **Test.** `faults/live/test_takeover_addresses.py::test_running_totals_count_once_on_new_standby`.
