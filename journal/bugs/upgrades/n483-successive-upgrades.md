# N483: O12 and O5 remained in a cluster that was upgraded release by release

- **Found by.** The model tester of operations.
- **Symptom.** Past retention, files gave 150,000 and 180,001 bytes for 120,000 and 120,001. A loss that 0.1.0 had released was billable.
- **Cause.** Those fixes ran only in the conversions from 0.1.0 and 0.2.0, which 0.3.0 had already done.
- **Fix.** The raise to cluster version 4 presumes live records after every earlier withdrawal, and reports the old notes again with their taps. A ledger page with watched files of 0.1.0 gets their unidentified time when it is read.
- **Cost.** Past retention, a link with live input refuses files for a time that was withdrawn before the upgrade, until it is withdrawn again. A note that 0.3.0 has moved to the documents, because many later ones followed, stays without marks.
- **Test.** `faults/operations/test_successive_upgrades.py`. `test_archived_loss_of_first_release_is_marked[through-0.3.0]` fails: a restore of 260 taps moves the note to the documents, which the command that raises the version cannot read.
- **Since 0.5.0.** The coordinator reads the documents, and reports those notes with their taps through `ReportLosses`, from cluster version 5 on.
