# N448: a sampling rate applied after the router had stopped using it

- **Found by.** The model tester of input.
- **Symptom.** Intervals were measured with ten times their bytes before the regular announcement of a new rate, and with a tenth for hours after an interface had lost its own rate.
- **Cause.** The rates had no times.
- **Fix.** A change that comes at the usual period marks the time since the previous announcement. A repeated rate expires once it is 35 minutes overdue while the templates continue. A wider scope's rate then applies, or else the old one, in partial intervals and with an alarm. See also [N630](n630-rate-expires-early.md).
- **Cost.** The times of each scope in collector and position 4. An exporter that stops repeating a rate which it still uses sends the same messages, and is marked too.
- **Test.** `faults/live/test_presumed_sampling_rates.py` and `faults/live/test_ended_sampling.py`.
- **No fix is possible** for a change at the second announcement that a tap receives: with no known period, it equals that of an exporter which announces only changes.
