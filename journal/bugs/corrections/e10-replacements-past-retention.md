# E10: two links that were replaced in turn stayed unjoined

- **Found by.** The model tester of the engine.
- **Symptom.** Past retention, "withdraw a, send a, withdraw b, send b" gave one-sided flows.
- **Cause.** The correction for the second withdrawal took the queued records of the first link at once.
- **Fix.** It only applies its mask. Queued records keep waiting for `correction_interval_ms`.
- **Cost.** One more version in that case. It applies from cluster version 4 on.
- **Test.** `faults/engine/test_expired_replacement.py`.
