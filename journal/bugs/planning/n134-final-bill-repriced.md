# N134: a new contract repriced the ended contract's final bill

- **Found by.** The model tester of operations.
- **Symptom.** A final bill of 500.00 got a pending adjustment of 411.76 when a contract with another billing day started on the first of the next month.
- **Cause.** A period ended on the billing day of the terms on the first of the month, even if those belonged to a later contract.
- **Fix.** A contract is divided into schedules at each gap after which the billing day or zone differs. Each schedule computes its periods from its own terms alone. This replaces the special cases of [P5](p5-first-billing-period.md) and [N73](n73-contract-gaps.md).
- **Cost.** An issued bill with the old proration keeps its amounts and digest, and gets a pending adjustment.
- **Test.** `faults/planning/test_successive_contracts.py::test_new_contract_does_not_adjust_final_bill`, `SuccessionScenario` in `test_billing_differential.py`, and the property test in `schedule.rs`.
