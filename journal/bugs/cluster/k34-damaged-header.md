# K34: one damaged byte kept a node from starting

- **Found by.** The model tester of known issues.
- **Symptom.** Damage to the header of the Raft file or to the identity ended with "unknown file format or version".
- **Cause.** Both required an intact header.
- **Fix.** A Raft file whose intact records are all in the current format is read whatever its header says. The identity's
  checksum corrects any one byte. After more damage, its ids come from the names of the Raft file and of the cluster's marker.
- **Cost.** A later format must differ in more than its version byte to be refused. It must also keep the identity's checksum
  and the framing of the first Raft record: with an unknown version, a mismatch there means damage.
- **Test.** `test_node_starts_with_one_damaged_byte`, `test_cluster_keeps_its_state_with_damaged_version_bytes`,
  `test_nodes_keep_their_votes_with_destroyed_identities`, `test_node_starts_with_damaged_version_byte_and_checksum`.
