# N632: the leader fences a paused tap's stream that it cannot seal

- **Found by.** The model tester of the fixes of storage and live taps.
- **Symptom.** The resumed tap only spooled, although three nodes were up.
- **Cause.** The fix of N487 commits the fence before it knows that the tails can be read.
- **Fix.** Not tried.
- **Cost.** None.
- **Test.** `faults/operations/test_removal_beside_paused_tap.py`, which fails.
