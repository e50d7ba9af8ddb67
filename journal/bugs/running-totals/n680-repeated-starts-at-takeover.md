# N680: a restarted standby spread deltas with repeated starts over the previous hour

- **Found by.** The model tester of input.
- **Symptom.** Seven measured intervals were up to 13% wrong, as estimates.
- **Cause.** A standby that has missed input has no predecessors, so each flow's first delta covered up to an hour.
- **Failed attempt.** The deltas were shortened to the observed active timeout, as for [N678](n678-repeated-starts-across-inputs.md). That was undone because of [N730](n730-equal-starts-before-change-of-input.md).
- **Still open.** A fix must keep each flow's predecessor in the decoder checkpoint.
- **Test.** `faults/live/test_repeated_starts_at_takeover.py`.
