# N484: the loss of one publication makes all reports unreadable

- **Found by.** The model tester of operations.
- **Symptom.** One site was stopped. The other published an hour or stored a link's capacity, and was destroyed. `report` then
  failed with "no reachable node has an intact copy", also after `release-lost-data`.
- **Cause.** Both chains of the archive are read backwards from their newest publication. The vote-only node kept the control
  state that names it, but only the destroyed site had the file.
- **Fix.** While one of several zones is up, documents stay in the control state. A publication whose holders are in one zone is
  also copied to the vote-only nodes before its commit. They delete it once two zones, or the only remaining one, have the whole
  archive, and three nodes have verified it. So no version is lost, and none of its numbers is used again.
- **Cost.** Documents take up to 1/32 of the state's budget. The vote-only node stores about 1 MB per hour of a site's outage,
  but keeps 256 MiB free. If its disk hangs, each such publication waits 5 s longer. Needs cluster version 4.
- **Test.** `faults/operations/test_lost_publications.py`.
  Expected to fail: `test_earlier_report_is_readable_after_loss_of_last_running_site` in `faults/operations/test_lost_publication_with_full_disk.py`.
- **With an object store,** a node reads a publication that no peer has from there. Test: `test_report_is_readable_after_loss_of_all_nodes_that_had_it`
  in `faults/object_store/test_continuous_backup.py`. The upload follows the commit, so a loss within about a second of it is as below.
- **Remains.** Without a store, if every copy is destroyed and a voter with the newest state survives, a restore is still needed. That takes a
  further fault, such as a vote-only node whose disk was full.
- **Rejected.** A release that moves the chain back to the newest surviving file. Only its lost successor proves that this file was
  committed: adopting it can give a version number a second content, and dropping it deletes published versions. Nothing records
  which earlier hours the lost publications had corrected either, so their older versions would return without a mark.
