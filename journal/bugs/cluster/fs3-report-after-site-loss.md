# FS3, J35: the report followed the loss of a site by 36 to 99 s

- **Found by.** The measurements on separate machines at 6M flows/s.
- **Symptom.** The manual promised about as long as for a killed node. No result was wrong.
- **Cause, fix and cost.** A chain of waits, which [site-loss](../../design/site-loss.md) lists. The manual now says that a site takes longer.
- **Still open.** With a correction at the close, the report took 22 and 44 s. Without one it took 17 s, so 10 s is missed, and so is J35's limit of 500 ms for the worst save. Taps that delay their watermarks were not touched.
- **Tests.** The delay itself needs [separate machines](../../measurements/site-loss.md). These unit tests cover the decisions:

| wait | test |
|---|---|
| A returning site | `node_that_returns_at_the_close_gets_its_partitions_with_the_report` |
| Replays that are not shared | `partitions_of_a_failed_owner_are_replayed_until_their_new_owners_commit_them`, `owner_that_learns_of_a_takeover_before_the_holder_delays_nobody`, `takeover_reserves_chunks_for_partitions_whose_failed_owner_was_absent` |
| Live fetches beside a replay | `new_chunks_do_not_wait_for_owners_that_replay` |
| A correction that chases the live track | `live_track_waits_for_a_recent_correction_that_a_report_waits_for` |
| A stage on one owner | `owners_that_have_the_differing_flows_finish_a_correction_that_a_report_waits_for` |
| One command for each failed node | `nodes_that_refuse_together_are_marked_by_one_command` |
| No prefetch after an election | `slice_that_was_saved_before_the_election_is_due_with_its_whole_size` |
| The send buffer | `no_send_buffer_is_limited_once_saves_or_transfers_go_to_another_site` |
| Work that resumes too soon | `closing_timeout_grows_with_the_replay`, `upload_that_waits_for_a_report_never_blocks_its_owner` |

The early second fetch and the concurrent decompression have no test of their own. The simulator's takeovers run them.
