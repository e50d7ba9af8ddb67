# N218: a piped row whose start was withdrawn was neither restored nor refused

- **Found by.** The model tester of the repairs of regressions.
- **Symptom.** Exit status 0, and the withdrawn interval stayed unmeasured.
- **Cause.** The fix of [N205](../corrections/n205-piped-totals-after-withdrawal.md) looked for withdrawals only from the end of the first row.
- **Fix.** That of [N83](../live-input/n83-piped-withdrawn-rows.md), which checks the whole time of each repeated row's increase.
- **Test.** `faults/live/test_repaired_decoding.py`.
