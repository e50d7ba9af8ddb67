# K41: chunk reservations stalled all owners

- **Found by.** Simulator seeds 7002184 on de49bce6 and 8001991 on 15f4ba95, and earlier runs that the model tester of the recorded bugs listed.
- **Symptom.** After faults had scattered a stream over several holders, all owners paused for 5, 10 or 15 s at every second step of a backlog. No result was wrong.
  The seeds' caches held one chunk. A run with real processes and a cache of five chunks did not show it.
- **Cause.** A holder keeps a chunk until all partitions have it, and gives up after 5 s. A log line for that timeout showed, in seed 70, an owner that had got
  the chunk from another holder and never asked for it. It then shared the next chunk, so the holder expected it again, and the pause repeated.
  By reading, there was also a true deadlock with zones: an owner waits for space at one holder, and so does not send the later request that another holder waits for.
- **Wrong guess.** That owners request two streams in different orders. They request all streams at once.
- **Fix.** A request that has waited for 200 ms counts as its owner's request for all idle chunks. An earlier step or read preempts an idle later one.
  Nothing is reserved for partitions that have committed their span, or whose owner replays.
- **Result.** Seeds 0 to 279 had 206 timeouts before and 81 after, and their fetches of over a second took 3,246 and 2,142 s in all. The histories differ, since
  the code does. An owner that is cut off or has no further request for that holder still costs 5 s once.
  The two seeds above were not run again, because a seed means something else on another commit.
- **Cost.** A chunk that was released too early is read again.
- **Tests.** In `holder/cache.rs`: `owner_that_got_a_chunk_from_another_holder_releases_it_with_its_next_request`,
  `earlier_step_or_read_preempts_a_chunk_that_waits_for_its_owner` and `new_chunks_do_not_wait_for_owners_that_replay`.
