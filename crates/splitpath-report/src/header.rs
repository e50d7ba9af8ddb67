//! The header of a version, which identifies all its content.

use serde::{Deserialize, Serialize};
use splitpath_record::{Digest, SourceQuality};

use crate::{DecodeError, Dimensions, SparseDimension, decode_versioned, encode_versioned};

/// What a section holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SectionKind {
    /// The rows, taps and batches of the hourly report.
    Summary,
    /// The taps' own counters per interval, and their source quality.
    TapCounters,
    Outcomes,
    Cells(Dimensions),
    /// The loss marks of `TapCounters` that no tap has saved. A version without any lacks this section.
    DerivedMarks,
    /// Only in a version whose hour has interface counters.
    CounterChecks,
    /// One level of a sparse dimension. Coarser levels follow finer ones, and can list more values.
    Sparse(SparseDimension, Dimensions),
    /// What was moved to each tap. A version without moved records lacks this section.
    AddedCounters,
}

impl SectionKind {
    /// Whether such a section can be stored as a sum of parts.
    pub fn has_parts(self) -> bool {
        matches!(self, Self::Cells(_) | Self::Sparse(..))
    }
}

/// A byte range of a version's body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    pub kind: SectionKind,
    pub offset: u64,
    pub length: u64,
    pub digest: Digest,
}

impl Section {
    pub fn get_range(&self) -> std::ops::Range<usize> {
        self.offset as usize..(self.offset + self.length) as usize
    }

    /// Appends `encoded` to `body`, and returns its section.
    pub(crate) fn append_to(body: &mut Vec<u8>, kind: SectionKind, encoded: &[u8]) -> Self {
        let offset = body.len();
        body.extend_from_slice(encoded);
        Self::from_suffix(body, offset, kind)
    }

    /// Returns the section that has all of `body` from `offset` on.
    pub(crate) fn from_suffix(body: &[u8], offset: usize, kind: SectionKind) -> Self {
        let encoded = &body[offset..];
        Self {
            kind,
            offset: offset as u64,
            length: encoded.len() as u64,
            digest: Digest::from_content(encoded),
        }
    }
}

/// Identifies a version and, through the digests of its sections, all of its content.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionHeader {
    pub hour_start_ms: u64,
    pub version: u32,
    pub reason: String,
    /// Wall time. `None` for an hour that closed without records.
    pub published_at_ms: Option<u64>,
    /// Digest of the header of the same hour's previous version.
    pub previous_digest: Option<Digest>,
    pub rules_digests: Vec<Digest>,
    pub notes: Vec<String>,
    /// Sum over all taps.
    pub source_quality: SourceQuality,
    pub sections: Vec<Section>,
    /// The digest of the bytes that this header was decoded from, which can have an older format.
    #[serde(skip)]
    pub(crate) stored_digest: Option<Digest>,
}

impl VersionHeader {
    pub fn decode(stored: &[u8]) -> Result<Self, DecodeError> {
        Ok(Self {
            stored_digest: Some(Digest::from_content(stored)),
            ..decode_versioned(stored)?
        })
    }

    /// Returns the digest of the stored bytes or, before the header is stored, of those that will be.
    pub fn compute_digest(&self) -> Digest {
        self.stored_digest
            .unwrap_or_else(|| Digest::from_content(&encode_versioned(self)))
    }

    /// Whether some bytes were scaled up from a sampled source.
    pub fn is_estimate(&self) -> bool {
        self.source_quality.estimated_bytes > 0
    }

    /// Returns the size of the reason and the notes.
    pub fn count_text_bytes(&self) -> usize {
        self.reason.len() + self.notes.iter().map(String::len).sum::<usize>()
    }

    pub fn get_body_length(&self) -> u64 {
        self.sections.iter().map(|section| section.length).sum()
    }

    pub(crate) fn iter_sparse_sections(&self) -> impl Iterator<Item = &Section> {
        (self.sections.iter()).filter(|section| matches!(section.kind, SectionKind::Sparse(..)))
    }

    /// Makes this the version that follows `previous`.
    pub fn link_after(&mut self, previous: &Self) {
        self.version = previous.version + 1;
        self.stored_digest = None;
        self.previous_digest = Some(previous.compute_digest());
    }

    /// The smallest section that holds what `required` describes or, of a sparse dimension, the coarsest.
    pub fn find_section(&self, required: SectionKind) -> Option<&Section> {
        if let SectionKind::Sparse(dimension, required) = required {
            return self.sections.iter().rfind(|section| {
                matches!(section.kind, SectionKind::Sparse(other, level) if other == dimension && level.covers(required))
            });
        }
        let is_sufficient = |section: &&Section| match (section.kind, required) {
            (SectionKind::Cells(stored), SectionKind::Cells(required)) => stored.covers(required),
            (stored, required) => stored == required,
        };
        self.sections
            .iter()
            .filter(is_sufficient)
            .min_by_key(|section| section.length)
    }
}
