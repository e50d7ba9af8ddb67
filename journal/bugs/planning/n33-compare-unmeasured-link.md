# N33: `compare` ranked an unmeasured link as -100%

- **Found by.** The model tester of operations.
- **Symptom.** A link without any measured interval was the largest change, and the total fell by 90%.
- **Cause.** A link without samples had the mean 0.
- **Fix.** `compare` leaves such a link out of both periods, with a note. [N93](n93-compare-replaced-link.md) narrows that rule.
- **Cost.** The totals lack that link.
- **Test.** `faults/planning/test_compare_unmeasured_link.py`.
