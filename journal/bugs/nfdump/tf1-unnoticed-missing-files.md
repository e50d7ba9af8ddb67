# TF1 to TF6: a missing file of nfdump left no mark

- **Found by.** The model tester of taps and files.
- **Symptom.** Two intervals were complete with 90% and 10% of their bytes: after a withdrawal (TF1), in a backfill between other input (TF2), beside one misdated row (TF3) or one of an idle flow (TF6), after an idle file of the same name (TF4), and before 16 later gaps (TF5).
- **Cause.** Input explained time that it did not have. Withdrawn files stayed listed, unlisted files were one range, a file had the extremes of its rows, and an idle file had every date. The marks shared the limit of a live position, although no position holds them.
- **Fix.** [Any input explains only its own time](../../design/missing-row-files.md#which-time-an-input-explains), until it is withdrawn. The mark reaches the rotation that `received` shows. This also covers a whole router that is not sent again, and CSV in the middle of a long gap.
- **Cost.** One lookup in a map of at most 256 buckets per row, which is within the noise: `convert` of 1.5 million rows took 8.1, 8.4 and 8.2 s of user time, against 8.4, 8.3 and 9.2 s before (dev profile, alternately, on a busy machine). The exporter state has version 6, so TF1 is fixed only for withdrawals after `finish-upgrade`.
- **Test.** `faults/files/test_unnoticed_nfdump_files.py`, and the tests in `coverage/file_rows.rs`.

## VF1: a retirement hid the withdrawn files of a router that had returned

The model tester of these repairs found it. Only a counted file ended a retirement, so five intervals were measured without that router. A withdrawn file after a pause
now ends it too. Test: `test_withdrawn_files_of_returned_router.py`.
