# N417: withdrawn future-dated records stayed on disk until their date

- **Found by.** The model tester of the core.
- **Symptom.** Two nodes used 30 MB of a budget of 16 MB, and the floor followed the newest checkpoint.
- **Cause.** Only blocks before the floor were emptied.
- **Fix.** Above 70% of its capacity, a node also empties the future blocks of withdrawals that cannot be cancelled.
- **Cost.** The reports of that time do not state those withdrawn bytes. Needs cluster version 4.
- **Test.** `test_withdrawn_records_leave_full_disks`.
