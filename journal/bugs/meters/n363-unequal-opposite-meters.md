# N363: opposite two-way meters counted twice without a mark

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 120,000,000 bytes for 60,000,000, measured, with different active timeouts or equal ports.
- **Cause.** The fix of [N350](n350-opposite-two-way-meters.md) compared reverse halves only by their remote endpoint and exact bytes.
- **Fix.** They are also compared by their flow key and rate, which merges the two classes like an exact copy. ICMP with equal bytes and times is marked. So are, for NAT, records of one remote endpoint with equal rates that share only their start or end. Both need about one sample in three.
- **Cost.** Those two cases are marked, where they were exact before the fix of N245. That fix stays, because its bug needed only one meter. Two hosts that ping each other at the same times and sizes give the records of two meters, and are marked if they are about half of a link's connections.
- **Test.** `faults/live/test_opposite_meters.py`, and `test_opposite_meters_without_common_ports_are_exact_or_marked` in `faults/known/test_open_remainders.py`.
