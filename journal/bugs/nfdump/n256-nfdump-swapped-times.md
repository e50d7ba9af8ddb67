# N256: nfdump's copy of IPFIX with uptimes counted twice beside the live input

- **Found by.** The model tester of input.
- **Symptom.** 5,579,512 bytes for 2,814,338.
- **Cause.** nfdump 1.7.1 swaps those times. The start then becomes the end, and the record resembled no saved one.
- **Fix.** A record without a duration resembles one with its key, bytes and start, so such a file is refused as a version.
- **Cost.** Alone, such rows still count at their start, up to 60 s early.
- **Test.** `faults/formats/test_nfdump_times.py`, `faults/files/test_interim_file_variants.py`.
