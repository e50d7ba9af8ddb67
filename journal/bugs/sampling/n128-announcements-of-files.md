# N128: a late or resent IPFIX file got the sampling rate, template or meter of another time

- **Found by.** The model tester of input.
- **Symptom.** Intervals were measured with 2,040 to 30,000,000 bytes for 3,000,000.
- **Cause.** The exporter state of files had only the latest values, and none of the live tap's.
- **Fix.** It lists rates and templates by sequence number, and a file gets those announced before it. A late announcement marks the files that were counted with another value. Each pair of interfaces remembers when its meter was replaced. A file without a rate is refused if its domain and template are sampled at the live tap. The rates that a domain takes from another one are listed in the same way. A late file whose numbers begin at 0 takes the rates that were last announced before its export time, as an estimate. A rate that another domain announces after a domain's last message is listed under that domain's next number.
- **Cost.** Up to 32,768 rates and template fields in the exporter state. An unsampled second router with the same domain and template needs `--sampling-interval 1`. Not fixed: files sent before `finish-upgrade`, and times before the last 16 gaps or changes.
- **Test.** `faults/files/test_sampled_file_order.py`, `faults/files/test_reconfigured_exporter.py`; `test_late_file_gets_rate_that_other_domain_announced_last` in `faults/known/test_open_file_limits.py`.
