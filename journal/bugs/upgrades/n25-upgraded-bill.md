# N25: an overcharge of 0.2.0 had no adjustment

- **Found by.** A model tester.
- **Symptom.** After the upgrade, the issued bill and its pending adjustment did not add up to the period's total.
- **Cause.** Issued charges were reused for equal inputs, whichever release had computed them.
- **Fix.** Issued charges are reused only if they have the segments that this release computes.
- **Cost.** None.
- **Test.** `faults/planning/test_upgraded_bill.py`.
