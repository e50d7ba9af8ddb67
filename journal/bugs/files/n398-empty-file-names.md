# N398: an empty watched nfdump file leaves no mark unless its name ends in `.json`

- **Found by.** The model tester of the repairs.
- **Symptom.** One file of the series `nfcapd.0000`, `nfcapd.0002` and so on has a length of 0. Its interval is measured with 18,000 of 30,000 bytes, and the hour is complete.
- **Cause.** The fix of [N333](n333-empty-marker-file.md) requires the extension `json`, although formats are detected by content. It does not compare the name with those of the previous files.
- **Fix.** The exporter state lists a hash of each earlier file name without its digits. An empty file with such a name is refused and marked.
- **Cost.** 8 bytes for each of up to 512 series. A series whose names also differ in letters needs the extension `.json`: its empty file cannot be told from a marker file. A writer that delivers a file of length 0 for an idle link gives the same input as a failed one, so that file is refused too, and its deletion lifts the mark.
- **Test.** `faults/files/test_empty_file_names.py`.
- **In 0.5.0.** Every empty file after rows of nfdump is now refused, except for documented marker names.
