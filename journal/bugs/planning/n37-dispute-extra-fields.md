# N37: unquoted grouped numbers in a peer's file were split

- **Found by.** The model tester of operations.
- **Symptom.** With numbers such as `1,234.0` or `1234,0`, the peer's rate was 66% or 50% low.
- **Cause.** Fields beyond the header were ignored.
- **Fix.** Extra numbers in a CSV row are refused.
- **Cost.** Such files, which gave wrong results, are refused.
- **Test.** `faults/planning/test_dispute_extra_fields.py`.
