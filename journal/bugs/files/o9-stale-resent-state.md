# O9: a file that waited for a release of lost data restored too few running totals

**Found by.** The simulator, seed 319, on the fix of O9.

**Symptom.** An hour had 9,516,683 bytes of 16,545,383 after all files were sent again.

**Cause.** The round took the ledger with the loss, but the state of resent files still listed the lost totals as saved.

**Fix.** A changed ledger is applied to the exporter states as at the start of a round.

**Cost.** None.

**Test.** That seed of the simulator.
