# O12: input that an earlier release saved counted twice

**Found by.** The model tester of operations.

**Symptom.** Four cases, for example 180,000 bytes for 120,000, without a mark.

**Cause.** The import of 0.1.0 took an empty exporter state as no history, gave watched files no unidentified time, and ended
live input at the watermark. 0.2.0 did not record live input after a withdrawal. An unidentified entry with a record count of
0 also passed for one with all its digests.

**Fix.** Each of these times is now unknown, so such files are refused, or their totals are estimates.

**Cost.** Past retention, more files for times before the upgrade are refused until those are withdrawn. For a cluster that 0.3.0
has already upgraded, see [N483](n483-successive-upgrades.md).

**Test.** `faults/operations/test_upgraded_ledger.py`.
