# N250: a sequence gap between IPFIX files and live input was no loss

- **Found by.** The model tester of input.
- **Symptom.** An interval was measured with 220,000 of 600,000 bytes.
- **Cause.** The ledger has the files' sequence numbers and the position the live ones. Nothing compared them.
- **Fix.** The position also has the last message of the files and of ended live input, for each domain. The input that comes second marks the gap. A later file lifts the mark, as in [K65](k65-saved-gap-stays-marked.md).
- **Cost.** Cluster version 4, and shared position 3. Still unmarked: gaps of over a day, domain ids that several routers share,
  files that were sent beside a running tap, and files after a tap that was killed or has `--standby`.
- **Test.** `faults/live/test_input_change_gaps.py`.
- **Still open.** An attempt took the last saved message of a killed tap for its end. That marked the gap, but left exact intervals partial if the spool later sent those messages, and was not kept. The other cases were not tried.
