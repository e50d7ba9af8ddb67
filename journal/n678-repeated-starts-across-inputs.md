# N678: deltas with repeated starts counted in earlier intervals after a change of input

- **Found by.** The model tester of input.
- **Symptom.** 1,663,000 and 1,337,000 bytes for 1,500,000 in the two intervals at a change between IPFIX files and a socket, measured and without an estimate.
- **Cause.** The new input had no predecessor for each flow's first delta, and did not know that starts are repeated.
- **Fix.** A message that [continues the other input](n269-faults-across-inputs.md) takes the active timeout that its deltas have shown. A longer delta from before the change is shortened to it, but not past the change, and is an estimate.
- **Cost.** One number for each sequence in the shared position, and one for each session in collector and position 4.
- **Test.** `faults/live/test_repeated_starts_across_inputs.py`.
