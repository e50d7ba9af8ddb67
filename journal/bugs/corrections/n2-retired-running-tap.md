# N2: `taps retire` stopped a running tap

- **Found by.** The model tester of the engine.
- **Symptom.** The tap exited as if another process had taken its name.
- **Cause.** The command always sealed the tap's stream.
- **Fix.** It takes the watermark of a running tap from its next request, and seals only a silent one.
- **Cost.** The command waits up to 3 s for a tap that has been killed.
- **Test.** `faults/engine/test_retired_running_tap.py`.
