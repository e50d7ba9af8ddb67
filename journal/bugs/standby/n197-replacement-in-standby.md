# N197: a replacement in a standby's spool counted twice after a cancellation

- **Found by.** The model tester of the fixes of cancellations.
- **Symptom.** 20,000 bytes counted as 40,000, complete.
- **Cause.** Between the stop of the active tap and the takeover, there was no stream to wait for.
- **Fix.** The command also waits while a standby reports to the leader. A standby is not listed in its first 10 s without an
  active tap, just before it opens its stream, or just after a change of leader. Its records are then compared with the restored
  ones: see [N111](../corrections/n111-replacement-during-cancellation.md).
- **Cost.** See there. Changed records in an unlisted standby cause partial intervals instead of a refusal.
- **Test.** `test_replacement_in_standby_counts_once` and `test_replacement_in_unlisted_standby_counts_once`.
