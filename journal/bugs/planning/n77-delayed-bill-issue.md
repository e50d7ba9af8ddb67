# N77: a resumed node issued an adjustment for a finished `bills issue`

- **Found by.** The model tester of the fixes of commands.
- **Symptom.** The command had found nothing to issue. Its delayed copy later froze an adjustment.
- **Cause.** A request that stores nothing left its index open.
- **Fix.** The client aborts that index before it reports success. A node answers a superseded request with a
  rejection, since after an error the client asked every other node, and waited for the paused one again.
- **Cost.** One more read of the state for each billing command.
- **Test.** `faults/planning/test_delayed_bill_issue.py`.
