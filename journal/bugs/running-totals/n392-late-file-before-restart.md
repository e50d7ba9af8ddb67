# N392: a late file from before an exporter's restart stayed partial

- **Found by.** The model tester of the repairs, on the fix of N322.
- **Symptom.** Its exact intervals were partial.
- **Cause.** The restart's mark was final.
- **Fix.** That fix was undone.
- **Cost.** N322 is open.
- **Test.** `faults/files/test_restart_mark_scope.py`.
