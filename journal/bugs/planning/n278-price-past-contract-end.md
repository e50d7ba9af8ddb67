# N278: the changelog omitted a refusal of `contracts set`

- **Found by.** The model tester of operations.
- **Symptom.** A currency and a price with a `--to` after the contract's end are refused. 0.3.0 stored them until the end.
- **Cause.** The refusal is deliberate: the command reads as an extension, but would not extend the contract.
- **Fix.** The changelog states it. The error names the command that extends a contract.
- **Cost.** Such a command must omit `--currency` or `--to`.
- **Test.** `faults/planning/test_contract_extension.py`.
