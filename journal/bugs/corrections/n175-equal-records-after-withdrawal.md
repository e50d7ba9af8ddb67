# N175: after a withdrawal, the second of two equal records is dropped again

- **Found by.** The model tester of the file fixes, on the fix of K10.
- **Symptom.** 120,000 bytes for 121,000, complete.
- **Cause.** A resent file repeats received messages, so its sequence numbers prove nothing.
- **Fix.** Each ledger entry has ids of the sequence numbers at which its file begins and ends, so a chain of adjacent files proves in any order that their messages differ. An entry whose time is withdrawn is no longer taken for the origin of a saved record.
- **Cost.** Up to 30 bytes for each IPFIX file in the ledger.
- **Test.** `faults/files/test_equal_records_at_rotation.py`.
