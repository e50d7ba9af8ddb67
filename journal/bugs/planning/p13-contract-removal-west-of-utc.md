# P13: `--from 2000-01-01` left hours of a contract west of UTC

- **Found by.** The model tester of statements, bills and disputes.
- **Symptom.** Five hours of a removed contract in America/New_York remained, so the next contract inherited its commit.
- **Cause.** A bound of `resolve_period`: that date starts later in such a zone than in UTC.
- **Fix.** The start of 2000-01-01 in any zone means the whole past.
- **Cost.** Stored contracts are not rewritten.
- **Test.** `faults/planning/test_contract_renewal.py::test_removed_contract_leaves_no_terms`.
