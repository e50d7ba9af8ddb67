# N115: a withdrawal stated too few bytes for the floor's interval

- **Found by.** The model tester of the core.
- **Symptom.** The command stated 0 bytes, and withdrew 20,000.
- **Cause.** For that interval it read only the stored sums and the unplanned batches.
- **Fix.** It adds the spans that are not summed, and the slices of planned batches that no step has reached.
- **Cost.** One more read of the index.
- **Test.** `faults/engine/test_withdrawal_summary_at_floor.py`.
