// Records the transitions in samples/RELEASE/control-logs.tar.gz. In a checkout of that release, rename
// `EncodedCommand::apply_to` to `apply_unrecorded`, append this file to crates/splitpath-control/src/raft/mod.rs, and run
// `CONTROL_LOG=seed-N splitpath-simulator --seed N` for each seed.

impl EncodedCommand {
    pub fn apply_to(&self, state: &mut ClusterState) -> io::Result<Result<(), Rejection>> {
        use std::collections::BTreeSet;
        use std::io::Write;
        static KNOWN: parking_lot::Mutex<(BTreeSet<u32>, BTreeSet<(u32, u32)>)> =
            parking_lot::Mutex::new((BTreeSet::new(), BTreeSet::new()));
        let snapshot = state.encode_snapshot();
        let before = crc32fast::hash(&snapshot);
        let result = self.apply_unrecorded(state)?;
        let after = result.is_ok().then(|| crc32fast::hash(&state.encode_snapshot()));
        let (states, transitions) = &mut *KNOWN.lock();
        if transitions.insert((before, crc32fast::hash(&self.0))) {
            let snapshot = states.insert(before).then_some(snapshot);
            states.extend(after);
            let path = std::env::var("CONTROL_LOG").unwrap();
            let mut file = std::fs::File::options().create(true).append(true).open(path)?;
            file.write_all(&postcard::to_vec(&(before, snapshot, &self.0, after)).unwrap())?;
        }
        Ok(result)
    }
}
