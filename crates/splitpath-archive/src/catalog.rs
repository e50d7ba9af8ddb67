//! The in-memory index of all committed versions, and the reader of one version.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use splitpath_record::Digest;
use splitpath_record::time::HOUR_MS;
use splitpath_report::range::QueryError;
use splitpath_report::{ReportVersion, Section, SectionReader, VersionHeader, sum_parts};
use splitpath_state::processing::is_unjoined_note;
use splitpath_state::restores::RestoreHistory;
use splitpath_state::{ClusterState, PublicationId};

use crate::body::{Body, Extent, Part, VersionLayout};
use crate::publication::Manifest;
use crate::store::PublicationStore;

/// The context of a failed read: the files of which one is missing or damaged.
#[derive(Debug, thiserror::Error)]
#[error("cannot read a report")]
pub struct UnreadableFiles(pub Vec<PublicationId>);

/// A committed version.
pub enum ArchivedVersion {
    Stored {
        store: Arc<PublicationStore>,
        publication: PublicationId,
        publication_number: u64,
        layout: VersionLayout,
        /// By sequence, the bodies that have a part of the version.
        bodies: Box<[(u64, Arc<Body>)]>,
        header: VersionHeader,
    },
    /// The first version of an hour that closed without records.
    Empty(ReportVersion),
}

impl ArchivedVersion {
    pub fn new_empty(hour_start_ms: u64, restores: &RestoreHistory) -> Arc<Self> {
        let version = restores.get_first_version(hour_start_ms);
        Arc::new(Self::Empty(ReportVersion::new_empty_with_number(
            hour_start_ms,
            version,
        )))
    }

    /// Returns 0 for a version that is not stored.
    pub fn get_publication_number(&self) -> u64 {
        match self {
            Self::Stored { publication_number, .. } => *publication_number,
            Self::Empty(_) => 0,
        }
    }

    pub fn get_publication(&self) -> Option<PublicationId> {
        match self {
            Self::Stored { publication, .. } => Some(*publication),
            Self::Empty(_) => None,
        }
    }

    /// Returns the parts whose sum is `section`, each with its sequence. A version that is not stored has none.
    pub fn list_parts(&self, section: &Section) -> Vec<Part> {
        let Self::Stored {
            publication,
            layout,
            header,
            ..
        } = self
        else {
            return Vec::new();
        };
        let mut parts = layout.list_parts(header, section);
        parts
            .iter_mut()
            .for_each(|part| _ = part.sequence.get_or_insert(publication.sequence));
        parts
    }

    /// Returns the files that have a part of a section.
    pub fn list_files(&self) -> Result<BTreeSet<PublicationId>> {
        let mut files = BTreeSet::new();
        for part in self
            .get_header()
            .sections
            .iter()
            .flat_map(|section| self.list_parts(section))
        {
            files.extend(self.locate_part(&part)?.1.iter().map(|extent| extent.file));
        }
        Ok(files)
    }

    fn locate_part(&self, part: &Part) -> Result<(&PublicationStore, Vec<Extent>)> {
        let Self::Stored { store, bodies, .. } = self else {
            anyhow::bail!("an empty version has no parts");
        };
        let body = bodies.iter().find(|(sequence, _)| Some(*sequence) == part.sequence);
        let (_, body) = body.context("a part is in an unknown publication")?;
        Ok((store, body.locate_range(part.offset..part.offset + part.length)?))
    }

    /// Reads and verifies results of [`Self::list_parts`]. A failure of the disk has the context [`UnreadableFiles`].
    pub fn read_parts(&self, parts: &[Part]) -> Result<Vec<Vec<u8>>> {
        let read_part = |part: &Part| {
            let (store, extents) = self.locate_part(part)?;
            let content = store.read_extents(&extents);
            let verified = content.and_then(|content| verify_content(&content, part.digest).map(|()| content));
            verified.with_context(|| UnreadableFiles(extents.iter().map(|extent| extent.file).collect()))
        };
        parts.iter().map(read_part).collect()
    }
}

fn verify_content(content: &[u8], expected: Digest) -> Result<()> {
    let digest = Digest::from_content(content);
    ensure!(digest == expected, "a section has digest {digest}, expected {expected}");
    Ok(())
}

impl SectionReader for ArchivedVersion {
    type Error = anyhow::Error;

    fn get_header(&self) -> &VersionHeader {
        match self {
            Self::Stored { header, .. } | Self::Empty(ReportVersion { header, .. }) => header,
        }
    }

    fn read_section(&self, section: &Section) -> Result<Vec<u8>> {
        if let Self::Empty(version) = self {
            return Ok(version.read_section(section)?);
        }
        let parts = self.list_parts(section);
        let content = sum_parts(section.kind, self.read_parts(&parts)?)?;
        if !matches!(parts[..], [part] if part.digest == section.digest) {
            verify_content(&content, section.digest)?;
        }
        Ok(content)
    }
}

/// A prefix of the committed chain. It only grows.
#[derive(Default)]
pub struct VersionCatalog {
    /// Indexed by sequence.
    pub chain: Vec<PublicationId>,
    /// Indexed by sequence.
    bodies: Vec<Arc<Body>>,
    /// By hour start. Oldest first. A restore leaves a gap in their numbers.
    hours: BTreeMap<u64, Vec<Arc<ArchivedVersion>>>,
    /// The number and [`Manifest::unpublished_from_ms`] of each publication that states it. Neither decreases.
    boundaries: Vec<(u64, u64)>,
    /// The number of the first publication in which an hour had unjoined records, by hour start.
    unjoined_hours: BTreeMap<u64, u64>,
}

impl VersionCatalog {
    pub fn append_publication(
        &mut self,
        store: &Arc<PublicationStore>,
        publication: PublicationId,
        manifest: Manifest,
        restores: &RestoreHistory,
    ) {
        self.chain.push(publication);
        let inline_extent = Extent {
            file: publication,
            offset: manifest.body_offset,
            length: manifest.get_file_length() - manifest.body_offset,
        };
        let extents = manifest.get_packs().iter().copied().chain([inline_extent]);
        self.bodies.push(Arc::new(Body::new(extents)));
        let publication_number = restores.get_publication_number(Some(publication));
        self.boundaries.extend(
            manifest
                .unpublished_from_ms
                .map(|from_ms| (publication_number, from_ms)),
        );
        for (layout, header) in manifest.into_located_headers() {
            if header.notes.iter().any(|note| is_unjoined_note(note)) {
                self.unjoined_hours
                    .entry(header.hour_start_ms)
                    .or_insert(publication_number);
            }
            let versions = self.hours.entry(header.hour_start_ms).or_default();
            if versions.is_empty() && header.previous_digest.is_some() {
                versions.push(ArchivedVersion::new_empty(header.hour_start_ms, restores));
            }
            let sequences = BTreeSet::from_iter(layout.iter_sequences().chain([publication.sequence]));
            let find_body = |sequence| Some((sequence, self.bodies.get(sequence as usize)?.clone()));
            versions.push(Arc::new(ArchivedVersion::Stored {
                store: store.clone(),
                publication_number,
                publication,
                bodies: sequences.into_iter().filter_map(find_body).collect(),
                layout,
                header,
            }));
        }
    }

    /// Returns the files of the publications of `sequences`, oldest first. Each one's packs precede it.
    pub fn list_files(&self, sequences: Range<u64>) -> Vec<PublicationId> {
        let bodies = self
            .bodies
            .iter()
            .take(sequences.end as usize)
            .skip(sequences.start as usize);
        (bodies.flat_map(|body| body.iter_extents()).map(|extent| extent.file)).collect()
    }

    /// Returns `None` unless `id` is in the chain.
    pub fn find_file_length(&self, id: PublicationId) -> Option<u64> {
        let extent = self.bodies.get(id.sequence as usize)?.iter_extents().last()?;
        (extent.file == id).then_some(extent.offset + extent.length)
    }

    /// The versions, oldest first, of each hour that starts in `range_ms` and has a stored version.
    pub fn iter_hours(&self, range_ms: Range<u64>) -> impl Iterator<Item = &[Arc<ArchivedVersion>]> {
        self.hours
            .range(range_ms.start..range_ms.end.max(range_ms.start))
            .map(|(_, versions)| versions.as_slice())
    }

    /// From the start of the first hour with a stored version up to publication `as_of` to the end of the last one.
    pub fn get_stored_range(&self, as_of: u64) -> Option<Range<u64>> {
        let is_stored = |version: &Arc<ArchivedVersion>| {
            version.get_publication().is_some() && version.get_publication_number() <= as_of
        };
        let mut hours = self.hours.iter().filter(|(_, versions)| versions.iter().any(is_stored));
        let first_ms = *hours.next()?.0;
        Some(first_ms..hours.next_back().map_or(first_ms, |(&last_ms, _)| last_ms) + HOUR_MS)
    }

    /// Returns the first hour that was unpublished when `as_of` was the newest publication, if a later one states it.
    pub fn find_unpublished_hour(&self, as_of: u64) -> Option<u64> {
        let index = self.boundaries.partition_point(|&(number, _)| number <= as_of);
        // The version of an hour without records states publication 0, and is published as of that.
        self.boundaries
            .get(index)
            .filter(|_| as_of > 0)
            .map(|&(_, from_ms)| from_ms)
    }

    /// Returns the number of the publication that closed the last hour before `end_ms`, if it states its boundary.
    pub fn find_closing_publication(&self, end_ms: u64) -> Option<u64> {
        let count = self.boundaries.partition_point(|&(_, from_ms)| from_ms < end_ms);
        self.boundaries[..count].last().map(|&(number, _)| number)
    }

    /// Returns the number of the first publication with unjoined records in an hour before `end_ms`, and that hour.
    pub fn find_first_unjoined_hour(&self, end_ms: u64) -> Option<(u64, u64)> {
        let hours = self.unjoined_hours.range(..end_ms);
        hours.map(|(&hour_start_ms, &number)| (number, hour_start_ms)).min()
    }

    pub fn get_latest_version(&self, hour_start_ms: u64) -> Option<&Arc<ArchivedVersion>> {
        self.hours.get(&hour_start_ms)?.last()
    }
}

/// Fails unless `number`, the value of `parameter`, is 0 or names a publication of `state`.
pub fn check_publication_number(state: &ClusterState, parameter: &str, number: u64) -> Result<(), QueryError> {
    let newest_number = state.get_publication_number();
    match state.restores.find_gap_start(number) {
        Some(kept_number) => Err(QueryError(format!(
            "{parameter} is {number}, but that publication was lost when a backup was restored; \
             discard the versions that you read after publication {kept_number}, and continue from that one"
        ))),
        None if number > newest_number => Err(QueryError(format!(
            "{parameter} is {number}, but the newest publication is {newest_number}"
        ))),
        None => Ok(()),
    }
}
