# N42: the dashboard asked for a currency that its form showed

- **Found by.** The model tester of operations.
- **Symptom.** A price with a date before the contract's start was refused: "give a currency and a price".
- **Cause.** The form sent only edited fields, except after the end of the contract.
- **Fix.** If no contract applies at that date, it also sends the currency and the price that it shows. The confirmation lists the
  new period.
- **Cost.** One more dry run.
- **Test.** `test_backdated_contract_takes_shown_currency`.
