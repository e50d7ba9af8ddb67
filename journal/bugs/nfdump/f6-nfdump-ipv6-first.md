# F6: nfdump JSON that began with an IPv6 record was not recognised

**Found by.** The model tester of files.

**Symptom.** `line 2, column start: expected an RFC 3339 time`.

**Cause.** The dialect was detected by the IPv4 source address only.

**Fix.** It is detected by either source address.

**Cost.** None.

**Test.** `faults/files/test_nfdump_ipv6.py`.
