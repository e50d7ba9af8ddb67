# N246: an added link of IPFIX files counted sampled records unscaled

- **Found by.** The model tester of clients and connectors.
- **Symptom.** Its intervals were measured with 600,000 of 60,000,000 bytes, as exact.
- **Cause.** Each link has its own exporter state, and a new link began without one.
- **Fix.** A link without a state takes the templates, options and announcements of another link of the same command.
  Like a new tap, it has no running totals of earlier files.
- **Cost.** A start with several links reads the control state, and one stored state if a link is new.
- **Test.** `faults/files/test_added_link.py`.
