# N360: a changed ToS moved an nfdump delta to earlier intervals

- **Found by.** The model tester of the live fixes, on the fix of N255.
- **Symptom.** 5,167 and 4,167 bytes for 5,000.
- **Cause.** The ToS was always part of a delta's key.
- **Fix.** It no longer is once the exporter has repeated a start.
- **Cost.** N255 remains for such exporters.
- **Test.** `faults/formats/test_changed_type_of_service.py`.
