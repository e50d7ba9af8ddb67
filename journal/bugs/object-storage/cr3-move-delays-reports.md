# CR3: a move of old time stopped all reports

- **Found by.** A model's review of the code.
- **How it showed.** In an outage, no hour was published after a swap that reached the open hour.
- **Cause.** That hour waited for the whole correction.
- **Fix.** Its [part is committed first](../../design/stored-history.md#reports-behind-a-withdrawal).
- **Cost.** The command's hours appear in two publications, and it cannot be cancelled after the first.
- **Test.** `test_move_of_evicted_time_delays_no_report_during_outage`, `report_waits_only_for_its_own_part_of_a_withdrawal_of_evicted_time`.
