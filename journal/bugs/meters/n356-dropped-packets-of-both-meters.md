# N356: discarded packets that both meters reported counted twice

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 750,000 bytes for 600,000 in measured intervals.
- **Cause.** The first fix of [N261](n261-unequal-meters.md) always counted their ingress records.
- **Fix.** They have their own choice of meter, unless a counted ingress meter has them anyway.
- **Cost.** More pairs in the bounded table.
- **Test.** `faults/live/test_equal_meters.py`.
