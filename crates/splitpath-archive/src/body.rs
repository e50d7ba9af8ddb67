//! Where the sections of a publication's versions are. See "Publications" in docs/internals/storage.md.
//!
//! The *body* of a publication is the content of its *packs*, followed by the rest of its own file. A section is one
//! range of a body, which can be that of an earlier publication, or the sum of several.

use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_record::Digest;
use splitpath_report::{Section, VersionHeader};
use splitpath_state::PublicationId;

/// A range of a body that holds a section, or one of its addends.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Part {
    /// That of the body's publication. `None` is the publication of the version.
    pub sequence: Option<u64>,
    pub offset: u64,
    pub length: u64,
    pub digest: Digest,
}

#[derive(Serialize, Deserialize)]
pub enum VersionLayout {
    /// The sections follow each other, from this offset of the body of the version's publication.
    Contiguous(u64),
    /// The parts of each section of the header.
    Parts(Vec<Vec<Part>>),
}

impl VersionLayout {
    /// `section` is an element of the `sections` of `header`.
    pub fn list_parts(&self, header: &VersionHeader, section: &Section) -> Vec<Part> {
        match self {
            Self::Contiguous(offset) => vec![Part {
                sequence: None,
                offset: offset + section.offset,
                length: section.length,
                digest: section.digest,
            }],
            Self::Parts(parts) => {
                let found = header.sections.iter().zip(parts).find(|(other, _)| *other == section);
                found.map(|(_, parts)| parts.clone()).unwrap_or_default()
            }
        }
    }

    /// Returns the earlier publications that have a part, with repetitions.
    pub fn iter_sequences(&self) -> impl Iterator<Item = u64> {
        let parts = match self {
            Self::Contiguous(_) => &[][..],
            Self::Parts(parts) => parts,
        };
        parts.iter().flatten().filter_map(|part| part.sequence)
    }
}

/// A range of a file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Extent {
    pub file: PublicationId,
    pub offset: u64,
    pub length: u64,
}

/// What a manifest of format 5 adds to the headers.
#[derive(Serialize, Deserialize)]
pub struct BodyIndex {
    pub packs: Vec<Extent>,
    /// Of the bytes that follow the manifest.
    pub inline_length: u64,
    pub inline_digest: Digest,
    /// One for each header.
    pub layouts: Vec<VersionLayout>,
}

/// The extents of a body, each with its offset in the body. The last is in the publication's own file.
pub struct Body(Vec<(u64, Extent)>);

impl Body {
    pub fn new(extents: impl IntoIterator<Item = Extent>) -> Self {
        let locate_extent =
            |end: &mut u64, extent: Extent| Some((std::mem::replace(end, *end + extent.length), extent));
        Self(extents.into_iter().scan(0, locate_extent).collect())
    }

    pub fn iter_extents(&self) -> impl Iterator<Item = &Extent> {
        self.0.iter().map(|(_, extent)| extent)
    }

    /// Returns the ranges of files whose concatenation is `range`.
    pub fn locate_range(&self, range: Range<u64>) -> Result<Vec<Extent>> {
        let first_index = (self.0).partition_point(|(start, extent)| start + extent.length <= range.start);
        let overlapping = self.0[first_index..].iter().take_while(|(start, _)| *start < range.end);
        let extents = Vec::from_iter(overlapping.map(|&(start, extent)| {
            let skipped_length = range.start.saturating_sub(start);
            Extent {
                file: extent.file,
                offset: extent.offset + skipped_length,
                length: extent.length.min(range.end - start) - skipped_length,
            }
        }));
        ensure!(
            extents.iter().map(|extent| extent.length).sum::<u64>() == range.end - range.start,
            "the range {range:?} exceeds the body of the publication"
        );
        Ok(extents)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_is_located_in_its_files() {
        let create_extent = |(sequence, length)| Extent {
            file: PublicationId {
                sequence,
                digest: Digest::default(),
            },
            offset: 100,
            length,
        };
        let body = Body::new([(1, 3), (2, 1), (3, 4), (4, 0)].map(create_extent));
        let list_bytes = |extent: &Extent| {
            let sequence = extent.file.sequence;
            (extent.offset..extent.offset + extent.length).map(move |offset| (sequence, offset))
        };
        let all_bytes = Vec::from_iter(body.iter_extents().flat_map(list_bytes));
        for start in 0..8 {
            for end in start + 1..=8 {
                let extents = body.locate_range(start..end).unwrap();
                let located = Vec::from_iter(extents.iter().flat_map(list_bytes));
                assert_eq!(located, all_bytes[start as usize..end as usize]);
            }
            assert!(body.locate_range(start..9).is_err());
        }
    }
}
