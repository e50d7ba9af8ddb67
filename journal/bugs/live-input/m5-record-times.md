# M5: records that ended days after their export counted there, without a mark

- **Found by.** The model tester of formats.
- **Symptom.** A complete interval had 1,000 of 2,000 bytes.
- **Cause.** Only the header was compared with the clock.
- **Fix.** On a socket, a record that ends over 5 minutes after both its export and its arrival is an estimate, and marks the time of its arrival as partial.
- **Cost.** A file has no arrival times, so its records are not checked.
- **Test.** `faults/formats/test_record_times.py`.
