# L8: a takeover after a port change counted records twice

- **Found by.** The model tester of live taps.
- **Symptom.** Up to 20 s counted twice.
- **Cause.** The collector's session spans ports, but each port had its own progress entry, with stale numbers.
- **Fix.** The entry moves with its session. A handover resolves each message to its session first, and relayed sessions have an index in the key.
- **Cost.** Position 4.
- **Test.** `faults/live/test_takeover_ports.py`.
