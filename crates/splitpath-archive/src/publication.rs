//! The publication file format: magic, manifest length, manifest, and the end of the body.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::Digest;
use splitpath_report::{VersionHeader, encode_versioned, take_legacy_header};
use splitpath_state::PublicationId;

use crate::body::{BodyIndex, Extent, VersionLayout};
use crate::document_manifest::{DocumentHeader, DocumentManifest};

const MAGIC: &[u8; 4] = b"SPAR";
/// The magic and the little-endian `u32` length of the manifest.
pub const PREFIX_LENGTH: usize = 8;

/// The first byte of a manifest. Headers and sections have their own versions.
pub const FORMAT_VERSION: u8 = 5;
/// Lacks the [`BodyIndex`], so the file has all sections of each version. It is written before cluster version 6.
const SINGLE_FILE_FORMAT_VERSION: u8 = 4;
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
    /// The length of the prefix and the manifest.
    pub body_offset: u64,
    /// `None` before format 5.
    index: Option<BodyIndex>,
}

#[derive(Serialize, Deserialize)]
pub struct StoredManifest {
    previous: Option<PublicationId>,
    /// The bytes that each version's digest covers.
    headers: Vec<Bytes>,
}

impl StoredManifest {
    /// Also returns [`Manifest::unpublished_from_ms`] and [`Manifest::index`].
    fn decode(encoded: &[u8]) -> Result<(Self, Option<u64>, Option<BodyIndex>)> {
        match encoded.split_first().context("the manifest is empty")? {
            (&FORMAT_VERSION, body) => {
                let (stored, from_ms, index): (Self, _, BodyIndex) = postcard::from_bytes_exact(body)?;
                ensure!(index.layouts.len() == stored.headers.len(), "a version has no layout");
                Ok((stored, from_ms, Some(index)))
            }
            (&SINGLE_FILE_FORMAT_VERSION, body) => {
                let (stored, from_ms) = postcard::from_bytes_exact(body)?;
                Ok((stored, from_ms, None))
            }
            (&PREVIOUS_FORMAT_VERSION, body) => Ok((postcard::from_bytes_exact(body)?, None, None)),
            (&LEGACY_FORMAT_VERSION, body) => {
                let ((previous, header_count), mut rest) = postcard::take_from_bytes::<(_, usize)>(body)?;
                let headers = (0..header_count).map(|_| take_legacy_header(&mut rest).map(Bytes::from));
                let headers = headers.collect::<Result<_, _>>()?;
                Ok((Self { previous, headers }, None, None))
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
        if id.has_documents() || id.is_pack() {
            let DocumentManifest { previous, documents } = DocumentManifest::decode(encoded)?;
            return Ok(Self {
                previous,
                documents,
                body_offset,
                ..Self::default()
            });
        }
        let (StoredManifest { previous, headers }, unpublished_from_ms, index) = StoredManifest::decode(encoded)?;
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
            index,
        })
    }

    /// Decodes the manifest at the start of `content`.
    pub fn from_file(id: PublicationId, content: &[u8]) -> Result<Self> {
        let encoded = content.get(PREFIX_LENGTH..PREFIX_LENGTH + parse_manifest_length(content)?);
        Self::decode(id, encoded.context("the file ends inside its manifest")?)
    }

    /// Returns the length and digest of each of the consecutive ranges that follow the manifest in its file.
    fn list_digests(&self) -> Vec<(u64, Digest)> {
        if let Some(index) = &self.index {
            return vec![(index.inline_length, index.inline_digest)];
        }
        let sections = self.headers.iter().flat_map(|header| &header.sections);
        (sections.map(|section| (section.length, section.digest)))
            .chain((self.documents.iter()).map(|document| (document.length as u64, document.digest)))
            .collect()
    }

    pub fn get_file_length(&self) -> u64 {
        self.body_offset + self.list_digests().iter().map(|(length, _)| length).sum::<u64>()
    }

    pub fn get_packs(&self) -> &[Extent] {
        self.index.as_ref().map_or(&[], |index| &index.packs)
    }

    /// Returns the previous publication and the new packs. Their closure has every file that the versions need.
    pub fn list_dependencies(&self) -> Vec<PublicationId> {
        let packs = self.get_packs().iter().map(|pack| pack.file);
        Vec::from_iter(std::collections::BTreeSet::from_iter(packs.chain(self.previous)))
    }

    /// Checks all that follows the manifest in a file of `file_length` bytes. `read_range` takes an offset and a length.
    pub fn verify_body<T: AsRef<[u8]>>(
        &self,
        file_length: u64,
        mut read_range: impl FnMut(u64, usize) -> Result<T>,
    ) -> Result<()> {
        let expected_length = self.get_file_length();
        ensure!(
            file_length == expected_length,
            "the file has {file_length} bytes, expected {expected_length}"
        );
        let mut offset = self.body_offset;
        for (length, expected) in self.list_digests() {
            let digest = Digest::from_content(read_range(offset, length as usize)?.as_ref());
            ensure!(
                digest == expected,
                "the {length} bytes at offset {offset} have digest {digest}, expected {expected}"
            );
            offset += length;
        }
        Ok(())
    }

    pub fn into_located_headers(self) -> impl Iterator<Item = (VersionLayout, VersionHeader)> {
        let locate_header = |end: &mut u64, header: &VersionHeader| {
            let offset = std::mem::replace(end, *end + header.get_body_length());
            Some(VersionLayout::Contiguous(offset))
        };
        let layouts = match self.index {
            Some(index) => index.layouts,
            None => self.headers.iter().scan(0, locate_header).collect(),
        };
        layouts.into_iter().zip(self.headers)
    }
}

/// Returns the identifier and file content of the publication of `versions` that follows `previous`. Its body is `packs`,
/// then `tail`. Without `packs`, it has the format of cluster version 5, and `tail` must have all sections in order.
pub fn encode_publication(
    previous: Option<PublicationId>,
    versions: Vec<(VersionLayout, VersionHeader)>,
    unpublished_from_ms: u64,
    packs: Option<Vec<Extent>>,
    tail: &[u8],
) -> (PublicationId, Vec<u8>) {
    let (layouts, headers) = versions
        .into_iter()
        .map(|(layout, header)| (layout, Bytes::from(encode_versioned(&header))))
        .unzip();
    let stored = (StoredManifest { previous, headers }, Some(unpublished_from_ms));
    let create_index = |packs| BodyIndex {
        packs,
        inline_length: tail.len() as u64,
        inline_digest: Digest::from_content(tail),
        layouts,
    };
    let manifest = match packs.map(create_index) {
        Some(index) => postcard::to_vec(&(FORMAT_VERSION, stored, index)),
        None => postcard::to_vec(&(SINGLE_FILE_FORMAT_VERSION, stored)),
    };
    let sequence = previous.map_or(0, |previous| previous.sequence + 1);
    encode_file(sequence, &manifest.expect("a manifest is serializable"), [tail])
}

/// Returns the file of a pack, and the range of `content` in it. It is like a publication of one document.
pub fn encode_pack(sequence: u64, content: &[u8]) -> (Extent, Vec<u8>) {
    let manifest = DocumentManifest {
        previous: None,
        documents: vec![DocumentHeader {
            key: String::new(),
            digest: Digest::from_content(content),
            length: content.len(),
        }],
    };
    let (file, encoded) = encode_file(sequence, &manifest.encode(), [content]);
    let extent = Extent {
        file,
        offset: (encoded.len() - content.len()) as u64,
        length: content.len() as u64,
    };
    (extent, encoded)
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
    let read_range = |offset: u64, length| Ok(&content[offset as usize..][..length]);
    Manifest::from_file(id, content)?.verify_body(content.len() as u64, read_range)
}

#[cfg(test)]
mod tests {
    use splitpath_report::ReportVersion;

    use super::*;
    use crate::body_writer::BodyWriter;

    #[test]
    fn detects_every_flipped_bit_and_truncation() {
        let (pack, content) = encode_pack(PublicationId::FIRST_PACK_SEQUENCE, b"content");
        check_damaged_files(pack.file, content);
        for packs in [None, Some(Vec::new())] {
            let mut body = BodyWriter::new(usize::MAX);
            let versions = [0, 3_600_000].map(ReportVersion::new_empty);
            let versions = versions.map(|ReportVersion { header, body: sections }| {
                (
                    body.append_version(&header.sections, sections.into(), Vec::new()),
                    header,
                )
            });
            let (id, content) = encode_publication(None, versions.into(), 0, packs, &body.tail);
            check_damaged_files(id, content);
        }
    }

    fn check_damaged_files(id: PublicationId, content: Vec<u8>) {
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
