//! Decides whether two classes of one interface pair have the same packets, and then gives them one choice of meter.
//!
//! The classes are the forward records and the reverse halves.
//! Only the first record of each class decides, because a wrong merge loses traffic, and later ones also match by chance.
//! A match of two different flow keys can itself be chance, so that merge is undone unless another match follows.

use super::class_samples::ClassSamples;
use super::copy_filter::Meter;
use super::findings::LinkFindings;
use super::meter_history::METER_TIMEOUT_MS;
use super::pair_state::PairState;
use super::record_signature::{MAX_TRANSIT_MS, MIN_DECISIVE_BYTES, RecordSignature};
use serde::{Deserialize, Serialize};
use splitpath_record::{Address, Record};

/// For each class. They span `METER_TIMEOUT_MS` or more, so neither a lag nor a lost message hides all their copies.
const MERGE_SAMPLE_COUNT: usize = 64;

/// Samples of the records since a merge that no second match has confirmed.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct UnconfirmedMerge {
    /// The forward records and the reverse halves.
    samples: [Vec<RecordSignature>; 2],
    /// Covers the records of the merged class.
    time_ms: [u64; 2],
}

/// The first counted record of a class.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct FirstRecord {
    pub signature: Option<RecordSignature>,
    /// The class may have counted other records too.
    pub has_others: bool,
    /// A record that starts before this time can be the copy of the other class's first one.
    pub compared_until_ms: u64,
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
    pub fn create_signature(&self) -> RecordSignature {
        RecordSignature::new(&self.record, self.exporter)
    }

    /// Returns whether the record, which has `signature`, and the other class's `original` prove equal packets.
    fn is_decisive_match(
        &self,
        signature: &RecordSignature,
        original: &RecordSignature,
        class_samples: &ClassSamples,
    ) -> bool {
        let is_same_flow = signature.flow_hash == original.flow_hash && signature.has_equal_rate(original);
        let is_exact = signature.is_exact_copy(original);
        if signature.byte_count >= MIN_DECISIVE_BYTES {
            (is_exact || is_same_flow) && !signature.is_icmp
        } else {
            // If requests and replies have equal sizes, distinct connections from opposite sides have equal halves.
            is_exact && !signature.has_equal_ports() && !class_samples.has_symmetric_half(&self.record, self.exporter)
        }
    }

    /// Takes a record of the unmerged class `own`, and may merge the two classes. `other` comes with its pair index.
    pub fn compare_classes(
        &self,
        own: &mut PairState,
        mut other: Option<(usize, &mut PairState)>,
        class_samples: &ClassSamples,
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
                let is_decisive = |original: &_| self.is_decisive_match(&signature, original, class_samples);
                let candidates = class_samples
                    .iter_candidates(signature, *other_index)
                    .filter(|_| is_first);
                let mut originals = other.first_record.signature.into_iter().chain(candidates);
                if let Some(original) = originals.find(is_decisive) {
                    merge_class(own, other, findings);
                    own.unconfirmed_merge = (original.flow_hash != signature.flow_hash).then(|| {
                        Box::new(UnconfirmedMerge {
                            samples: <_>::default(),
                            time_ms: signature.times_ms,
                        })
                    });
                    other.has_unconfirmed_copies = own.unconfirmed_merge.is_some();
                    return;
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

    /// Takes a record of either class of an unconfirmed merge. A copy among the other class's samples confirms the merge.
    /// If the samples of both classes are complete without one, undoes it and marks the time of the dropped records.
    #[cold]
    pub fn verify_merge(&self, own: &mut PairState, other: &mut PairState, findings: &mut LinkFindings) {
        let is_merged_class = own.schedule.is_merged;
        let (merged, counted) = if is_merged_class { (own, other) } else { (other, own) };
        let Some(merge) = &mut merged.unconfirmed_merge else {
            counted.has_unconfirmed_copies = false;
            return;
        };
        let (signature, side) = (self.create_signature(), usize::from(self.meter.is_reverse));
        let [start_ms, end_ms] = signature.times_ms;
        if is_merged_class {
            merge.time_ms = [merge.time_ms[0].min(start_ms), merge.time_ms[1].max(end_ms)];
        }
        let is_copy = |sample: &RecordSignature| {
            signature.is_exact_copy(sample)
                || signature.flow_hash == sample.flow_hash && signature.has_equal_rate(sample)
        };
        // After a change of the counted meter, one schedule has the history of both classes.
        if merge.samples[1 - side].iter().any(is_copy) || counted.schedule.iter_changes().next().is_some() {
            merged.unconfirmed_merge = None;
            return;
        }
        let samples = &mut merge.samples[side];
        let is_distant = |sample: &RecordSignature| {
            sample.times_ms[1].abs_diff(end_ms) >= METER_TIMEOUT_MS / MERGE_SAMPLE_COUNT as u64
        };
        if samples.len() < MERGE_SAMPLE_COUNT && samples.iter().all(is_distant) {
            samples.push(signature);
        }
        if merge.samples.iter().all(|samples| samples.len() == MERGE_SAMPLE_COUNT) {
            findings.add_mark(merge.time_ms[0]..merge.time_ms[1]);
            (merged.schedule.is_merged, merged.unconfirmed_merge) = (false, None);
            // The first records must not merge the classes again when their file is sent again.
            for state in [merged, counted] {
                (state.first_record.signature, state.first_record.has_others) = (None, true);
            }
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
