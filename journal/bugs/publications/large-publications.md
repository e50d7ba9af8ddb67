# LM1, LM2, LM3, CR2, CR5, CR6, CR7: a publication was one buffer of full copies

- **Found by.** The model tester of real sizes (LM), and the model review of the code (CR).
- **Design.** [publication-parts.md](../../design/publication-parts.md).
- **Tests.** `faults/sizes/test_large_publications.py`, `faults/review/test_review_large_versions.py`,
  `crates/splitpath-archive/tests/archive/packs.rs`, `crates/splitpath-report/src/parts/tests.rs`,
  `finished_dry_run_is_kept_while_its_pages_are_read`.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| LM1, CR2 | One long late record, or a long correction, killed each leader in turn | The draft kept all versions and copied them into one file, which every node read whole | Versions are built one at a time and leave in packs of 8 MiB. Old files are verified by section and copied in pieces |
| CR2 | The same with 36 hours of a backlog, also after that fix: 960 MiB with a budget of 256 | A stage reaches from checkpoint to checkpoint, up to 7 hours of a backlog. Its owners and the leader held the totals of all of them | A correction's steps end at each hour's close, owners store large totals then, and the leader sums them by hour |
| CR2 | The next report waited for the whole correction | One lock covered all publications | The published hours are staged under a lock of their own, and before the stage that pauses the live track |
| LM2, CR5 | `export` failed for good on a version above 64 MiB, and took 6 GiB for two smaller ones | One response, one row group, four versions at once | Pages of 32 MiB, row groups of 2^18 rows, and 32 MiB of versions at once |
| CR6 | Each import of counters, mark or late record stored the hour again | A version was a full copy | Equal sections are shared, and a changed table adds its difference |
| CR7 | One large publication ended all backups | One object, with one timeout | Packs. An old file above 32 MiB is uploaded in slices |
| LM3 | A dry run of 24 dense hours timed out, and was discarded | Three lookups by name for each cell, pages that ended only after 20,000 changes and summed all earlier stages again, and a timer that ignored the reader | Cells are summed by index first. A page ends after 10 s, skips earlier stages, and restarts the timer |

**Cost.** A read of a corrected table copies and hashes it once more, and decodes the changed runs. All runs are decoded if the
correction has added or removed a class. A correction reads the previous version twice. Exported files have several row groups.

## VC1: refusing a correction's packs stopped new reports

The model tester of these changes found it. A node refused a correction's pack that would leave less than 256 MiB free, to keep that space for new hours. But the last
stage of a correction pauses the live track, so those hours waited for ever on disks that had room for both. The check is removed: as in 0.5.0, a correction's files are written while they fit.
A reclassification of many dense hours can therefore still fill a disk (LM12). Test: `test_reports_continue_beside_correction_with_packs`.

## CR2: marks and counters for many dense hours delayed the next report

The model review of the code found it. Imported counters, a new tolerance, derived marks and losses built the versions of up to 73, 168 or any number of hours under the
publication lock. Each now commits what it has built once it has held the lock for 250 ms and the live track waits, and continues afterwards. So a report waits for at most one such
version at a time. The cost is that one import, or one loss, can take several publications. Test: `test_next_hour_is_published_while_many_dense_hours_get_counters`.

Still open: while the versions of a long correction are built, marks, counters and other corrections wait, and so does the first version of an hour with late records.
