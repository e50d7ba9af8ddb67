//! Stores the large tables of an hour's ended intervals before it closes. See journal/design/early-parts.md.

use anyhow::Result;
use bytes::Bytes;
use splitpath_record::Digest;
use splitpath_report::{Section, SectionKind, encode_addend};
use splitpath_runtime::WorkClass;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::Archive;
use crate::body::Extent;
use crate::body_writer::{BodyWriter, SectionPlan, get_max_pack_bytes};
use crate::distribution::pace_transfer;
use crate::packs::PackPurpose;

/// Synced parts that the first version of an hour can use. Those that it does not use are garbage from then on.
pub struct EarlyParts {
    pub(crate) hour_start_ms: u64,
    parts: Vec<EarlyPart>,
}

struct EarlyPart {
    kind: SectionKind,
    content: Bytes,
    digest: Digest,
    packs: Vec<Extent>,
}

impl EarlyParts {
    /// The size from which a table is worth its own files.
    pub fn get_min_bytes() -> usize {
        get_max_pack_bytes()
    }

    /// Returns a plan for each of the `sections` in `content`, a new body that starts with the parts that those use, and
    /// the packs of these parts.
    pub(crate) fn plan_sections(
        self,
        sections: &[Section],
        content: &Bytes,
    ) -> Result<(Vec<SectionPlan>, BodyWriter, Vec<Extent>)> {
        let (mut plans, mut body, mut packs) = (Vec::new(), BodyWriter::new(get_max_pack_bytes()), Vec::new());
        for section in sections {
            let mut plan = SectionPlan::default();
            if let Some(part) = self.parts.iter().find(|part| part.kind == section.kind)
                && let target = content.slice(section.get_range())
                && let Some(addend) = encode_addend(section.kind, &target, vec![part.content.clone()])?
            {
                plan.kept_parts = vec![body.skip_part(part.content.len(), part.digest)];
                plan.addend = addend.content;
                packs.extend(&part.packs);
            }
            plans.push(plan);
        }
        Ok((plans, body, packs))
    }
}

impl Archive {
    /// Syncs the large ones of `sections` on enough nodes. The copies are paced until `pacing` is cancelled.
    pub async fn store_early_parts(
        &self,
        hour_start_ms: u64,
        mut sections: Vec<(SectionKind, Bytes)>,
        pacing: &CancellationToken,
    ) -> Result<EarlyParts> {
        let has_packs = self.control.get_state().cluster_version >= 6;
        sections.retain(|(_, content)| has_packs && content.len() >= EarlyParts::get_min_bytes());
        let mut parts = Vec::new();
        for (kind, content) in sections {
            let mut packs = Vec::new();
            let mut contents = (content.chunks(get_max_pack_bytes())).map(|chunk| content.slice_ref(chunk));
            while contents.len() > 0 {
                let started_at = Instant::now();
                let pack_count = if pacing.is_cancelled() { usize::MAX } else { 1 };
                let next = Vec::from_iter(contents.by_ref().take(pack_count));
                packs.extend(self.store_packs(PackPurpose::OpenHour(hour_start_ms), next).await?);
                (pacing.run_until_cancelled(pace_transfer(started_at, get_max_pack_bytes() as u64))).await;
            }
            let hashed = content.clone();
            let digest = (self.environment).run_blocking(WorkClass::Urgent, move || Digest::from_content(&hashed));
            let digest = digest.await;
            parts.push(EarlyPart {
                kind,
                content: content.clone(),
                digest,
                packs,
            });
        }
        Ok(EarlyParts { hour_start_ms, parts })
    }
}
