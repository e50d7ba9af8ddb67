# P1: a renewal reset terms that it did not name

- **Found by.** The model tester of statements, bills and disputes.
- **Symptom.** The renewal of a fixed-term contract lost its commit: 90.00 for 450.00.
- **Cause.** `--to` stored the previous values at a time without a contract, where a later contract inherited them.
- **Fix.** No change outlasts the last period, and a period in a gap first moves the changes of that gap to the next period.
- **Cost.** Stored contracts are not rewritten.
- **Test.** `faults/planning/test_contract_renewal.py`, `renewal_inherits_the_last_terms_and_leaves_a_later_contract_alone`.
