# TP10, TP11: a backfill used the wrong stored interfaces

- **Found by.** The model tester of taps.
- **Symptom.** A backfill counted the VLAN of another link too, 51 times the bytes. One from before the first stored mapping counted the later interface.
- **Cause.** `apply_to_files` took only the link's own interfaces, and ignored what had preceded them.
- **Fix.** It resolves the tap's links like a live tap, and keeps the mappings that override the link's. The proof remembers the options of live taps before the first stored mapping. If those differ, a file with
  earlier records is refused. So is a link that is stored only with `interfaces = []`.
- **Cost.** One request to the leader for each such command. Options of 0.5.0, of files and of watched directories are not remembered.
- **Test.** `faults/mappings/test_files_with_stored_settings.py`.
