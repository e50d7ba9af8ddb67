# I4: routers with one domain id shared their decoding state, although `--exporter` named them

- **Found by.** The input model.
- **Symptom.** An unsampled router's files and pipes were scaled by the other router's rate: 120 MB for 60.6 MB, in measured intervals. Running totals of one flow
  were subtracted from each other, or their file was refused.
- **Cause.** The name selected the profile and the stream of the proof. Sessions, announcements, received numbers, totals and the copy filter were keyed by the domain id alone.
- **Fix.** From cluster version 5 the ledger has one exporter state for each named exporter (`files/exporter_states.rs`). A new name starts from a copy of the unnamed files' state,
  so a series that gets its name later keeps its templates and totals. The runs of a pipe share one collector, so there the name is in `SessionIdentity`, and in the keys of the totals.
- **Also.** The ledger's digest of the options had the address, so the next router's file counted as one with other options. Without it, 7 of the 8 refusals of healthy declared input in seeds 0 to 399 (I3) are gone.
- **Rejected.** Only `SessionIdentity`: the announcements, the received numbers and the state of resent files would each have needed the name in their keys.
- **Cost.** Up to 512 states. An unnamed file continues the state of the last name. The log has no exporter, so two routers' records with one flow key and one end, but other bytes,
  are still refused as a corrected file.
- **Test.** `faults/files/test_named_exporters.py`.
