# CR1: a crashing tap expired the whole log

- **Found by.** A model's review of the code.
- **How it showed.** 35 stored days left retention at the 342nd restart of a tap with 24 links.
- **Cause.** Above 8,192 sealed streams, the floor advanced until some expired.
- **Fix.** With a store, the [restarting taps wait](../../design/stored-history.md#sealed-streams) instead.
- **Cost.** Such a tap saves later, and the control state can have 2.2 times as many streams.
- **Test.** `test_crashing_tap_expires_no_log`, `excess_streams_advance_the_floor_only_without_a_store`, `delays_bound_the_streams_of_a_tap_that_crashes_for_45_days`.

**Still open: slow starts.** A tap with 240 links was killed 30 times, on the optimised build and a machine with a load of 100 to 240. Its start took 8 to 17 s beside 1,500 to 2,400 sealed
streams, and 22 s beside 7,000, when `status` took 0.2 s. While 16 other clusters shared its 8 cores, starts beside 6,000 took over 120 s, `status` up to 29 s, and the leader lost its majority.
The nodes' profile then had no single cause. Copying and freeing states, for each command and for each link's view, was about a quarter. The rest was many loops that visit every stream after each change,
none above 2%: the saved input, repair, uploads, the proofs and the planner. A start is several commands for each link, so it costs links times streams. `Arc<Stream>` would save only the first part. The fix is one
command for all links of a process, or fewer streams. Neither is built.
