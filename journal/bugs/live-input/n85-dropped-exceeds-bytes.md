# N85: forwarded bytes left their link

- **Found by.** The model tester of the second review of live taps.
- **Symptom.** If element 132 exceeded element 1, the hour was complete with 1,200 of 13,200 bytes.
- **Cause.** The fix of [M11](m11-dropped-bytes.md) treated more dropped bytes than counted ones like equality.
- **Fix.** Only an equal element 132 drops a record.
- **Cost.** None.
- **Test.** `faults/formats/test_partial_path_elements.py::test_forwarded_bytes_count_beside_dropped_bytes`.
