# M4: data was decoded with another definition of its template id

- **Found by.** The model tester of formats.
- **Symptom.** 268,435,461 bytes for 1,500 in a complete interval.
- **Cause.** Waiting sets had only the id, and nothing related a changed definition to lost or reordered messages.
- **Fix.** A waiting set keeps its definition. A change marks the data that was decoded since a gap, and data that is older than the change.
- **Cost.** Collector 4. Data near a lost template is marked, not corrected.
- **Test.** `faults/formats/test_template_redefinition.py`.
