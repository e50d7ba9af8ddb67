# K40: a new leader started a needless correction

- **Found by.** An earlier run with a failover. The model tester of the recorded bugs could not reproduce it.
- **Symptom.** Under 10 late records per second, a pause of three of five voters for 7 s caused a version at once, instead of after
  33 minutes. Killing only the leader did not.
- **Cause.** Nothing is queued without a running leader that has a majority, so the late records seemed to have stopped.
- **Fix.** A leader concludes that only after it has run with a majority, without interruption, for the length of that pause: 5 s, or
  10 s past retention. A first fix counted from the election, so a paused leader still started the correction in 1 run of 16.
- **Cost.** Late records of a live tap that have stopped wait that much longer after a failover. A new leader still measures the pace
  of prefetching anew, which breaks no promise.
- **Test.** `faults/engine/test_late_records_at_failover.py`, and `time_without_majority_is_no_pause_of_late_records`.
