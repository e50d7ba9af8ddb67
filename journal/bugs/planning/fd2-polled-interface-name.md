# FD2: a polled name that contradicted the mapping was ignored

- **Found by.** The model tester of field reports.
- **Symptom.** Index 11 became another interface on a router that exports no interface table. 96 Mbit/s were billed for 32, and that time counted as checked.
- **Cause.** The poller used the name only to prove an outage.
- **Fix.** Once a poll has returned an index's confirmed or stored name, a poll without it drops the sample, raises the alarm of unread counters, and marks the time since the last good poll.
- **Cost.** Only a withdrawal lifts these marks, also after a mere renaming. A name that no poll of the process has returned is not checked, since it can be the export's alone. So a restart of the tap ends the marks.
- **Test.** `faults/field/test_field_polled_counters.py::test_changed_polled_name_is_marked`.
