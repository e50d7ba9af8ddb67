# G8: the audit log did not distinguish an HTTP change from its preview

**Found by.** The model tester of limits and access control.

**Symptom.** Both had the same entry, without the price or range.

**Cause.** Only the method and the path were logged.

**Fix.** The entry has the query and the body.

**Cost.** An entry can have 1 MiB.

**Test.** test_audit_log_distinguishes_change_from_preview in faults/limits/test_credential_lifecycle.py.
