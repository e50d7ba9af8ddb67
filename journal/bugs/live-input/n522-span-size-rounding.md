# N522: a report followed the maximum lag by the time of four slices

- **Found by.** The delays of `test_lag_after_owner_restart.py`, which were 100 to 112 s for a maximum lag of 80 s.
- **Symptom.** The debug log shows no stall: the slowest owner computes all the time, and the shed slices take under 1 s.
- **Cause.** Two spans are planned ahead, and are not shed. Each should take an eighth of the lag, but was rounded up to whole
  slices, and its last step ignored what the span already had. Slices of 7 s gave spans of 14 s instead of 10 s.
- **Fix.** A span ends before the slice that would take it past its size. In one run on a loaded machine, the control took 92 s
  instead of 99 s.
- **Cost.** Up to twice as many commits in a backlog. The restarted case still took 109 s, as documented: after its restart at 68 s,
  the owner repeated one span, which took 20 s instead of 10 s as its first work, and then the two planned ones.
- **Test.** `span_ends_before_the_slice_that_exceeds_its_size`.
