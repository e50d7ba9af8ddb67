# P9: exports rounded tiers, and lost a full credit

- **Found by.** The model tester of statements, bills and disputes.
- **Symptom.** 1,125 Gbit/s was exported as 1.12 Tbit/s. A total of 0 gave a CSV file without rows.
- **Cause.** The terminal format was reused, and the totals are on the rows.
- **Fix.** Rates in text have all their digits. A segment without lines is rendered with a commit of 0.
- **Cost.** None.
- **Test.** `faults/planning/test_export_precision.py`.
