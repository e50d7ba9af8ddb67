# M7: a running total counted again if its start moved by 1 ms

- **Found by.** The model tester of formats.
- **Symptom.** 320,000 bytes for 59,000.
- **Cause.** The exact start is part of a total's key.
- **Fix.** A long total without a predecessor also tries the starts within 2 ms, and takes one whose end and bytes are in the same order. Without a flow id or other further key, that needs a proof:
  the tap has observed the flow for 1.5 active timeouts and 10 s, so it must have a predecessor. The timeout is announced, or learned from the totals. After 8 proofs an exporter needs no more.
  A flow's last record also continues a total that the active timeout has cut (element 136), if it is longer than the announced timeout: a second flow of that age would have been cut too.
- **Cost.** Up to five more look-ups for each long total.
- **Test.** `test_running_total_continues_if_start_drifts` in `faults/formats/test_record_times.py`, `faults/live/test_total_continuity.py`, and `test_short_running_total_counts_once_if_start_drifts` in `faults/known/test_open_live.py`.
- **No fix is possible** for the rest: before those 8 proofs, a shorter total with a moved start counts again if its exporter states no end reason, or [no active timeout](n594-totals-without-timeout.md). Its two records equal those of two flows with adjacent starts ([N81](n81-adjacent-starts.md)), which must both count in full.
- **Not tried.** Until those proofs, a last record that overtakes the cut one also counts again (read, not run).
