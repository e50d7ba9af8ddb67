# N75: a currency and a price across a pause were refused

- **Found by.** The model tester of the fixes.
- **Symptom.** `contracts set` refused a range with a pause in it, and advised a command that would bill the pause.
- **Cause.** The fix of [N24](n24-contract-extension.md) compared `--to` with the end of the first period.
- **Fix.** A change is refused only if no contract applies just before `--to`.
- **Cost.** None.
- **Test.** `faults/planning/test_price_across_pause.py`.
