# N63: a total that wrapped and still grew was exact

- **Found by.** The model tester of the review of live taps.
- **Symptom.** 2,525,163,520 of 24,000,000,000 bytes, complete and no estimate.
- **Cause.** In the fix of [L6](l6-wrapped-totals.md), only a smaller total was a wrap.
- **Fix.** A total whose added packets can hold another wrap is an estimate, and its intervals are partial.
- **Cost.** A flow of over 2.8 million small packets per record, with a 32-bit total, is an estimate.
- **Test.** `faults/live/test_hidden_wraps.py`.
