# R7: `nodes remove` dropped the last intact copy of a report

Found by the model tester of recovery.

- **Symptom.** `versions verify` failed on all remaining nodes.
- **Cause.** The check read only manifests.
- **Fix.** It verifies and repairs every file, and continues where the previous request ended.
- **Cost.** A drain reads the whole archive on up to eight nodes.
- **Test.** `test_remove_keeps_last_intact_report`.
