# N442: records at a presumed rate stayed measured when another was announced

- **Found by.** The model tester of input.
- **Symptom.** Intervals were measured with a thousandth of their bytes after the wait for options, or with 40 times a domain's bytes at its sibling's rate.
- **Cause.** Only records that were counted as exact were remembered.
- **Fix.** The times and rates of estimated and borrowed rates are stored too, and marked if the domain's announcement differs.
- **Cost.** Up to 32 periods per session, in collector and position 4.
- **Test.** `faults/live/test_presumed_sampling_rates.py`.
