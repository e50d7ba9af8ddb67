# N125: `gzip sent/flows.csv` undid a withdrawal

- **Found by.** The model tester of input.
- **Symptom.** All 300,000,000 withdrawn bytes counted again.
- **Cause.** The manifest adopted every unlisted file of `sent/` as one that 0.3.0 had moved, and the growing archive was recalled.
- **Fix.** Unlisted files are adopted only by the first search of a directory without a manifest.
- **Cost.** A file that 0.3.0 moves after a return to that release is not recalled if it grows.
- **Test.** `faults/files/test_compressed_sent_file.py`.
