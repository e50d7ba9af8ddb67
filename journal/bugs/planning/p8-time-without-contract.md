# P8: time without a contract made a bill incomplete

**Found by.** The model tester of statements, bills and disputes.

**Symptom.** A bill was refused with 0 unpublished, partial and unmeasured intervals.

**Cause.** Completeness covered the gap between two contracts.

**Fix.** It follows the segments' own samples, and `is_estimate` follows their hours.

**Cost.** None.

**Test.** test_time_without_contract_does_not_make_bill_incomplete and test_bill_is_estimate_only_for_time_with_contract in faults/planning/test_contract_renewal.py.
