# N681: a file does not lift the mark of a live tap's downtime

- **Found by.** The model tester of input.
- **Symptom.** After a restart and a file with all missed messages, exact intervals stay partial.
- **Cause.** The gap before a resumption is kept for another spool, which retracts it when it saves those messages (`ExportProgress::report_missed_messages`). It is therefore not listed for files.
- **Fix.** None. Listing it for files instead made the case pass, but a returning tap then no longer lifted it (`returning_tap_sends_what_its_successor_missed_and_lifts_the_mark_if_it_has_all`).
  Both cannot retract it: a file's retraction is recorded in the ledger, and a takeover's in the position, and a second retraction would cancel the mark of a real loss.
- **Cost.** None. Withdraw the range, and send it again.
- **Test.** `faults/live/test_filled_downtime.py`, which fails.

Closed by [the deletion of the gap marks](../../design/deleted-gap-marks.md).
