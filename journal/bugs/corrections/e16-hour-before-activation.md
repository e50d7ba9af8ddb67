# E16: the hour that ends at a tap's `--from` waited for it

- **Found by.** The model tester of the engine.
- **Symptom.** 10:00 waited for a tap that was added from 11:00.
- **Cause.** An hour needs the join window after its end.
- **Fix.** A tap that has not reached its activation lets the previous hour close.
- **Cost.** Its records of that first join window are then late ones.
- **Test.** `test_hour_before_activation_does_not_wait`.
