# N575: `--as-of 0` called an empty hour unpublished

- **Found by.** The model tester of the fixes of storage.
- **Symptom.** That hour's version states publication 0.
- **Cause.** The fix of P7 applied the first publication's boundary to that number.
- **Fix.** Publication 0 has no boundary, and a wholly unpublished range states the newest close.
- **Cost.** None.
- **Test.** `faults/planning/test_empty_hour_publication.py`.
