# N711: after a restore, a running tap blamed another process for its exit

- **Found by.** A model tester's lead, reproduced by a model developer.
- **Symptom.** The tap exited with "another process has started under this tap's name", although none had.
- **Cause.** A restore fences all streams, and every fence had that one message.
- **Fix.** If the stream is among those that a restore or a forced quorum has forgotten, the error names that cause and the remedy.
- **Cost.** The tap still exits: before its next run, the operator may have to delete files whose withdrawal was lost.
- **Test.** `faults/recovery/test_running_tap_at_restore.py`.
