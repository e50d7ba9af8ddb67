# N699: after a withdrawal, interim rows of formerly missing files counted in the wrong intervals

- **Found by.** The model tester of operations.
- **Symptom.** Measured intervals had 7% too many or 15% too few bytes.
- **Cause.** As in [N696](../files/n696-missing-files-among-resent.md), those files skipped the state of resent files, so the next one lacked the previous ends of its flows.
- **Fix.** A late file of rows with withdrawn time uses that state if it covers the end of the last resent file. A file over which a saved record has been spread keeps the current state, which marks that.
- **Cost.** None.
- **Test.** `faults/files/test_resent_interim_rows_after_gap.py`.
