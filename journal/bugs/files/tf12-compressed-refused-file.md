# TF12: compressing a refused file lifted its marks

- **Found by.** The model tester of taps and files.
- **Symptom.** Intervals were measured with half of their bytes while the file was still in `refused/`.
- **Cause.** A refused file was known by its inode and its name, and `gzip` changes both.
- **Fix.** A file also stands for its name with any other extension of a compressor, or none.
- **Cost.** If `x.csv` and `x.csv.gz` are both refused, the marks of each last until both are gone. Packing a file into an archive of another name still counts as deleting it.
- **Test.** `test_compressed_refused_file_keeps_its_marks` and the test of decompression in `faults/files/test_watched_rejection_marks.py`.
