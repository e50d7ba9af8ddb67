# N490: a file that 0.2.0 had refused had no mark after the upgrade

- **Found by.** The model tester of operations.
- **Symptom.** Its hour was complete, while the alarm said that its intervals were partial.
- **Cause.** A file was marked only at its refusal, and 0.2.0 made no marks.
- **Fix.** Until this release has refused a file in the directory, each run marks the files in `refused/` that have no mark.
- **Cost.** A file that an earlier release refused on one link marks all links of the process, until it is deleted or sent.
- **Test.** `faults/operations/test_upgraded_refusal.py`.
