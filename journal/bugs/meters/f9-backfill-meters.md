# F9: a backfill counted twice if it began with the other meter's copy

**Found by.** The model tester of files.

**Symptom.** 190,000 bytes for 100,000.

**Cause.** Files and live input each counted the meter that they saw first.

**Fix.** A file that shares time with live input takes the live tap's choice for each pair of interfaces on which its
exporters agree. Where the choices still differ, the file is also decoded with the other one, and is refused if the live tap
has saved a record that it would drop as a copy.

Files leave their choices in the position, and the link's first live input takes them for the time that the files have reached.

**Cost.** Two more passes over such a file. Not fixed: a live tap that had run before the file was sent, and has chosen the
other meter, if it then receives the file's records; choices beyond the 1,024 that a position lists.

**Tried for the first of these.** A file beside a running tap took that tap's choices also if it shared no time with live input.
The failing case then counted once. But a file in whose hour the router metered only on egress lost its first 10 minutes, 61 of 360
records, so the change was undone. A choice does not list whether the file has the other meter at all, and a file's first copy can lack its
counterpart, so equal totals under both choices are no test either.

**Test.** `faults/files/test_backfill_meters.py` and `faults/known/test_open_live.py`.
