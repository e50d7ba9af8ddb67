# O1, E3: a scheduled `taps restore` ended the wait for the tap at once

- **Found by.** The model tester of the operator's tools, and that of the engine.
- **Symptom.** Hours before the retirement were published without the tap, and a restore marked none of its losses.
- **Cause.** `get_awaited_from_ms` read only the last activation.
- **Fix.** It follows the same inactive periods as the statements do.
- **Cost.** A tap that stops before its scheduled retirement delays the reports, as any active tap does. A unit test that expected
  the old result now expects the wait.
- **Test.** `faults/operations/test_planned_tap_pause.py` and `test_hour_before_maintenance_waits_for_tap`.
