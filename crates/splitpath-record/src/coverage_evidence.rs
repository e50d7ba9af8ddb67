//! What a batch contributes to the proof that its link's intervals are complete.

use crate::message_range::cover_times;
use crate::time::INTERVAL_MS;
use crate::{Assumption, ExportStream, MessageRange};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::{Range, RangeInclusive};

/// An upper bound of an encoded range or assumption.
pub(crate) const MAX_EVIDENCE_ITEM_BYTES: usize = 128;

/// An [`Assumption`] with the input to which it applies. Its times can precede those of its batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatedAssumption {
    pub stream: ExportStream,
    /// A profile must confirm `value` for all of this time.
    pub export_time_ms: RangeInclusive<u64>,
    /// This time is partial until it does.
    pub record_time_ms: Range<u64>,
    pub value: Assumption,
}

impl StatedAssumption {
    /// Adds the times of `other`, which has the same stream and value, unless they leave an interval out.
    fn try_extend(&mut self, other: &Self) -> bool {
        let get_intervals = |stated: &Self| {
            [
                *stated.export_time_ms.start()..*stated.export_time_ms.end(),
                stated.record_time_ms.start..stated.record_time_ms.end.saturating_sub(1),
            ]
            .map(|time_ms| time_ms.start / INTERVAL_MS..=time_ms.end / INTERVAL_MS)
        };
        let ([own_exports, own_records], [exports, records]) = (get_intervals(self), get_intervals(other));
        // A profile can change at any boundary, and must then confirm each side by itself.
        let is_extended = own_exports == exports
            && *own_records.start() <= records.end() + 1
            && *records.start() <= own_records.end() + 1;
        if is_extended {
            let start_ms = *self.export_time_ms.start().min(other.export_time_ms.start());
            self.export_time_ms = start_ms..=*self.export_time_ms.end().max(other.export_time_ms.end());
            self.record_time_ms.start = self.record_time_ms.start.min(other.record_time_ms.start);
            self.record_time_ms.end = self.record_time_ms.end.max(other.record_time_ms.end);
        }
        is_extended
    }
}

/// States that messages have ended for a known reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Closure {
    /// The watermark has reached `--until`.
    Until,
    /// From `--retired-exporter`. `None` stands for any value.
    Retired {
        address: Option<IpAddr>,
        domain: Option<u32>,
    },
    /// A live tap has stopped in order, so this and its earlier batches have all that it has received.
    Stop,
    /// No tap has listened for a while after the message of `export_ms`, so a later `Stop` does not end its stream.
    Interrupted {
        address: Option<IpAddr>,
        domain: u32,
        export_ms: u64,
    },
    /// The input without ranges has ended at this time, although the cluster version has risen later.
    Upgrade { ranges_from_ms: u64 },
    /// The batch ends within a message that has records in this withdrawn time. Its range may never follow.
    PartialMessage { start_ms: u64, end_ms: u64 },
    /// Undoes `Stop`: a standby can have received messages that this tap has not.
    Silence,
    /// Stands for a batch that was lost before its evidence was read. It can have had the next messages of any stream.
    LostBatch,
    /// Only a standby has received a message of about this export time, so the link's last message is no earlier.
    MissedMessage { export_ms: u64 },
}

/// The ranges, assumptions and closures of some input of one link.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoverageEvidence {
    pub ranges: Vec<MessageRange>,
    pub assumptions: Vec<StatedAssumption>,
    /// They follow `ranges`.
    pub closures: Vec<Closure>,
}

impl CoverageEvidence {
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.assumptions.is_empty() && self.closures.is_empty()
    }

    /// Removes the content, and returns it with consecutive ranges joined and equal assumptions merged.
    pub fn take_joined(&mut self) -> Self {
        let mut builder = EvidenceBuilder::default();
        builder.add_evidence(self);
        builder.take_evidence()
    }

    /// Keeps the capacity.
    #[inline]
    pub fn clear(&mut self) {
        self.ranges.clear();
        self.assumptions.clear();
        self.closures.clear();
    }
}

/// The evidence of the batch under construction.
#[derive(Default)]
pub struct EvidenceBuilder {
    /// In the order of their messages' arrival.
    ranges: BTreeMap<ExportStream, Vec<MessageRange>>,
    assumptions: BTreeMap<(ExportStream, Assumption), Vec<StatedAssumption>>,
    closures: Vec<Closure>,
}

impl EvidenceBuilder {
    /// Moves the content of `evidence` here. Returns by how many items this has grown.
    pub fn add_evidence(&mut self, evidence: &mut CoverageEvidence) -> usize {
        let mut added_count = 0;
        for range in evidence.ranges.drain(..) {
            let ranges = self.ranges.entry(range.stream).or_default();
            match ranges.last_mut() {
                Some(last)
                    if last.is_continued_by(&range) && last.get_record_intervals() == range.get_record_intervals() =>
                {
                    last.append_range(&range)
                }
                _ => {
                    ranges.push(range);
                    added_count += 1;
                }
            }
        }
        for stated in evidence.assumptions.drain(..) {
            let earlier = self.assumptions.entry((stated.stream, stated.value)).or_default();
            if !earlier.last_mut().is_some_and(|last| last.try_extend(&stated)) {
                earlier.push(stated);
                added_count += 1;
            }
        }
        evidence
            .closures
            .drain(..)
            .for_each(|closure| self.add_closure(closure));
        added_count
    }

    pub fn add_closure(&mut self, closure: Closure) {
        if !self.closures.contains(&closure) {
            self.closures.push(closure);
        }
    }

    pub fn take_evidence(&mut self) -> CoverageEvidence {
        let Self {
            ranges,
            assumptions,
            closures,
        } = std::mem::take(self);
        CoverageEvidence {
            ranges: ranges.values().flat_map(|ranges| join_ranges(ranges)).collect(),
            assumptions: assumptions.into_values().flatten().collect(),
            closures,
        }
    }
}

/// Joins the neighbours in `ranges` that continue each other, as far as a withdrawal can tell.
pub fn join_ranges(ranges: &[MessageRange]) -> Vec<MessageRange> {
    ranges
        .chunk_by(MessageRange::is_continued_by)
        .flat_map(join_chain)
        .collect()
}

/// Joins the consecutive ranges of `chain`, except before the first and after the last one with records in an interval.
/// A withdrawal of that interval then concerns no message that a resent file can rightly lack.
fn join_chain(chain: &[MessageRange]) -> Vec<MessageRange> {
    let mut intervals = None;
    let mut widens_intervals = |range: &MessageRange, is_first: bool| {
        let previous = intervals.take().filter(|_| !is_first);
        intervals = cover_times(previous.clone(), range.get_record_intervals());
        intervals != previous
    };
    let mut is_last_of_interval =
        Vec::from_iter((chain.iter().rev().enumerate()).map(|(index, range)| widens_intervals(range, index == 0)));
    let mut joined = Vec::<MessageRange>::new();
    let mut follows_cut = true;
    for (index, range) in chain.iter().enumerate() {
        let is_first_of_interval = widens_intervals(range, index == 0);
        match joined.last_mut() {
            Some(last) if !follows_cut && !is_first_of_interval => last.append_range(range),
            _ => joined.push(range.clone()),
        }
        follows_cut = is_last_of_interval.pop() == Some(true);
    }
    joined
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each message has a start number, an export time in seconds, and the interval of its one record.
    fn join_messages(messages: &[(u32, u64, Option<u64>)]) -> Vec<Range<u32>> {
        let ranges = messages.iter().map(|&(number, export_seconds, interval)| MessageRange {
            record_time_ms: interval.map(|interval| interval * INTERVAL_MS..interval * INTERVAL_MS + 1),
            ..MessageRange::from_message(
                <_>::default(),
                number..number.wrapping_add(1),
                export_seconds * 1000,
                [0; 6],
            )
        });
        let mut builder = EvidenceBuilder::default();
        builder.add_evidence(&mut CoverageEvidence {
            ranges: ranges.collect(),
            ..<_>::default()
        });
        Vec::from_iter(builder.take_evidence().ranges.into_iter().map(|range| range.sequence))
    }

    #[test]
    fn messages_join_across_a_wrap_but_not_across_a_gap_or_an_interval() {
        let messages = [(u32::MAX, 0), (0, 1), (2, 2), (3, 299), (4, 300)];
        let joined = join_messages(&messages.map(|(number, export_seconds)| (number, export_seconds, Some(0))));
        assert_eq!(
            joined,
            [
                Range {
                    start: u32::MAX,
                    end: 1
                },
                2..4,
                4..5
            ]
        );
    }

    #[test]
    fn ranges_end_at_the_first_and_the_last_record_of_each_interval() {
        let intervals = [
            None,
            Some(0),
            None,
            Some(0),
            Some(1),
            None,
            Some(0),
            Some(1),
            Some(1),
            None,
        ];
        let messages = Vec::from_iter((0..).zip(intervals).map(|(number, interval)| (number, 300, interval)));
        assert_eq!(join_messages(&messages), [0..1, 1..4, 4..7, 7..9, 9..10]);
    }

    #[test]
    fn assumptions_merge_only_within_one_interval_of_export_time() {
        let create_assumption = |export_ms: u64| StatedAssumption {
            stream: ExportStream::default(),
            export_time_ms: export_ms..=export_ms,
            record_time_ms: export_ms - 10..export_ms,
            value: Assumption::Cold,
        };
        let mut builder = EvidenceBuilder::default();
        builder.add_evidence(&mut CoverageEvidence {
            assumptions: [100, 200, INTERVAL_MS + 100].map(create_assumption).into(),
            ..<_>::default()
        });
        let merged = StatedAssumption {
            export_time_ms: 100..=200,
            record_time_ms: 90..200,
            ..create_assumption(100)
        };
        let expected = [merged, create_assumption(INTERVAL_MS + 100)];
        assert_eq!(builder.take_evidence().assumptions, expected);
    }
}
