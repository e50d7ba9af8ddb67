# N486: `force-quorum` during the upgrade from 0.2.0 reused version numbers

- **Found by.** The model tester of operations.
- **Symptom.** Two reports of one hour had version 2.
- **Cause.** The state of cluster version 2 has no field for skipped numbers.
- **Fix.** If all answering nodes run this release, a minority first raises the cluster version to 3.
- **Cost.** A node or tap of 0.2.0 must then be upgraded before it returns.
- **Test.** `test_override_during_upgrade_reuses_no_version`.
- **What remains.** Beside a running node of 0.2.0, no numbers are skipped (read, not run).
