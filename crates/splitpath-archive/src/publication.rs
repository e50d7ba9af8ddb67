//! The publication file format: magic, manifest length, manifest, and the body of each version.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::Digest;
use splitpath_report::{ReportVersion, Section, VersionHeader, encode_versioned, take_legacy_header};
use splitpath_state::PublicationId;

use crate::document_manifest::{DocumentHeader, DocumentManifest};

const MAGIC: &[u8; 4] = b"SPAR";
/// The magic and the little-endian `u32` length of the manifest.
pub const PREFIX_LENGTH: usize = 8;

/// The first byte of a manifest. Headers and sections have their own versions.
pub const FORMAT_VERSION: u8 = 4;
/// Lacks `unpublished_from_ms`. It is written before cluster version 4.
const PREVIOUS_FORMAT_VERSION: u8 = 3;
/// Has the headers inline, without their own length and format version.
const LEGACY_FORMAT_VERSION: u8 = 2;

/// The index of a publication. The publication's digest is that of the stored manifest.
#[derive(Default)]
pub struct Manifest {
    pub previous: Option<PublicationId>,
    pub headers: Vec<VersionHeader>,
    /// The first hour that was unpublished before this publication.
    pub unpublished_from_ms: Option<u64>,
    /// A publication has either versions or documents.
    pub documents: Vec<DocumentHeader>,
    /// The file offset of the first version's body.
    pub body_offset: u64,
}

#[derive(Serialize, Deserialize)]
pub struct StoredManifest {
    previous: Option<PublicationId>,
    /// The bytes that each version's digest covers.
    headers: Vec<Bytes>,
}

impl StoredManifest {
    /// Also returns [`Manifest::unpublished_from_ms`].
    fn decode(encoded: &[u8]) -> Result<(Self, Option<u64>)> {
        match encoded.split_first().context("the manifest is empty")? {
            (&FORMAT_VERSION, body) => Ok(postcard::from_bytes_exact(body)?),
            (&PREVIOUS_FORMAT_VERSION, body) => Ok((postcard::from_bytes_exact(body)?, None)),
            (&LEGACY_FORMAT_VERSION, body) => {
                let ((previous, header_count), mut rest) = postcard::take_from_bytes::<(_, usize)>(body)?;
                let headers = (0..header_count).map(|_| take_legacy_header(&mut rest).map(Bytes::from));
                let headers = headers.collect::<Result<_, _>>()?;
                Ok((Self { previous, headers }, None))
            }
            (version, _) => bail!("the publication has format version {version}, which this release does not know"),
        }
    }
}

impl Manifest {
    /// Decodes the manifest of `id` after checking its digest.
    pub fn decode(id: PublicationId, encoded: &[u8]) -> Result<Self> {
        let digest = Digest::from_content(encoded);
        ensure!(
            digest == id.digest,
            "the manifest has digest {digest}, expected {}",
            id.digest
        );
        let body_offset = (PREFIX_LENGTH + encoded.len()) as u64;
        if id.has_documents() {
            let DocumentManifest { previous, documents } = DocumentManifest::decode(encoded)?;
            return Ok(Self {
                previous,
                documents,
                body_offset,
                ..Self::default()
            });
        }
        let (StoredManifest { previous, headers }, unpublished_from_ms) = StoredManifest::decode(encoded)?;
        let headers = headers
            .iter()
            .map(|header| VersionHeader::decode(header))
            .collect::<Result<_, _>>()?;
        Ok(Self {
            previous,
            headers,
            unpublished_from_ms,
            documents: Vec::new(),
            body_offset,
        })
    }

    /// Decodes the manifest at the start of `content`.
    pub fn from_file(id: PublicationId, content: &[u8]) -> Result<Self> {
        let encoded = content.get(PREFIX_LENGTH..PREFIX_LENGTH + parse_manifest_length(content)?);
        Self::decode(id, encoded.context("the file ends inside its manifest")?)
    }

    pub fn get_file_length(&self) -> u64 {
        self.body_offset
            + self.headers.iter().map(VersionHeader::get_body_length).sum::<u64>()
            + self
                .documents
                .iter()
                .map(|document| document.length as u64)
                .sum::<u64>()
    }

    /// Each header with the file offset of its version's body.
    pub fn into_located_headers(self) -> impl Iterator<Item = (u64, VersionHeader)> {
        self.headers.into_iter().scan(self.body_offset, |next_offset, header| {
            let offset = *next_offset;
            *next_offset += header.get_body_length();
            Some((offset, header))
        })
    }
}

/// Returns the identifier and file content of the publication of `versions` that follows `previous`.
pub fn encode_publication(
    previous: Option<PublicationId>,
    versions: Vec<ReportVersion>,
    unpublished_from_ms: u64,
) -> (PublicationId, Vec<u8>) {
    let (headers, bodies): (_, Vec<_>) = versions
        .into_iter()
        .map(|version| (Bytes::from(encode_versioned(&version.header)), version.body))
        .unzip();
    let stored = StoredManifest { previous, headers };
    let manifest =
        postcard::to_vec(&(FORMAT_VERSION, stored, Some(unpublished_from_ms))).expect("a manifest is serializable");
    let sequence = previous.map_or(0, |previous| previous.sequence + 1);
    encode_file(sequence, &manifest, &bodies)
}

/// Like [`encode_publication`], for `documents` by key.
pub fn encode_documents(
    previous: Option<PublicationId>,
    documents: &std::collections::BTreeMap<String, Bytes>,
) -> (PublicationId, Vec<u8>) {
    let headers = documents.iter().map(|(key, content)| DocumentHeader {
        key: key.clone(),
        digest: Digest::from_content(content),
        length: content.len(),
    });
    let manifest = DocumentManifest {
        previous,
        documents: headers.collect(),
    };
    let sequence = previous.map_or(PublicationId::FIRST_DOCUMENT_SEQUENCE, |previous| previous.sequence + 1);
    encode_file(sequence, &manifest.encode(), documents.values())
}

fn encode_file(
    sequence: u64,
    manifest: &[u8],
    bodies: impl IntoIterator<Item: AsRef<[u8]>>,
) -> (PublicationId, Vec<u8>) {
    let mut content = [MAGIC, &(manifest.len() as u32).to_le_bytes(), manifest].concat();
    bodies
        .into_iter()
        .for_each(|body| content.extend_from_slice(body.as_ref()));
    (
        PublicationId {
            sequence,
            digest: Digest::from_content(manifest),
        },
        content,
    )
}

/// Returns the manifest length that the start of a file states.
pub fn parse_manifest_length(content: &[u8]) -> Result<usize> {
    let length = content.strip_prefix(MAGIC).and_then(<[u8]>::first_chunk);
    Ok(u32::from_le_bytes(*length.context("the file does not start with the publication magic")?) as usize)
}

/// Checks that `content` is exactly the file of `id`.
pub fn verify_publication(id: PublicationId, content: &[u8]) -> Result<()> {
    let manifest = Manifest::from_file(id, content)?;
    let expected_length = manifest.get_file_length();
    ensure!(
        content.len() as u64 == expected_length,
        "the file has {} bytes, expected {expected_length}",
        content.len()
    );
    let mut body = &content[manifest.body_offset as usize..];
    for document in &manifest.documents {
        document.verify_content(
            body.split_off(..document.length)
                .expect("the file has the expected length"),
        )?;
    }
    for (body_offset, header) in manifest.into_located_headers() {
        for section in &header.sections {
            verify_section(
                section,
                &content[(body_offset + section.offset) as usize..][..section.length as usize],
            )?;
        }
    }
    Ok(())
}

pub fn verify_section(section: &Section, content: &[u8]) -> Result<()> {
    let digest = Digest::from_content(content);
    ensure!(
        digest == section.digest,
        "section {:?} has digest {digest}, expected {}",
        section.kind,
        section.digest
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_every_flipped_bit_and_truncation() {
        let (id, content) = encode_publication(None, [0, 3_600_000].map(ReportVersion::new_empty).into(), 0);
        verify_publication(id, &content).unwrap();
        for index in 0..content.len() {
            assert!(
                verify_publication(id, &content[..index]).is_err(),
                "truncation at {index}"
            );
            for bit in 0..8 {
                let mut damaged = content.clone();
                damaged[index] ^= 1 << bit;
                assert!(verify_publication(id, &damaged).is_err(), "bit {bit} of byte {index}");
            }
        }
    }
}
