# L28: behind a proxy, two swapped datagrams were a loss

- **Found by.** The model tester of live taps.
- **Symptom.** Exact bytes had a sequence gap, and an incomplete hour.
- **Cause.** The collector's session spans ports, but each port had its own progress entry, with stale numbers.
- **Fix.** The entry moves with its session, as for [L8](l8-progress-per-port.md).
- **Cost.** That of L8.
- **Test.** `faults/live/test_reordered_ports.py`.
