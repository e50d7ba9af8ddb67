//! Decides whether two classes of one interface pair have the same packets, and then gives them one choice of meter.
//!
//! The classes are the forward records and the reverse halves.
//! Only the first record of each class decides, because a wrong merge loses traffic, and later ones also match by chance.

use super::copy_filter::Meter;
use super::cross_pair_copies::CrossPairDetector;
use super::findings::LinkFindings;
use super::pair_state::PairState;
use super::record_signature::{MAX_TRANSIT_MS, MIN_DECISIVE_BYTES, RecordSignature};
use serde::{Deserialize, Serialize};
use splitpath_record::{Address, Record};

/// The first counted record of a class.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct FirstRecord {
    pub signature: Option<RecordSignature>,
    /// The class may have counted other records too.
    pub has_others: bool,
    /// A record that starts before this time can be the copy of the other class's first one.
    compared_until_ms: u64,
}

impl FirstRecord {
    fn get_end_ms(&self) -> u64 {
        self.signature
            .map_or(0, |signature| signature.times_ms[1] + MAX_TRANSIT_MS + 1)
    }
}

/// A record on the link, with its direction.
pub(super) struct MeteredRecord<'a> {
    pub record: Record<'a>,
    pub exporter: Option<Address>,
    pub meter: Meter,
}

impl MeteredRecord<'_> {
    /// Returns false if `compare_classes` can have no effect. `own` is the state of the record's class.
    #[inline(always)]
    pub fn needs_comparison(&self, own: &PairState) -> bool {
        !self.meter.is_filtered
            && (!own.first_record.has_others
                || self.record.start_ms < own.first_record.compared_until_ms.max(own.schedule.premerge_ms.end))
    }

    pub fn create_signature(&self) -> RecordSignature {
        RecordSignature::new(&self.record, self.exporter)
    }

    /// Returns whether the record, which has `signature`, and the other class's `original` prove equal packets.
    fn is_decisive_match(
        &self,
        signature: &RecordSignature,
        original: &RecordSignature,
        detector: &CrossPairDetector,
    ) -> bool {
        let is_same_flow = signature.flow_hash == original.flow_hash && signature.has_equal_rate(original);
        let is_exact = signature.is_exact_copy(original);
        if signature.byte_count >= MIN_DECISIVE_BYTES {
            (is_exact || is_same_flow) && !signature.is_icmp
        } else {
            // If requests and replies have equal sizes, distinct connections from opposite sides have equal halves.
            is_exact && !signature.has_equal_ports() && !detector.has_symmetric_half(&self.record, self.exporter)
        }
    }

    /// Takes a record of the unmerged class `own`, and may merge the two classes. `other` comes with its pair index.
    pub fn compare_classes(
        &self,
        own: &mut PairState,
        mut other: Option<(usize, &mut PairState)>,
        detector: &CrossPairDetector,
        findings: &mut LinkFindings,
    ) {
        let (meter, signature) = (self.meter, self.create_signature());
        if !own.schedule.is_counted(meter.point, self.record.end_ms) || own.first_record.signature == Some(signature) {
            return;
        }
        let is_first = own.first_record.signature.is_none() && own.latest_end_ms == 0 && !own.has_copies;
        match &mut other {
            Some((_, other)) if other.schedule.is_merged => {
                let [start_ms, end_ms] = signature.times_ms;
                let may_share_packets = |first: RecordSignature| {
                    first.remote_hash == signature.remote_hash && first.overlaps_in_time(&signature)
                };
                if own.schedule.premerge_ms.start <= end_ms
                    && start_ms < own.schedule.premerge_ms.end
                    && (other.first_record.has_others || other.first_record.signature.is_none_or(may_share_packets))
                {
                    findings.add_mark(start_ms..end_ms);
                }
            }
            Some((other_index, other)) if !other.schedule.is_counted(meter.point, self.record.end_ms) => {
                let is_decisive = |original| self.is_decisive_match(&signature, &original, detector);
                if other.first_record.signature.is_some_and(is_decisive)
                    || is_first && detector.iter_candidates(signature, *other_index).any(is_decisive)
                {
                    return merge_class(own, other, findings);
                }
            }
            _ => {}
        }
        if is_first {
            own.first_record.signature = Some(signature);
        }
        own.first_record.has_others |= !is_first;
        if let Some((_, other)) = other {
            own.first_record.compared_until_ms = other.first_record.get_end_ms();
            other.first_record.compared_until_ms = own.first_record.get_end_ms();
        }
    }
}

/// Makes the schedule of `counted` apply to the records of `merged`.
fn merge_class(merged: &mut PairState, counted: &mut PairState, findings: &mut LinkFindings) {
    (merged.schedule.is_merged, merged.has_copies, counted.has_copies) = (true, true, true);
    let merged_ms = merged.history.get_counted_times();
    counted.schedule.premerge_ms = merged_ms.get_bounds();
    if merged.first_record.has_others {
        for time_ms in merged_ms.intersection(counted.history.get_counted_times()).ranges() {
            findings.add_mark(time_ms.clone());
        }
    }
}
