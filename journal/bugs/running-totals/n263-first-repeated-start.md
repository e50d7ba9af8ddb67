# N263: after a change between files and a socket, a delta was spread over its whole flow, as exact

- **Found by.** The model tester of input.
- **Symptom.** 5,161 and 4,033 bytes for 5,000, without an estimate.
- **Cause.** The new session did not know yet that its exporter repeats starts.
- **Fix.** A session remembers the times of long deltas that began before it. Its first repeated start makes them estimates.
- **Cost.** None. The predecessors do not pass between files and sockets, so those rates are not exact.
- **Test.** `faults/live/test_first_repeated_start.py`.
