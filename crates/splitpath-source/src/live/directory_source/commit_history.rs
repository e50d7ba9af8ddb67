//! The ledger commit with which each link finished each moved file. It shows which files a restore has lost.

use super::manifest::{Manifest, create_entry};
use crate::files::FileVersion;
use crate::shared_position::{SourceKind, decode_shared_position};
use splitpath_record::{LedgerCommit, RunStart};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A manifest whose entries are the key of a link, a file and a restore, the file's id, and its commit: the withdrawal
/// and restore numbers in the high and low half of one word, and the ledger version. An entry with the key of a file's
/// version, and no commit, shows that the tap itself has moved that version back.
const HISTORY_NAME: &str = ".splitpath-commits-1";

pub(super) struct CommitHistory(Manifest);

fn compute_key(link_name: &str, file_id: u64, commit: LedgerCommit) -> u64 {
    xxh3_64_with_seed(link_name.as_bytes(), file_id ^ commit.restore_number)
}

/// Returns the file id and commit of an entry, if it is one of the link.
fn decode_entry(link_name: &str, &[key, file_id, numbers, ledger_version]: &[u64; 4]) -> Option<(u64, LedgerCommit)> {
    let commit = LedgerCommit {
        restore_number: (numbers as u32).into(),
        withdrawal_number: (numbers >> 32) as u32,
        ledger_version,
    };
    (key == compute_key(link_name, file_id, commit)).then_some((file_id, commit))
}

fn compute_version_key(file_id: u64, file: &FileVersion) -> u64 {
    let [_, length, _, modified_ns] = create_entry(file_id, file);
    xxh3_64_with_seed([length, modified_ns].map(u64::to_le_bytes).as_flattened(), file_id)
}

impl CommitHistory {
    pub fn open(directory: &Path) -> io::Result<Self> {
        Manifest::read_file(directory.join(HISTORY_NAME)).map(Self)
    }

    pub fn record_recall(&mut self, file_id: u64, file: &FileVersion) {
        self.0.insert_entry([compute_version_key(file_id, file), file_id, 0, 0]);
    }

    /// Unless `file` was recalled, the link's earlier commits are those of another file with its name.
    pub fn add_commit(&mut self, link_name: &str, file_id: u64, file: &FileVersion, commit: LedgerCommit) {
        if commit.restore_number > 0 && !self.0.entries.contains_key(&compute_version_key(file_id, file)) {
            self.0
                .remove_entries(|entry| entry[1] == file_id && decode_entry(link_name, entry).is_some());
        }
        self.insert_commit(link_name, file_id, commit);
    }

    fn insert_commit(&mut self, link_name: &str, file_id: u64, commit: LedgerCommit) {
        let key = compute_key(link_name, file_id, commit);
        let numbers = u64::from(commit.withdrawal_number) << 32 | commit.restore_number;
        self.0.insert_entry([key, file_id, numbers, commit.ledger_version]);
    }

    pub fn retain_files(&mut self, file_ids: &BTreeSet<u64>) {
        self.0.entries.retain(|_, [_, file_id, ..]| file_ids.contains(file_id));
    }

    /// Returns each file's last commit, except one that only repeated an earlier one after the restore of another backup.
    /// The cluster of `start` may have the earlier one, and may have withdrawn its records.
    fn select_commits(&self, link_name: &str, start: &RunStart) -> BTreeMap<u64, LedgerCommit> {
        let mut entries = Vec::from_iter(
            self.0
                .entries
                .values()
                .filter_map(|entry| decode_entry(link_name, entry)),
        );
        entries.sort_by_key(|(_, commit)| commit.restore_number);
        let mut commits = BTreeMap::new();
        for (file_id, commit) in entries {
            let selected = commits.entry(file_id).or_insert(commit);
            if !start.is_foreign_commit(commit) || commit.withdrawal_number > selected.withdrawal_number {
                *selected = commit;
            }
        }
        commits
    }

    /// Returns the ids of the files whose batches the cluster of `start` has lost.
    ///
    /// A stream can be sealed with batches whose commits are lost. Their files get a current commit, because the next
    /// batch replaces the position that shows this.
    pub fn list_lost_files(&mut self, link_name: &str, start: &RunStart) -> BTreeSet<u64> {
        let restored = start.restores.last().copied().unwrap_or_default();
        let saved_version = decode_round_version(&start.position).filter(|&version| version > restored.ledger_version);
        let mut skipped_count = 0;
        let mut lost_ids = BTreeSet::new();
        for (file_id, commit) in self.select_commits(link_name, start) {
            if !start.has_lost_commit(commit) {
                continue;
            }
            if Some(commit.ledger_version) <= saved_version {
                self.insert_commit(link_name, file_id, restored);
            } else if commit.withdrawal_number > restored.withdrawal_number {
                // It may replace records that count again.
                skipped_count += 1;
            } else {
                lost_ids.insert(file_id);
            }
        }
        if skipped_count > 0 {
            tracing::warn!(
                "a restore has lost a withdrawal of link {link_name:?} and {skipped_count} later files; repeat that \
                 withdrawal, and then move the files that followed it back from sent/"
            );
        }
        lost_ids
    }
}

/// Returns the ledger version of the directory's last saved round, which follows the two-byte tag of its position.
fn decode_round_version(shared_position: &[u8]) -> Option<u64> {
    let position = decode_shared_position(shared_position)
        .ok()?
        .remove(&SourceKind::Directory)?;
    Some(postcard::take_from_bytes(position.get(2..)?).ok()?.0)
}
