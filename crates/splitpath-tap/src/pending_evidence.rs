//! Applies the coverage function in the tap while the cluster cannot save evidence, which it does from version 5 on.
//!
//! Until then the evidence is a trailer of the position, and the function's result is sent as the tap's own marks. The first
//! batch at version 5 retracts them and saves the evidence. See journal/design/evidence-before-upgrade.md.

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};
use splitpath_proof::{BatchContext, Conditions, LinkProof, RangeHistory, unite_marks};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{
    BatchBuilder, Closure, CoverageEvidence, LinkExporters, MessageRange, SequenceSet, append_mark_changes,
};
use std::collections::BTreeMap;

/// Follows the trailer's content and its length. 0.4.0 ignores such bytes, and then never retracts the marks.
const TRAILER_MAGIC: &[u8] = b"\xffPROOF\xff\x01";
/// Bounds a position. After this many further ranges and assumptions, the marks so far become permanent.
const MAX_ADDED_ITEM_COUNT: usize = 512;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PendingEvidence {
    evidence: CoverageEvidence,
    /// The number of ranges with which `evidence` has begun.
    initial_range_count: usize,
    /// See [`Conditions::ranges_from_ms`].
    ranges_from_ms: u64,
    /// The end of the last interval with a record. Later ones are unmeasured, and need no mark.
    records_until_ms: u64,
    /// The intervals with a mark that can be retracted.
    marked_ms: SequenceSet,
    /// The number of the link's withdrawals that preceded those marks.
    withdrawal_count: usize,
}

/// Returns `position` without the trailer, and the trailer's content.
pub(crate) fn split_evidence(position: &Bytes) -> (Bytes, Option<&[u8]>) {
    let parts = position.strip_suffix(TRAILER_MAGIC).and_then(|rest| {
        let (rest, length) = rest.split_last_chunk()?;
        rest.split_at_checked(rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?)
    });
    match parts {
        Some((source_position, content)) => (position.slice_ref(source_position), Some(content)),
        None => (position.clone(), None),
    }
}

impl PendingEvidence {
    /// Continues the evidence of `position`, which was saved with `watermark_ms`. If it has none, the proof begins with
    /// `last_messages`, those with which a release without ranges has stopped.
    pub fn resume_from(position: &Bytes, watermark_ms: u64, last_messages: Vec<MessageRange>) -> anyhow::Result<Self> {
        if let Some(content) = split_evidence(position).1 {
            return Ok(postcard::from_bytes(content)?);
        }
        let export_times_ms = last_messages.iter().map(|range| *range.export_time_ms.start());
        Ok(Self {
            ranges_from_ms: export_times_ms.fold(watermark_ms, u64::min),
            initial_range_count: last_messages.len(),
            evidence: CoverageEvidence {
                ranges: last_messages,
                ..<_>::default()
            },
            ..Self::default()
        })
    }

    fn count_items(&self) -> usize {
        self.evidence.ranges.len() + self.evidence.assumptions.len()
    }

    /// Returns the position to save for `source_position`.
    pub fn extend_position(&self, source_position: &Bytes) -> Bytes {
        if self.count_items() == 0 {
            return source_position.clone();
        }
        let mut position = source_position.to_vec();
        postcard::to_extend(self, &mut position).expect("the evidence is serializable");
        position.put_u32_le((position.len() - source_position.len()) as u32);
        position.extend(TRAILER_MAGIC);
        position.into()
    }

    /// Takes the link's current `withdrawal_count`. A withdrawal removes marks, whose retraction would cancel others.
    pub fn set_withdrawal_count(&mut self, withdrawal_count: usize) {
        if std::mem::replace(&mut self.withdrawal_count, withdrawal_count) != withdrawal_count {
            self.finalize_marks();
        }
    }

    /// Makes the marks permanent, and keeps only each stream's last range, which its next one must continue.
    fn finalize_marks(&mut self) {
        let mut last_ranges = BTreeMap::<_, MessageRange>::new();
        self.evidence.ranges.sort_by_key(|range| *range.export_time_ms.end());
        for mut range in self.evidence.ranges.drain(..) {
            if let Some(earlier) = last_ranges.remove(&range.stream) {
                range.record_time_ms = range.record_time_ms.or(earlier.record_time_ms);
                range.max_age_ms = splitpath_record::combine_ages_ms(range.max_age_ms, earlier.max_age_ms);
            }
            last_ranges.insert(range.stream, range);
        }
        self.initial_range_count = last_ranges.len();
        self.evidence.ranges.extend(last_ranges.into_values());
        self.evidence.assumptions.clear();
        self.marked_ms = SequenceSet::default();
    }

    /// Appends the evidence of the batch of `builder`, and removes it there.
    fn take_batch_evidence(&mut self, builder: &mut BatchBuilder) {
        let added = builder.take_evidence();
        if !added.ranges.is_empty() {
            // The other closures apply to all ranges of their batch, so they must not reach the later ones.
            (self.evidence.closures)
                .retain(|closure| matches!(closure, Closure::Retired { .. } | Closure::Interrupted { .. }));
        }
        self.evidence.ranges.extend(added.ranges);
        let assumptions = added.assumptions.into_iter();
        (self.evidence.assumptions).extend(assumptions.filter(|stated| !stated.value.is_applied_setting()));
        self.evidence.closures.extend(added.closures);
        self.evidence = self.evidence.take_joined();
    }

    /// Replaces the evidence of the batch of `builder` by marks. A stream whose last message precedes `watermark_ms` is silent.
    pub fn mark_unproven(&mut self, builder: &mut BatchBuilder, watermark_ms: u64) {
        if self.count_items() > self.initial_range_count + MAX_ADDED_ITEM_COUNT {
            self.finalize_marks();
        }
        self.take_batch_evidence(builder);
        let records_until_ms = builder.get_slices_ms().get_bounds().end.next_multiple_of(INTERVAL_MS);
        self.records_until_ms = self.records_until_ms.max(records_until_ms);
        let mut proof = LinkProof::default();
        let context = BatchContext {
            withdrawal_count: 0,
            watermark_ms,
        };
        proof.add_evidence(&self.evidence, context, &mut RangeHistory::default());
        let findings = proof.find_unproven(Conditions {
            exporters: &LinkExporters::default(),
            watermark_ms,
            ranges_from_ms: self.ranges_from_ms,
            disabled_rules: &[],
        });
        self.replace_marks(unite_marks(&findings).take_before(self.records_until_ms), builder);
    }

    /// Moves the evidence to the batch of `builder`, and retracts the marks, which the coordinator now derives from it.
    pub fn save_evidence(&mut self, builder: &mut BatchBuilder) {
        if self.count_items() > 0 {
            self.take_batch_evidence(builder);
            self.replace_marks(SequenceSet::default(), builder);
            builder.add_evidence(&mut self.evidence);
            builder.add_closure(Closure::Upgrade {
                ranges_from_ms: self.ranges_from_ms,
            });
        }
    }

    fn replace_marks(&mut self, marked_ms: SequenceSet, builder: &mut BatchBuilder) {
        let mut changes = Vec::new();
        append_mark_changes(&self.marked_ms, &marked_ms, &mut changes);
        (changes.into_iter()).for_each(|change| builder.add_quality(change.time_ms, change.quality));
        self.marked_ms = marked_ms;
    }
}
