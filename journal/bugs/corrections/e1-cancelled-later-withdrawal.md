# E1, H2: a cancellation undid later withdrawals

- **Found by.** The model tester of the engine, and that of recorded histories.
- **Symptom.** A confirmed withdrawal of another tap vanished, and no output named it.
- **Cause.** `cancel_withdrawals` removed every pending withdrawal.
- **Fix.** It removes only those of the running correction, and is refused if one of their taps has a later one. Cancelling a
  reclassification says that it undoes all unpublished ones.
- **Cost.** It applies from cluster version 4 on.
- **Test.** `test_cancel_keeps_withdrawal_of_other_tap` and `test_cancellation_keeps_a_withdrawal_that_it_does_not_name`.
