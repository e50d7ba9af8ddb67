//! The snapshots of a spool. That of a link is a file of its own, or else an entry in the *member file* of a link group.

use super::spool_directory::{SpoolDirectory, SpoolSegmentId, ignore_not_found};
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

/// For each segment that was looked up, the links that have an entry in its member file. `None` if that is damaged.
#[derive(Default)]
pub(super) struct MemberCache(Mutex<BTreeMap<SpoolSegmentId, Option<BTreeSet<Option<String>>>>>);

impl MemberCache {
    /// Must follow each change of the member file of `segment`.
    pub fn remove_segment(&self, segment: SpoolSegmentId) {
        self.0.lock().remove(&segment);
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

    pub fn has_member_file(&self, segment: SpoolSegmentId) -> io::Result<bool> {
        self.has_file(self.get_snapshot_path(segment, MEMBERS_NAME))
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
        let mut cache = self.member_cache.0.lock();
        let links = match cache.entry(segment) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert((self.read_member_file(segment)?).map(|members| members.into_keys().collect()))
            }
        };
        let is_listed = (links.as_ref()).is_none_or(|links| links.contains(&link.map(str::to_owned)));
        drop(cache);
        Ok(is_listed && !self.has_file(self.get_tombstone_path(segment, link))?)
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

    pub fn delete_snapshot(&self, segment: SpoolSegmentId, link: Option<&str>) -> io::Result<()> {
        if self.has_member_entry(segment, link)? {
            (self.disk).open_file(&self.get_tombstone_path(segment, link), OpenMode::Create)?;
            self.sync_deletion(segment)?;
        }
        self.delete_snapshot_file(segment, link)
    }

    /// Returns the files that hold `members` as the snapshots of `segment`, each with its link name.
    pub fn prepare_member_files(
        &self,
        segment: SpoolSegmentId,
        members: MemberSnapshots,
    ) -> io::Result<Vec<(Option<String>, Vec<u8>)>> {
        // Other links can depend on an existing member file, and the files of a member can supersede its entry there.
        let mut is_needed = (self.read_member_file(segment)?)
            .is_some_and(|earlier| earlier.keys().any(|link| !members.contains_key(link)));
        if self.has_member_file(segment)? {
            for link in members.keys().map(Option::as_deref) {
                is_needed |= self.has_file(self.get_tombstone_path(segment, link))?
                    || self.has_file(self.get_snapshot_path(segment, link))?;
            }
        }
        if is_needed {
            return Ok(members
                .into_iter()
                .map(|(link, content)| (link, content.into()))
                .collect());
        }
        for link in members.keys() {
            self.delete_snapshot_file(segment, link.as_deref())?;
        }
        let content = postcard::to_vec(&members).expect("snapshots are serializable");
        Ok(vec![(MEMBERS_NAME.map(str::to_owned), content)])
    }
}
