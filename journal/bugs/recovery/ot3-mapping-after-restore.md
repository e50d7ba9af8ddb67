# OT3: after a restore, a tap returned to the backup's mapping

- **Found by.** The model tester of the operator's tools.
- **Symptom.** `links apply` had followed the backup. All time after the restore was measured without the added interface, whose records were discarded.
- **Cause.** The tap replaced its copy with whatever the cluster had.
- **Fix.** No command changes a mapping of the past. If the cluster lacks a change that the copy had in effect, and has no later one, the tap keeps the copy's and raises an alarm. The proof marks that input, since it differs from the stored mapping.
- **Cost.** The time until `links apply` is repeated stays partial. A link whose first mapping is lost, and a tap with a new spool, still follow the cluster.
- **Test.** `faults/mappings/test_mapping_after_restore.py`.
