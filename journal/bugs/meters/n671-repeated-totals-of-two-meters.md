# N671: repeated running totals of two meters made their time partial

- **Found by.** The model tester of input.
- **Symptom.** After an extended, merged or overlapping IPFIX file, all repeated intervals were partial, although exact.
- **Cause.** Overtaken totals were listed before the link's filters. No saved record has the end of a dropped copy, so the counted meter's records seemed to have been spread over late ones.
- **Fix.** Before such a mark, the file is decoded without the stored totals, and only the overtaken records that the link then selects are compared.
- **Cost.** One more pass over such a file, and one more comparison.
- **Test.** `faults/files/test_repeated_totals_of_two_meters.py`.
