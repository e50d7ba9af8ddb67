# R6: a drain succeeded after `undrain`

Found by the model tester of recovery.

- **Symptom.** `nodes drain` exited 0 while the nodes had the only copies.
- **Cause.** It never checked that they were still draining.
- **Fix.** It fails if one is not, and counts again if the membership changed during a count.
- **Cost.** None.
- **Test.** `test_drain_succeeds_only_for_empty_nodes`.
