# N171: the upgrade from 0.3.0 sends an archive in sent/

- **Found by.** The model tester of the file fixes, on the fix of N125.
- **Symptom.** 120,000 withdrawn bytes counted again.
- **Cause.** Without a manifest, any file that was last written in `sent/` is recalled.
- **Fix.** Such a file is listed as unverified in the manifest, and compared with the ledger in place. A copy of a sent file is left alone. Any other one with records of a withdrawn time is refused, and the rest are completed.
- **Cost.** A file whose writer had paused under 0.3.0 must be moved back by the operator if its time has had a withdrawal. Its intervals are partial until then.
- **Test.** `faults/files/test_archive_before_upgrade.py`.
