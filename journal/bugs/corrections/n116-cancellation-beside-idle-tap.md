# N116: a cancellation timed out beside an idle tap

- **Found by.** The model tester of the core.
- **Symptom.** `corrections cancel` failed after 60 s beside a healthy watching tap.
- **Cause.** It waited for two further batches, and a tap whose watermark stands still sends none.
- **Fix.** The tap acknowledges the cancellation in its diagnostics: see [N70](n70-cancellation-with-unsaved-input.md).
- **Cost.** None.
- **Test.** `faults/engine/test_cancel_beside_idle_tap.py`.
