# N730: two short records with one start moved ordinary deltas

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** After a change of input or a takeover, measured intervals had 1,650,000 and 4,350,000 bytes for 3,000,000.
- **Cause.** The fix of [N678](n678-repeated-starts-across-inputs.md) took the 2 s between their ends for the active timeout.
- **Fix.** That fix is undone, because this trigger is more common and its error larger.
- **Cost.** N678 and [N680](n680-repeated-starts-at-takeover.md) are open again.
- **Test.** `faults/live/test_equal_starts_before_change_of_input.py`.
