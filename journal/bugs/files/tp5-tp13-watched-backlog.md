# TP5, TP13: a changed mapping applied to files that had arrived before it

- **Found by.** The model tester of taps.
- **Symptom.** A backlog gave two links each other's bytes, measured. A change within a file refused that file, half sent.
- **Cause.** A watched directory was opened again as soon as the tap learnt of a change, and read everything with the newest mapping.
- **Fix.** A file's arrival is the later of its creation and its last write. The first fix used `ctime`, so `chmod` gave a backlog the present mapping (VD7, by the model tester of the fixes). The tap begins with the mapping of its oldest file, admits only the files of that mapping's time, and changes it once all links have finished those.
  It admits no file that has arrived over 4 s after its last fetch of the links.
- **Cost.** A file waits for the next poll after an outage of the cluster. A file system without creation times falls back to `ctime`.
- **Test.** `faults/mappings/test_watched_backlog_with_mapping_change.py`, `test_contradicted_settings.py`.
