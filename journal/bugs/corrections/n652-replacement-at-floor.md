# N652: beside a live tap, a file could never replace the interval of the retention floor

- **Found by.** The model tester of the core.
- **Symptom.** After each withdrawal of the floor's hour, its file was refused, and the refusal named that withdrawal again.
- **Cause.** A withdrawal presumes that a running live tap refills its time from the floor on. Its mask takes the floor's whole
  interval out of retention, so the rest of that interval had presumed live input that no log could identify.
- **Fix.** The presumption begins at the end of that interval, as far as it is counted. Further live records there are late, and
  their plan notes them in the ledger, as it does before the floor.
- **Cost.** Needs cluster version 4. If the floor advances between the withdrawal and the file, or the watermarks are still in the
  floor's interval, the withdrawal that the refusal names is needed once more.
- **Test.** `faults/engine/test_replacement_at_floor_beside_live_tap.py`.
  Expected to fail: `test_file_replaces_hour_of_floor_during_upgrade` in `faults/engine/test_replacement_at_floor_during_upgrade.py`.
