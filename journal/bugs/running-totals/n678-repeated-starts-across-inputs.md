# N678: deltas with repeated starts counted in earlier intervals after a change of input

- **Found by.** The model tester of input.
- **Symptom.** 1,663,000 and 1,337,000 bytes for 1,500,000 in the two intervals at a change between IPFIX files and a socket, measured and without an estimate.
- **Cause.** The new input had no predecessor for each flow's first delta, and did not know that starts are repeated.
- **Failed attempt.** The new input took the active timeout that the other's deltas had shown, and shortened longer deltas to it. That moved the bytes of ordinary deltas ([N730](n730-equal-starts-before-change-of-input.md)), and was undone.
- **Still open.** A fix must pass each flow's predecessor between the inputs.
- **Test.** `faults/live/test_repeated_starts_across_inputs.py`.
