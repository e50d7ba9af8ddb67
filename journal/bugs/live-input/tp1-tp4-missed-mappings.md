# TP1, CR4, TP4: a tap that had missed a mapping gave measured, wrong bytes

- **Found by.** The model tester of taps, and the model reviewer.
- **Symptom.** A tap that was cut off or stopped during `links apply` counted the old interfaces, and so did every later piped run. A new spool beside `lost+found` counted 421 times the bytes.
- **Cause.** Only a tap with an empty spool directory fetched the links before it read, and only that process marked its input.
- **Fix.** Every live tap fetches first. [Each batch states its mapping](../../design/applied-settings.md), and the coordinator marks what the stored links contradict.
- **Cost.** While the cluster is unreachable, a UDP tap with a copy listens 0.25 s later, and a piped run begins 3 s later. A batch has one more statement for each link.
- **Test.** `faults/mappings/test_missed_mapping_change.py`, `test_new_spool_without_links.py`, `faults/review/test_review_stale_mapping.py`.
