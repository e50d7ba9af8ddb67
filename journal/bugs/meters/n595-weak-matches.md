# N595: one healthy two-way meter made every interval partial

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 12 exact intervals were partial beside mutual pings, or similar streams to one server.
- **Cause.** A fix of [N363](n363-unequal-opposite-meters.md) weighed such matches like those of a whole flow key.
- **Fix.** They count only if about one sample in three matches.
- **Cost.** Such copies stay unmarked if they are a smaller part of the traffic.
- **Test.** `faults/live/test_single_two_way_meter.py`.
