# N391: files numbered from 0 were partial beside another exporter's continuous files

- **Found by.** The model tester of the repairs, on the fix of N322.
- **Symptom.** 8 exact intervals were partial.
- **Cause.** Each was taken for the other exporter's restart.
- **Fix.** That fix was undone.
- **Cost.** N322 is open.
- **Test.** `faults/files/test_restart_mark_scope.py`.
