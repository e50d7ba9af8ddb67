# TP6, OP6, TP12: input that a profile contradicted stayed measured

- **Found by.** The model testers of taps and of an operator's work.
- **Symptom.** A first `sampling_interval` for the past left a thousandth of the bytes measured. Files without `--exporter` got neither profile of two routers with one domain, and one router's files proved both.
- **Cause.** Reading without a declaration stated nothing. A run without an address matched every declared router.
- **Fix.** [The decoder states each undeclared interval](../../design/applied-settings.md), and any profile that can describe the stream contradicts it. A series of runs without an address proves one router at a time.
  The model tester of the fixes found that nfdump's unscaled rows stated nothing (VD3), and that an announced rate was marked although one of the possible profiles declared it (VD9). Both are corrected.
- **Cost.** One statement for each stream in a batch, and one entry for each stream in the proof.
- **Test.** `faults/mappings/test_dated_declarations.py`, `test_contradicted_settings.py`, `test_files_with_stored_settings.py`, `faults/remedies/test_profile_changes.py`.
