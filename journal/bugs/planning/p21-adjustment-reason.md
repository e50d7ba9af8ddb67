# P21: an adjustment cited another link's correction

- **Found by.** The model tester of statements, bills and disputes.
- **Symptom.** After a backdated price, the reason also named corrected hours, although only another link had a late record. A
  version with two links' withdrawals was quoted whole.
- **Cause.** The reason compared publication numbers, and a version has one reason for all links.
- **Fix.** The reason follows the link's own sample changes, and quotes only the versions that made them. Of a version's
  withdrawals, it keeps those that the version's notes attribute to the link.
- **Cost.** The samples of each later version are read once. The wording of those notes must stay.
- **Test.** `faults/planning/test_adjustment_reason.py` and `test_adjustment_omits_reason_of_other_link_in_same_version`.
