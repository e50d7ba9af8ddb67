# N530: a sampling rate outlasted the withdrawal of its options template

- **Found by.** The model tester of input.
- **Symptom.** Unsampled bytes were multiplied by 100 for hours, in measured intervals.
- **Cause.** Only another announcement replaced a rate.
- **Fix.** The withdrawal of the last template with sampling fields makes its rates [expire](n448-ended-sampling-rate.md), unless it directly follows the announcement, or a new definition follows it.
- **Cost.** Marked, not exact: an exporter that still samples may withdraw a template too. `--sampling-interval` ends the marks.
- **Test.** `faults/live/test_ended_sampling.py`.
