# N101: running totals counted twice on nearly empty disks

**Found by.** The model tester of the file fixes, on the fix of K33.

**Symptom.** 450,000,000 bytes for 300,000,000, marked as partial.

**Cause.** The limit of the stored totals was a small share of the disk budget.

**Fix.** The limit follows the space that other taps really use ([K33](k33-stored-totals.md)).

**Cost.** None.

**Test.** `faults/files/test_totals_on_empty_disk.py`.
