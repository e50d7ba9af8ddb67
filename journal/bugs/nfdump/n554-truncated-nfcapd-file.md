# N554: the manual's command delivered a truncated file of nfcapd as an idle one

- **Found by.** The model tester of input, as a lead.
- **Symptom.** For a truncated or empty file, nfdump 1.7.1 prints `No matching flows` and exits 0, so the output was delivered.
- **Cause.** The command relied on the exit status of `nfdump -r`.
- **Fix.** It first runs `nfdump -v`, which fails. The missing file is then marked ([N457](n457-missing-nfdump-file.md)). The tap itself cannot tell: the output equals that of an idle link.
- **Cost.** Each file is read once more.
- **Test.** `faults/formats/test_nfdump_recipe.py`.
