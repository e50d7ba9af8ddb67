# N65: another template's timeout spread a delta

- **Found by.** The model tester of the review of live taps.
- **Symptom.** A one-minute delta was spread over half an hour, as exact.
- **Cause.** In the fix of [L14](../meters/l14-meter-scopes.md), the longest timeout applied to all templates.
- **Fix.** A template's own timeout applies, and otherwise differing ones are unknown.
- **Cost.** None.
- **Test.** `faults/live/test_template_timeout_scope.py`.
