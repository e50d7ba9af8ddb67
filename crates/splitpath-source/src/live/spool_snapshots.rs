//! The snapshots of a spool. That of a link is a file of its own, or else an entry in the *member file* of a link group.
//!
//! The group's two files of a segment are written once, and deleted only with it, because other links can depend on them.

use super::spool_directory::{SpoolDirectory, SpoolSegmentId, ignore_not_found, is_disk_full};
use bytes::Bytes;
use parking_lot::Mutex;
use splitpath_runtime::OpenMode;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::PathBuf;

/// The link name of the snapshots that hold the state of a link group. No link has this name.
pub(super) const GROUP_NAME: Option<&str> = Some("");
/// The same for the member files.
const MEMBERS_NAME: Option<&str> = Some(" members");

/// The content of a member file: by link, the snapshot without the group's state.
pub(super) type MemberSnapshots = BTreeMap<Option<String>, Bytes>;

#[derive(Default)]
pub(super) struct MemberCache {
    /// For each segment that was looked up, the links that have an entry in its member file. `None` if that is damaged.
    links: Mutex<BTreeMap<SpoolSegmentId, Option<BTreeSet<Option<String>>>>>,
    /// Those that a full disk has refused. They are written once a segment is deleted.
    pending_tombstones: Mutex<BTreeSet<(SpoolSegmentId, PathBuf)>>,
}

impl MemberCache {
    /// Must follow each change of the member file of `segment`.
    pub fn remove_segment(&self, segment: SpoolSegmentId) {
        self.links.lock().remove(&segment);
    }
}

impl SpoolDirectory {
    /// Returns the path of the empty file that deletes the entry of `link`. A full disk could not take a new member file.
    fn get_tombstone_path(&self, segment: SpoolSegmentId, link: Option<&str>) -> PathBuf {
        self.get_snapshot_path(segment, link).with_added_extension("deleted")
    }

    fn has_file(&self, path: PathBuf) -> io::Result<bool> {
        match self.disk.open_file(&path, OpenMode::Existing) {
            Ok(_) => Ok(true),
            Err(error) => ignore_not_found(Err(error)).map(|()| false),
        }
    }

    /// Returns whether any link group has begun to write its files of `segment`.
    pub fn has_group_files(&self, segment: SpoolSegmentId) -> io::Result<bool> {
        Ok(self.has_file(self.get_snapshot_path(segment, GROUP_NAME))?
            || self.has_file(self.get_snapshot_path(segment, MEMBERS_NAME))?)
    }

    /// Returns `None` if the file is damaged, and no entries if there is none.
    fn read_member_file(&self, segment: SpoolSegmentId) -> io::Result<Option<MemberSnapshots>> {
        match self.read_snapshot_file(segment, MEMBERS_NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Some(MemberSnapshots::new())),
            result => Ok(result?.and_then(|content| postcard::from_bytes(&content).ok())),
        }
    }

    /// A damaged member file has a damaged entry for every link.
    fn has_member_entry(&self, segment: SpoolSegmentId, link: Option<&str>) -> io::Result<bool> {
        let mut cache = self.member_cache.links.lock();
        let links = match cache.entry(segment) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert((self.read_member_file(segment)?).map(|members| members.into_keys().collect()))
            }
        };
        let is_listed = (links.as_ref()).is_none_or(|links| links.contains(&link.map(str::to_owned)));
        drop(cache);
        let tombstone = (segment, self.get_tombstone_path(segment, link));
        let is_pending = self.member_cache.pending_tombstones.lock().contains(&tombstone);
        Ok(is_listed && !is_pending && !self.has_file(tombstone.1)?)
    }

    /// Returns the first of `segments` at which `link` has a snapshot.
    pub fn find_snapshot(
        &self,
        segments: impl IntoIterator<Item = SpoolSegmentId>,
        link: Option<&str>,
    ) -> io::Result<Option<SpoolSegmentId>> {
        for segment in segments {
            if self.has_member_entry(segment, link)? || self.has_file(self.get_snapshot_path(segment, link))? {
                return Ok(Some(segment));
            }
        }
        Ok(None)
    }

    /// Returns `None` if the snapshot is damaged.
    pub fn read_snapshot(&self, segment: SpoolSegmentId, link: Option<&str>) -> io::Result<Option<Vec<u8>>> {
        match self.read_snapshot_file(segment, link) {
            Err(error) if error.kind() == ErrorKind::NotFound && self.has_member_entry(segment, link)? => Ok((self
                .read_member_file(segment)?)
            .and_then(|mut members| members.remove(&link.map(str::to_owned)))
            .map(Vec::from)),
            result => result,
        }
    }

    pub fn delete_snapshots<'a>(
        &self,
        segment: SpoolSegmentId,
        links: impl IntoIterator<Item = Option<&'a str>> + Clone,
    ) -> io::Result<()> {
        for link in links.clone() {
            if self.has_member_entry(segment, link)? {
                (self.member_cache.pending_tombstones.lock()).insert((segment, self.get_tombstone_path(segment, link)));
            }
        }
        self.write_tombstones(None)?;
        (links.into_iter()).try_for_each(|link| self.delete_snapshot_file(segment, link))
    }

    /// Writes the pending tombstones as far as the disk has space, except those of `deleted_segment`.
    pub fn write_tombstones(&self, deleted_segment: Option<SpoolSegmentId>) -> io::Result<()> {
        let mut pending = self.member_cache.pending_tombstones.lock();
        pending.retain(|&(segment, _)| Some(segment) != deleted_segment);
        if pending.is_empty() {
            return Ok(());
        }
        let result = (pending.iter())
            .try_for_each(|(_, path)| self.disk.open_file(path, OpenMode::Create).map(drop))
            .and_then(|()| self.disk.sync_directory(&self.path));
        match result {
            Err(error) if is_disk_full(&error) => Ok(()),
            result => result.map(|()| pending.clear()),
        }
    }

    /// Returns the files of a link group with `state` and `members` for `segment`, each with its link name. The segment
    /// must have no such files.
    pub fn prepare_group_files(
        &self,
        segment: SpoolSegmentId,
        state: Vec<u8>,
        members: &MemberSnapshots,
    ) -> io::Result<Vec<(Option<String>, Vec<u8>)>> {
        // A link's own file would supersede its entry.
        (members.keys()).try_for_each(|link| self.delete_snapshot_file(segment, link.as_deref()))?;
        let content = postcard::to_vec(members).expect("snapshots are serializable");
        let files = [(GROUP_NAME, state), (MEMBERS_NAME, content)];
        Ok(files.map(|(name, content)| (name.map(str::to_owned), content)).into())
    }
}
