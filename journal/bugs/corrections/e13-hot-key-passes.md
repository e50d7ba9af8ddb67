# E13: one hot key makes an owner take many passes

- **Found by.** The model tester of the engine.
- **Symptom.** A report took over 15 s instead of 0.2 s.
- **Cause.** The partition limit halves down to 1, and grew only after a later checkpoint.
- **Fix.** An owner first halves such a step by time, down to one slice, and processes the parts in order. That keeps its live
  flows, so nothing is replayed. Only a single slice above the quota divides the partitions. An earlier fix, which doubles the
  limit after each pass with spare memory, did not suffice: each further span replayed the hot step.
- **Cost.** A holder hashes the parts separately for that owner.
- **Test.** `faults/engine/test_hot_key_budget.py`: 0.8 and 5.5 s on a busy machine, against 0.6 and 0.0 s for its control.
