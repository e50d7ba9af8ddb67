# N251: a truncated piped run did not mark its missing rows

- **Found by.** The model tester of input.
- **Symptom.** An interval was measured with 360,000 of 600,000 bytes.
- **Cause.** The rejected row marked only the times of its batch, and the end of the input counted as a regular one.
- **Fix.** The position keeps the last record before such an end. The first later record marks the time between them, unless a run has repeated that last record first.
- **Cost.** Spool and position 4. Of a gap of over an hour, only the edges are marked. If no piped run follows, only the rejected row's mark remains.
- **Test.** `faults/live/test_truncated_pipe.py`.
