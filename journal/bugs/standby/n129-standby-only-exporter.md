# N129: an exporter that reached only the standby was discarded without a mark

- **Found by.** The model tester of input.
- **Symptom.** 600,000 of 1,200,000 bytes in measured intervals, if another exporter had the same domain id.
- **Cause.** One saved session could account for any number of the standby's sessions.
- **Fix.** If more sessions of a domain alternate on the standby than the active tap has, those with the most distant sequence numbers are marked. Counting sessions also works where each destination has its own numbers.
- **Cost.** The first 10 s of such an exporter are not judged.
- **Test.** `faults/live/test_standby_only_exporter.py`.
