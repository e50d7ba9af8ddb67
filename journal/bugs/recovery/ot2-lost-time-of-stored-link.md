# OT2: after a restore, a stored link's lost time was complete

- **Found by.** A model tester who followed the manual's procedures.
- **How it showed.** A link that `links apply` had added was pending or unknown in the backup. It began again when its tap fed it, so its lost hour was inactive, and the statement complete.
- **Cause.** The start of a pending link is the only one that no operator states, and it ignored restores.
- **Fix.** A pending link that is fed within 7 days of a restore or a forced quorum with a loss begins with the lost time, which the existing rule then marks. `links apply` and the tap say so.
- **Cost.** Nothing in the backup tells such a link from a new one. A new link of that week is incomplete from the lost time on, until the operator runs the two printed commands. `taps add --from` before `links apply` avoids that.
- **Rejected.** `restored_periods` and reported losses have no effect on inactive time, and giving them one would change earlier results. Without a limit in time, every later link would be marked.
- **Test.** `test_lost_time_of_stored_link_is_incomplete`, `test_new_link_after_restore_is_complete`.
