# N12: each run of a piped tap forgot its flows

- **Found by.** The model tester of input.
- **Symptom.** With `nfdump -o json | splitpath tap --stdin`, 90,000 bytes for 60,000, complete.
- **Cause.** Text is decoded before the spool, by a new collector in each run. A handover ignored piped IPFIX.
- **Fix.** A run stores that collector in the spool directory, with the one that it began with, for input that is piped again. The position has the time up to which totals were counted; a run that lacks them marks the records that span it. See also [N83](../live-input/n83-piped-withdrawn-rows.md).
- **Cost.** Spool and position 4. After a crash such totals are marked, not exact. Input with the first record of a run before the previous one is refused, unless that run began without state.
- **Test.** `faults/live/test_piped_runs.py`.
