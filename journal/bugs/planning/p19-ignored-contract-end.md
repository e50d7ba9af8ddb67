# P19: `--to` was cut at an existing contract's start

- **Found by.** The model tester of statements, bills and disputes.
- **Symptom.** A price from September to 2099 exited 0, and did not apply from the contract's start in October.
- **Cause.** `apply_change` overwrote the end with the next start.
- **Fix.** `--to` applies as given.
- **Cost.** Stored contracts are not rewritten.
- **Test.** `faults/planning/test_contract_renewal.py::test_price_applies_until_explicit_end`.
