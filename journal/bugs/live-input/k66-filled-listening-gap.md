# K66: a listening gap stayed after a takeover had filled it

- **Found by.** The model tester of recorded bugs.
- **Symptom.** Exact bytes in a partial interval.
- **Cause.** Only the sequence gap of a downtime was retractable, not the listening gap that was reported before it.
- **Fix.** A session keeps its listening gaps. They are retracted if its next message continues the sequence, or together with the sequence gap.
- **Cost.** Position 4. A gap that a file command reports, or the fifth between two messages, stays.
- **Test.** `test_listening_gap_is_lifted_when_takeover_fills_it` in `faults/known/test_known_takeover.py`; `listening_gap_is_retracted_only_if_the_sequence_continues`.
