# CR1: a crashing tap expired the whole log

- **Found by.** A model's review of the code.
- **How it showed.** 35 stored days left retention at the 342nd restart of a tap with 24 links.
- **Cause.** Above 8,192 sealed streams, the floor advanced until some expired.
- **Fix.** With a store, the [restarting taps wait](../../design/stored-history.md#sealed-streams) instead.
- **Cost.** Such a tap saves later, and the control state can have 2.2 times as many streams.
- **Test.** `test_crashing_tap_expires_no_log`, `excess_streams_advance_the_floor_only_without_a_store`, `delays_bound_the_streams_of_a_tap_that_crashes_for_45_days`.
