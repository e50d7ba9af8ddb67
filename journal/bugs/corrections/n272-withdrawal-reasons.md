# N272: many withdrawals in a row broke `versions feed`

- **Found by.** The model tester of operations.
- **Symptom.** After 250 withdrawals with long reasons, one publication had 113 MB of them, and no page could hold it.
- **Cause.** Each version of a correction stored the reasons of all its withdrawals.
- **Fix.** A version names only those of its hour. A page also ends at 8 MiB of reasons and notes, and a withdrawal is refused
  while the pending ones would write over 24 MiB of them.
  The reasons that 0.3.0 has written stay, and 97 MB of them broke `report`. Its pages now count reasons and notes, and any query's
  response above the transport's limit is compressed, which covers `versions list` and the feed.
- **Cost.** Such a withdrawal must be repeated after the correction.
- **Test.** `faults/operations/test_withdrawal_reasons.py`.
