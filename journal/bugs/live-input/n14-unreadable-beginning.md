# N14: a damaged watched file left its own intervals complete

**Found by.** The model tester of input, on the fix of F2.

**Symptom.** Intervals were measured with 10,000 of 20,000 bytes after a truncated file that followed a later one, after
zeros in the first rows, and after a file of length 0.

**Cause.** Marks reached only forward from the neighbouring records. Invalid input before the first valid record, and an
empty file, were no refusal.

**Fix.** An unreadable beginning refuses the file, and also marks the day before the neighbouring records. A file of length 0
is refused if its name implies a header.

**Cost.** Such a file blocks bills of up to two days until it is repaired or deleted. A wholly unreadable file that is over a
day late, and an emptied JSON Lines or IPFIX file, show nothing by which to mark them.

**Test.** `faults/files/test_watched_mark_times.py`.
