# K14: a single pass saved corrupt rows

**Found by.** The model tester of known issues.

**Symptom.** A corrupt row of a gzip file was saved, and the intact file was then refused as a version.

**Cause.** The checksum follows the rows.

**Fix.** A single pass decompresses a compressed file once before it sends any of it.

**Cost.** `--single-pass` and `replay` decompress twice.

**Test.** `test_damaged_gzip_file_saves_no_corrupt_row` in `faults/known`.
