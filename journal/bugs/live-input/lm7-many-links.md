# A tap with many links fell behind (LM7, LM8)

- **Found by.** The model tester of limits, on 0.5.0.
- **Symptom.** With 100 links of one router, the tap saturated a core at 300,000 records/s (LM7). After a restart with a backlog of 20 s, it was still behind after 90 s (LM8).
- **Cause.** The link group passed every run and message to every link, and synced a snapshot for each. A link could join the group only at the end of the input.
- **Fix.** See [the design](../../design/link-groups.md).
- **Cost.** The ranges of an extra link can span all messages of one export second. In a backlog, the group waits up to 5 s at a time for a link behind it.
- **Test.** `link_groups.rs` in the live tests of `splitpath-source` compares each link with its own decoder, and requires a shared one in a backlog. `faults/sizes/lm_tap_restart.py` shows the speed.
