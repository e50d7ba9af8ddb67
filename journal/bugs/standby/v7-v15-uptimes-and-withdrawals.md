# V7, V15: two conventions of UDP exporters made data undecodable

- **V7.** The templates of a Huawei CE8851 have an uptime 130 s ahead of its data. After one lost datagram, the tap took the two for routers behind a relay,
  and ranked sessions by boot time, so the data never met its templates again. A consecutive number now ranks first, and a session remembers up to three
  further boot times that consecutive messages have had.
- **V15.** A template withdrawal over UDP removed the template. RFC 7011, section 8.4, says to ignore it. It now only casts doubt on an announced rate.
- **Tests.** `faults/test_exporter_conventions.py`.
