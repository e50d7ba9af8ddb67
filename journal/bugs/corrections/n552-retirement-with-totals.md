# N552: the last file was refused with `--retired-exporter` if it had running totals

- **Found by.** The model tester of input, as a lead.
- **Symptom.** The documented way to lift a silent exporter's marks failed for files with running totals or firewall updates.
- **Cause.** The digest of a file's options covered `--retired-exporter` and `--confirm-interface`, which change no record.
- **Fix.** The digest leaves them out.
- **Cost.** None.
- **Test.** `faults/files/test_retirement_with_totals.py`.
