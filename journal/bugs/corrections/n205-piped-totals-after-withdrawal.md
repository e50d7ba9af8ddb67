# N205: piped totals counted twice after a withdrawal

- **Found by.** The model tester of the fixes of takeovers.
- **Symptom.** 100,000 bytes for 50,000, measured.
- **Cause.** A fix of [N83](../live-input/n83-piped-withdrawn-rows.md) dropped the stored totals if any time of the first flow was withdrawn.
- **Fix.** The totals stay. Only a withdrawal of the increases of the repeated rows matters; see
  [N83](../live-input/n83-piped-withdrawn-rows.md).
- **Cost.** None.
- **Test.** `faults/live/test_followed_state.py`.
