# N357: the comparison of two meters' packets marked healthy input

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** Up to 12 exact intervals were partial, with coalesced packets or different active timeouts.
- **Cause.** The first fix of [N261](n261-unequal-meters.md) marked 15 minutes in which the dropped meter had twice the counted packets.
- **Fix.** That part is undone.
- **Cost.** The case `subset` of N261 is open again.
- **Test.** `faults/live/test_equal_meters.py`.
