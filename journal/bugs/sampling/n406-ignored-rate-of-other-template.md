# N406: `--field ignore=34` keeps a learned rate if the options template has a new id

- **Found by.** The model tester of the repairs.
- **Symptom.** All later intervals are measured with 60,000,000 bytes for 600,000. The same happens if the exporter has stopped announcing the rate.
- **Cause.** The fix of [N260](n260-ignored-announcement.md) resets the rates only when the same template comes again under the same id.
- **Fix.** The session stores the elements of its templates with sampling fields, so the option applies to them at the next message.
- **Cost.** Those elements in collector and position 4. A template that only 0.3.0 has read must still come once more.
- **Test.** `faults/live/test_ignored_rate_of_other_template.py`.
