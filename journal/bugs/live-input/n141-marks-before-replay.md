# N141: the upgrade from 0.1.0 made partial intervals before the floor complete

- **Found by.** The model tester of the fixes of commands.
- **Symptom.** An interval that lacked a rejected record lost its mark.
- **Cause.** The replay of [O11](../upgrades/o11-join-of-0-1.md) reads no marks before the floor, and replaced that hour.
- **Fix.** The first republished hour keeps its published marks. If a replayed batch of 0.1.0 has a loss in the floor's hour, the
  sums also mark that hour's intervals before the floor, which covers an unpublished hour.
- **Cost.** None.
- **Test.** `test_replay_keeps_partial_marks` and `test_replay_marks_unpublished_intervals_before_floor`.
