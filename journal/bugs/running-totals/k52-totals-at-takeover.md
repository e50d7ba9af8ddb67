# K52: a takeover lost or repeated increases of running totals

- **Found by.** The model tester of recorded bugs.
- **Symptom.** 590,000 bytes for 600,000 after a rolling restart, and 61,000 for 60,000 if the copies differed in order. Both were marked.
- **Cause.** The standby rebuilt the totals from its own copy, which lacked its downtime. It also decoded a new total before a later one that was saved.
- **Fix.** A tap with `--standby` that stops adds its totals to the [decoder checkpoint](../live-input/k15-application-names.md). A takeover at exactly that position uses them. New messages before the last saved one are decoded after it.
- **Cost.** A stop takes up to 3 s longer, and the blobs may take as much of a disk budget as the ledger. Not fixed: if the active tap is killed within one active timeout after the standby's gap, the totals of that gap are only on the failed host. That loss stays marked.
- **Test.** `test_running_totals_continue_after_takeover` and `test_reordered_running_totals_count_once_after_takeover` in `faults/known/test_known_takeover.py`; `faults/live/test_decoder_checkpoint.py`.
- **Examined, not run.** Keeping the standby's older totals would count again the increases in the datagram that it lacks, and it cannot tell which flows those are. The exact bases are only
  in the failed host's memory and spool. Storing them with every batch, or fetching a standby's gaps from the active tap, needs a new protocol.
