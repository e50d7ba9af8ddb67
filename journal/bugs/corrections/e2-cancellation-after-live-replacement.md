# E2, H3: a cancellation counted replaced records twice

- **Found by.** The model tester of the engine, and that of recorded histories.
- **Symptom.** A live tap received withdrawn records again. After `corrections cancel`, 20,000 bytes counted as 40,000.
- **Cause.** Only files changed the ledger version that the cancellation checked.
- **Fix.** The command is refused if the tap has saved records in the withdrawn range since.
- **Cost.** One read of the log's index. See also [N70](n70-cancellation-with-unsaved-input.md).
- **Test.** `test_live_copy_of_file_counts_once` and `test_cancellation_after_repeated_live_input_counts_it_once`.
