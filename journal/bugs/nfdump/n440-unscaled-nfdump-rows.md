# N440: after a restart of nfcapd, a sampled router's unscaled rows were complete

- **Found by.** The model tester of input.
- **Symptom.** An interval was measured with 600,000 of 600,000,000 bytes.
- **Cause.** `sampled` only set a row's own estimate flag.
- **Fix.** Unscaled rows are marked if a later row of the same exporter, domain, interfaces and address family is scaled, in whatever order their files come.
- **Cost.** One look-up per row, and up to 4,096 scopes in the exporter state. When sampling is switched on, the time before is marked as for a late announcement. nfdump's CSV has no such column.
- **Test.** `faults/formats/test_nfdump_unscaled_rows.py`.
- **In 0.5.0.** Rows without `sampled`, and unscaled rows of a scope that has any scaled one, state the assumption of their factor. That replaces the limits of an hour and a day, and so fixes N612.
