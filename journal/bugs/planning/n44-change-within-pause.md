# N44: `contracts set` inside a pause printed a wrong date

- **Found by.** The model tester of operations.
- **Symptom.** It said that the price applies from `--from`. It applies from the pause's end.
- **Cause.** The message repeated the argument.
- **Fix.** It prints the first time from then on with a contract.
- **Cost.** None.
- **Test.** `test_change_within_pause_names_first_effective_date`.
