# M11: dropped bytes were billed as outbound

- **Found by.** The model tester of formats.
- **Symptom.** 120,000 bytes out for 12,000, as exact.
- **Cause.** Elements 132 and 233 = 3 had no meaning.
- **Fix.** They are read. See also [N85](n85-dropped-exceeds-bytes.md).
- **Cost.** A partly dropped record is an estimate. State for 0.3.0 has the new elements as ignored until their template comes again.
- **Test.** `faults/formats/test_dropped_bytes.py`.
