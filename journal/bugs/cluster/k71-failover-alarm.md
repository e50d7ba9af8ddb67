# K71: two ordinary failovers raised the fencing alarm

- **Found by.** The model tester of recorded bugs.
- **Symptom.** The alarm advised `--standby` to two taps that had it.
- **Cause.** Every running process that found its stream fenced reported that.
- **Fix.** A process with `--standby` does not report it, because it waits and displaces no tap.
- **Cost.** None.
- **Test.** `test_failovers_raise_no_fencing_alarm` in `faults/known/test_known_takeover.py`.
