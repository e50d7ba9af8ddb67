//! Decides whether two classes of one interface pair have the same packets, and then gives them one choice of meter.
//!
//! The classes are the forward records and the reverse halves, or the discards of the ingress and of the egress meter.
//! Only the first records of each class decide, because a wrong merge loses traffic, and later ones also match by chance.

use super::copy_filter::Meter;
use super::cross_pair_copies::CrossPairDetector;
use super::findings::LinkFindings;
use super::pair_state::PairState;
use super::record_signature::{MAX_TRANSIT_MS, MIN_DECISIVE_BYTES, RecordSignature};
use crate::MeteringPoint;
use serde::{Deserialize, Serialize};
use splitpath_record::{Address, Record};

/// The egress meter can report this many discards before the first copy arrives, without a mark.
const MAX_LISTED_DISCARD_COUNT: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
struct ListedRecord {
    signature: RecordSignature,
    /// The `flow_hash` of the other class's record that was dropped as its copy.
    copy_hash: Option<u64>,
}

/// The first counted records of a class.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct FirstRecords {
    listed: Vec<ListedRecord>,
    /// The class may have counted records that are not listed.
    pub is_truncated: bool,
    /// A record that starts before this time can be the copy of one that the other class has listed.
    compared_until_ms: u64,
    /// The number of egress discards that were dropped as copies of sampled records.
    copy_count: usize,
}

impl FirstRecords {
    pub fn contains_signature(&self, signature: &RecordSignature) -> bool {
        self.listed.iter().any(|listed| listed.signature == *signature)
    }

    /// Returns whether `signature` is the copy of a listed record. Each has one copy, also if that is sent again.
    fn assign_copy(&mut self, signature: &RecordSignature) -> bool {
        let originals = self.listed.iter_mut().filter(|listed| {
            listed.signature.is_exact_copy(signature) && listed.copy_hash.is_none_or(|hash| hash == signature.flow_hash)
        });
        originals
            .max_by_key(|listed| (listed.copy_hash, listed.signature.flow_hash == signature.flow_hash))
            .map(|listed| listed.copy_hash = Some(signature.flow_hash))
            .is_some()
    }

    fn get_end_ms(&self) -> u64 {
        let ends_ms = self.listed.iter().map(|listed| listed.signature.times_ms[1]);
        ends_ms.max().map_or(0, |end_ms| end_ms + MAX_TRANSIT_MS + 1)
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
            && (!own.first_records.is_truncated
                || self.record.start_ms < own.first_records.compared_until_ms.max(own.schedule.premerge_ms.end))
    }

    fn is_egress_discard(&self) -> bool {
        self.meter.is_dropped && self.meter.point == MeteringPoint::Egress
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
        if self.meter.is_dropped {
            is_exact || is_same_flow && signature.count_equal_times(original) == 1
        } else if signature.byte_count >= MIN_DECISIVE_BYTES {
            (is_exact || is_same_flow) && !signature.is_icmp
        } else {
            // If requests and replies have equal sizes, distinct connections from opposite sides have equal halves.
            is_exact && !signature.has_equal_ports() && !detector.has_symmetric_half(&self.record, self.exporter)
        }
    }

    /// Takes a record of the unmerged class `own`, and may merge the two classes. Returns whether `other`, which comes
    /// with its pair index, has counted it.
    pub fn compare_classes(
        &self,
        own: &mut PairState,
        mut other: Option<(usize, &mut PairState)>,
        detector: &CrossPairDetector,
        findings: &mut LinkFindings,
    ) -> bool {
        let (meter, signature) = (self.meter, self.create_signature());
        if !own.schedule.is_counted(meter.point, self.record.end_ms) || own.first_records.contains_signature(&signature)
        {
            return false;
        }
        own.first_records.is_truncated |=
            own.first_records.listed.is_empty() && (own.latest_end_ms > 0 || own.has_copies);
        if let Some((other_index, other)) = &mut other
            && (other.schedule.is_merged || !other.schedule.is_counted(meter.point, self.record.end_ms))
            && self.match_other_class(&signature, own, (*other_index, other), detector, findings)
        {
            return true;
        }
        let first_records = &mut own.first_records;
        if !first_records.is_truncated && !own.schedule.is_merged {
            let max_count = if self.is_egress_discard() {
                MAX_LISTED_DISCARD_COUNT
            } else {
                1
            };
            if first_records.listed.len() < max_count {
                first_records.listed.reserve_exact(1);
                first_records.listed.push(ListedRecord {
                    signature,
                    copy_hash: None,
                });
            } else {
                first_records.is_truncated = true;
            }
        }
        if let Some((_, other)) = other {
            first_records.compared_until_ms = other.first_records.get_end_ms();
            other.first_records.compared_until_ms = first_records.get_end_ms();
        }
        false
    }

    fn match_other_class(
        &self,
        signature: &RecordSignature,
        own: &mut PairState,
        (other_index, other): (usize, &mut PairState),
        detector: &CrossPairDetector,
        findings: &mut LinkFindings,
    ) -> bool {
        let is_decisive = |original: RecordSignature| self.is_decisive_match(signature, &original, detector);
        if !other.schedule.is_merged {
            let is_listed = !own.first_records.is_truncated;
            let candidates = Vec::from_iter(
                detector
                    .iter_candidates(*signature, self.meter, other_index)
                    .filter(|_| is_listed),
            );
            let other_first = other.first_records.listed.first().map(|listed| listed.signature);
            if other_first.is_some_and(is_decisive)
                || own.first_records.listed.is_empty() && candidates.iter().copied().any(is_decisive)
            {
                // An ingress meter that reports the discards of the output also has those of the input.
                if self.meter.is_dropped && self.meter.point == MeteringPoint::Ingress {
                    merge_class(other, own, findings);
                } else {
                    merge_class(own, other, findings);
                    return false;
                }
            } else if self.is_egress_discard() && candidates.iter().any(|original| original.is_exact_copy(signature)) {
                own.first_records.copy_count += 1;
                if own.first_records.copy_count > own.first_records.listed.len() {
                    // The originals of the listed records were lost, or not sampled.
                    own.first_records.is_truncated = true;
                    merge_class(own, other, findings);
                }
                return true;
            } else {
                return self.meter.is_dropped && other.first_records.assign_copy(signature);
            }
        }
        if other.first_records.assign_copy(signature) {
            return true;
        }
        let [start_ms, end_ms] = signature.times_ms;
        let FirstRecords {
            listed, is_truncated, ..
        } = &other.first_records;
        let may_share_packets = |listed: &ListedRecord| {
            listed.copy_hash.is_none()
                && listed.signature.remote_hash == signature.remote_hash
                && listed.signature.overlaps_in_time(signature)
        };
        if own.schedule.premerge_ms.start <= end_ms
            && start_ms < own.schedule.premerge_ms.end
            && (*is_truncated || listed.is_empty() || listed.iter().any(may_share_packets))
        {
            findings.add_mark(start_ms..end_ms);
        }
        false
    }
}

/// Makes the schedule of `counted` apply to the records of `merged`.
fn merge_class(merged: &mut PairState, counted: &mut PairState, findings: &mut LinkFindings) {
    (merged.schedule.is_merged, merged.has_copies, counted.has_copies) = (true, true, true);
    let merged_ms = merged.history.get_counted_times();
    counted.schedule.premerge_ms = merged_ms.get_bounds();
    if merged.first_records.is_truncated {
        for time_ms in merged_ms.intersection(counted.history.get_counted_times()).ranges() {
            findings.add_mark(time_ms.clone());
        }
    }
}
