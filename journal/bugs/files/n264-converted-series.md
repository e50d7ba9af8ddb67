# N264: `convert` forgot sampling rates and sequence numbers between files

- **Found by.** The model tester of clients and connectors.
- **Symptom.** The second file counted 600,000 of 60,000,000 bytes, and a missing file left no trace.
- **Cause.** Only the open flows passed from one file to the next.
- **Fix.** IPFIX files are also decoded as one series. A file that continues an export uses that state. The command fails if the
  series has a loss mark or other bytes, unless two files cover the same time and so are of different links.
- **Cost.** Each IPFIX file after the first is read twice.
- **Test.** `faults/files/test_converted_series.py`.
