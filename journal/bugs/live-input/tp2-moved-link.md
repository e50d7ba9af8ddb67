# TP2: moving a link ended a tap

- **Found by.** The model tester of taps.
- **Symptom.** The old tap started again after the documented move, and fenced the link on the new tap, which exited with all its links.
- **Cause.** The old tap opened the link from its copy, and kept each link that it had ever started. One link's fence ended the process.
- **Fix.** A further link opens its stream only once the cluster has told its tap, and ends when it is stored for another one. The spool then stops keeping input for it. A stored link that is fenced continues after 10 s, without ending the others.
- **Cost.** None.
- **Test.** `faults/mappings/test_link_moves_to_other_tap.py`.
