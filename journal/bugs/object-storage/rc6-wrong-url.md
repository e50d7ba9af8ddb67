# RC6: a leader with a wrong `url` uploaded there

- **Found by.** The model tester of recovery.
- **How it showed.** Its alarm ended, and the real store lacked evicted data.
- **Cause.** The leader wrote a missing marker again, which was the only check of the location.
- **Fix.** It does so only beside the cluster's backups, or if no member finds the marker and nothing is evicted.
- **Cost.** An emptied store gets no backup until all members run, and any evicted data is put back or released.
- **Test.** `test_leader_with_wrong_url.py`.
