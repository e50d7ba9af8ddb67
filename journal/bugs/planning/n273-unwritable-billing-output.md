# N273: `bills void` and `bills issue --all` failed without stating their stored change

- **Found by.** The model tester of operations.
- **Symptom.** Exit status 1 with only "cannot write", but the bill was void.
- **Cause.** The outcome went only to the output.
- **Fix.** If the output fails, its message goes to standard error.
- **Cost.** None.
- **Test.** `test_unwritable_output_states_stored_change`.
