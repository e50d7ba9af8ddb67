# N760: a zone change of over a day billed one hour twice

- **Found by.** The property test of billing periods, which had no fixed seed.
- **Symptom.** After a change from the month's last day in Pago Pago to day 1 in Kiritimati, two bills had the same hour.
- **Cause.** The later month's period began before the earlier one's.
- **Fix.** A period starts no later than the next one. All property tests now have a fixed seed; those of billing passed 200,000 cases of
  the seed 77.
- **Cost.** None.
- **Test.** `zone_change_of_over_one_day_bills_no_time_twice`.
