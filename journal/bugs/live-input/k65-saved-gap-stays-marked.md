# K65: a sequence gap stayed marked after its messages were saved

- **Found by.** The model tester of recorded bugs.
- **Symptom.** Exact intervals stayed partial, such as 5 after a partly withdrawn gap.
- **Cause.** A withdrawal forgot each gap that it touched, and only the last 256 gaps were listed.
- **Fix.** A withdrawal only removes its part of a mark, as for [F19](../files/f19-withdrawn-gaps.md). Beyond 256 gaps, those that mark the
  same intervals are merged. A live tap's position lists each IPFIX gap once it expects no late datagram: after 2 minutes, or at
  its stop. Files that fill it, and have both bordering messages by digest, retract its mark once.
- **Cost.** Not fixed: live gaps beyond the latest 32 or 3 days, in withdrawn time, with running totals or repeated starts, or
  within 2 minutes of a crash; gaps of files in over 256 different ranges of intervals; and files that fill gaps but have over 256
  of their own.
- **Test.** The cases `gap-partly-withdrawn` and `300-gaps` in `faults/known/test_known_marks.py`; the seeded test in `crates/splitpath-source/tests/files/marks.rs`.
- **Examined, not run.** Merging the live gaps beyond 32 that mark the same intervals, as for files, is unsound. Only the ledger knows which listed gaps a file has retracted, by the digests
  of their bounds. A merged gap has other bounds, so its parts would be retracted again, which cancels the marks of real losses. A higher limit only moves the fault.

Closed by [the deletion of the gap marks](../../design/deleted-gap-marks.md).
