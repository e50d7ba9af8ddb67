# G5: one record with a wrong date extended later marks over a month

- **Found by.** The model tester of limits.
- **Symptom.** A lost datagram marked a complete hour of 20 days earlier. So did one that was lost while a router's clock was set from the year 2000.
- **Cause.** A loss reached back by the age of the oldest recent record, and covered all export times between its two neighbours.
- **Fix.** Ages above 32 days, which no valid record lasts, are ignored if the session has younger records. On a socket, a gap across a clock step lasts as long as the time between the two arrivals, and a minute. The step is shown by over 366 days, or in NetFlow v5 and v9 by uptimes that agree with the arrivals.
- **Cost.** Collector and position 4.
- **Test.** `faults/limits/test_stray_record_time.py` and `faults/live/test_unset_exporter_clock.py`.
- **Still open.** An IPFIX gap at a smaller step marks all the time between both dates, and no fix is possible. IPFIX has no uptime, and without it the two cases of `test_uptime_decides_duration_of_gap`, which need opposite results, have the same bytes and arrival times.
