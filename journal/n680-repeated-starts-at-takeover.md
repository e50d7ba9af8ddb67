# N680: a restarted standby spread deltas with repeated starts over the previous hour

- **Found by.** The model tester of input.
- **Symptom.** Seven measured intervals were up to 13% wrong, as estimates.
- **Cause.** A standby that has missed input has no predecessors, so each flow's first delta covered up to an hour.
- **Fix.** The position has the active timeout that the deltas have shown. They are shortened to it as for [N678](n678-repeated-starts-across-inputs.md).
- **Cost.** A flow's last delta can be shorter than that timeout, so these records stay estimates. It needs `finish-upgrade`.
- **Test.** `faults/live/test_repeated_starts_at_takeover.py`.
