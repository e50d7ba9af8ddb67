//! Decides which bytes a new version adds to the body of its publication, and cuts that body into packs. No I/O of its own.

use anyhow::Result;
use bytes::Bytes;
use splitpath_record::Digest;
use splitpath_report::{Addend, Section, SectionReader, encode_addend};
use splitpath_runtime::get_limits;

use crate::body::{Part, VersionLayout};
use crate::catalog::ArchivedVersion;

/// A section below this share of a pack is always stored again, because a part costs a read and space in the manifest.
const MIN_REUSED_SIZE_DIVISOR: usize = 2048;

/// The most bytes of a body that one file has, from cluster version 6 on.
pub fn get_max_pack_bytes() -> usize {
    2 * get_limits().target_transfer_bytes
}

/// How one section is stored: as the sum of parts of earlier publications and of new bytes.
#[derive(Default)]
pub struct SectionPlan {
    pub kept_parts: Vec<Part>,
    /// Empty if `kept_parts` are the section. Without `kept_parts`, the whole section is added instead.
    pub addend: Bytes,
}

fn is_reusable(section: &Section) -> bool {
    section.length >= (get_max_pack_bytes() / MIN_REUSED_SIZE_DIVISOR) as u64
}

pub fn may_reuse_sections(previous: &ArchivedVersion) -> bool {
    previous.get_publication().is_some() && previous.get_header().sections.iter().any(is_reusable)
}

/// Returns a plan for each of the `sections` in the `body` of a new version, which reuses what `previous` stores.
pub fn plan_sections(sections: &[Section], body: &Bytes, previous: &ArchivedVersion) -> Result<Vec<SectionPlan>> {
    let mut plans = Vec::new();
    for section in sections {
        let old_section = (previous.get_header().sections.iter())
            .find(|old| old.kind == section.kind && is_reusable(old) && is_reusable(section));
        let mut kept_parts = old_section.map_or_else(Vec::new, |old| previous.list_parts(old));
        plans.push(match old_section {
            Some(old) if old.digest == section.digest => SectionPlan {
                kept_parts,
                addend: Bytes::new(),
            },
            Some(_) if section.kind.has_parts() => {
                let parts = previous.read_parts(&kept_parts)?.into_iter().map(Bytes::from);
                let addend = encode_addend(section.kind, &body.slice(section.get_range()), parts.collect())?;
                addend.map_or_else(SectionPlan::default, |Addend { kept_count, content }| {
                    kept_parts.truncate(kept_count);
                    SectionPlan {
                        kept_parts,
                        addend: content,
                    }
                })
            }
            _ => SectionPlan::default(),
        });
    }
    Ok(plans)
}

/// The part of a body that is not stored yet.
pub struct BodyWriter {
    max_pack_bytes: usize,
    length: u64,
    /// The contents of the packs that are complete. The caller takes and stores them.
    pub full_packs: Vec<Bytes>,
    /// What follows all packs.
    pub tail: Vec<u8>,
}

impl BodyWriter {
    pub fn new(max_pack_bytes: usize) -> Self {
        Self {
            max_pack_bytes,
            length: 0,
            full_packs: Vec::new(),
            tail: Vec::new(),
        }
    }

    /// `plans` is empty, or a result of [`plan_sections`].
    pub fn append_version(&mut self, sections: &[Section], body: Bytes, plans: Vec<SectionPlan>) -> VersionLayout {
        let start = self.length;
        let is_contiguous = plans.iter().all(|plan| plan.kept_parts.is_empty());
        let mut plans = plans.into_iter();
        let mut parts = Vec::new();
        for section in sections {
            let SectionPlan { mut kept_parts, addend } = plans.next().unwrap_or_default();
            if kept_parts.is_empty() {
                let content = body.slice(section.get_range());
                kept_parts.push(self.append_part(content, section.digest));
            } else if !addend.is_empty() {
                let digest = Digest::from_content(&addend);
                kept_parts.push(self.append_part(addend, digest));
            }
            parts.push(kept_parts);
        }
        match is_contiguous {
            true => VersionLayout::Contiguous(start),
            false => VersionLayout::Parts(parts),
        }
    }

    /// Returns the next part, whose bytes the caller stores in packs of their own. It must precede all other parts.
    pub fn skip_part(&mut self, length: usize, digest: Digest) -> Part {
        let (offset, length) = (self.length, length as u64);
        self.length += length;
        Part {
            sequence: None,
            offset,
            length,
            digest,
        }
    }

    fn append_part(&mut self, mut content: Bytes, digest: Digest) -> Part {
        let part = self.skip_part(content.len(), digest);
        if self.tail.len() + content.len() > self.max_pack_bytes && !self.tail.is_empty() {
            self.full_packs.push(std::mem::take(&mut self.tail).into());
        }
        if content.len() <= self.max_pack_bytes {
            self.tail.extend_from_slice(&content);
            return part;
        }
        // A large table shares no pack with a summary, which differs in each attempt. So a new leader makes the same packs.
        while !content.is_empty() {
            (self.full_packs).push(content.split_to(self.max_pack_bytes.min(content.len())));
        }
        part
    }
}
