//! Changes our measurement into the peer's one cause at a time, and records what each step does to the billable rate.

use std::ops::Range;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use splitpath_record::Direction;
use splitpath_record::time::INTERVAL_MS;
use splitpath_report::output::{compute_percent, compute_rate, format_quantity, format_variant};
use splitpath_report::range::{
    Coverage, DirectionRule, LinkSeries, MissingRule, QueryError, SampleCoverage, SampleSet,
};
use utoipa::ToSchema;

use super::fit::{MIN_FIT_INTERVAL_COUNT, find_alignment, find_framing};
use super::import::PeerSamples;
use crate::billing::{ContractTerms, clip_timeline};

const DIRECTIONS: [Direction; 2] = [Direction::In, Direction::Out];
/// Two samples agree if they differ by at most one part in this many.
const TOLERANCE_DIVISOR: i128 = 100;

/// Inbound and outbound bytes, in our orientation. `None` if the interval has no sample.
type IntervalBytes = Option<[i128; 2]>;

/// [`IntervalBytes`], and the bytes without a direction, which only the rule `sum` bills.
type BilledBytes = (IntervalBytes, i128);

/// Why a peer's billable rate differs from ours.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Dispute {
    pub link: String,
    /// Under our contract, or under the defaults of a statement.
    pub own_bits_per_second: i128,
    /// The invoiced rate, or else the one that the peer's samples give.
    pub peer_bits_per_second: i128,
    /// The peer's rate minus ours. It equals the sum of the causes and the unexplained rest.
    pub difference_bits_per_second: i128,
    /// Of our rate, like every percentage here.
    pub difference_percent: f64,
    /// The causes that were found, in the order in which they were applied.
    pub causes: Vec<DisputeCause>,
    pub unexplained_bits_per_second: i128,
    pub unexplained_percent: f64,
    pub peer_framing_bytes: u16,
    /// Positive if the peer's times are later than ours for the same traffic.
    pub time_shift_minutes: i64,
    /// The file's inbound traffic is our outbound. This result uses our orientation throughout.
    pub is_swapped: bool,
    pub peer_direction_rule: DirectionRule,
    pub notes: Vec<String>,
    /// Consecutive intervals that the causes do not reconcile, or that one side lacks.
    pub differing_ranges: Vec<DifferingRange>,
    pub samples: Vec<DisputeSample>,
    pub range: Coverage,
    /// The pattern of the unexplained rest, if it has one.
    pub unexplained_description: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DifferenceCause {
    Framing,
    TimeShift,
    MissingIntervals,
    DirectionRule,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DisputeCause {
    pub cause: DifferenceCause,
    pub description: String,
    /// What the cause adds to our billable rate.
    pub bits_per_second: i128,
    pub percent: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SampleAgreement {
    /// Within 1% in both directions, after the peer's framing and time shift.
    Agrees,
    Differs,
    /// The peer has no sample, or one of zero where we have traffic.
    PeerMissing,
    OwnMissing,
    BothMissing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DifferingRange {
    pub from: String,
    /// Exclusive.
    pub to: String,
    pub agreement: SampleAgreement,
    pub interval_count: u64,
}

/// One interval. Each pair of rates is inbound and outbound, in bits per second.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DisputeSample {
    pub time: String,
    pub agreement: SampleAgreement,
    pub own: Option<[i128; 2]>,
    pub peer: Option<[i128; 2]>,
    /// Ours with the peer's framing and time shift.
    pub adjusted: Option<[i128; 2]>,
}

pub(super) struct DisputeInput {
    pub link: String,
    pub terms: ContractTerms,
    /// Extends past the disputed range by the largest time shift.
    pub own: SampleSet,
    pub peer: PeerSamples,
    /// See [`ImportedSamples::wrap_interval_bytes`](super::ImportedSamples::wrap_interval_bytes).
    pub wrap_interval_bytes: Option<i128>,
    pub time_ms: Range<u64>,
    pub coverage: Coverage,
    pub invoiced_rate: Option<i128>,
    pub peer_direction_rule: Option<DirectionRule>,
}

/// The disputed range's intervals at each step from our measurement to the peer's.
struct Curves {
    own: Vec<IntervalBytes>,
    shifted: Vec<IntervalBytes>,
    peer: Vec<IntervalBytes>,
    /// Our samples under the contract's rule for unmeasured intervals: as billed, with the peer's framing, and with
    /// its time shift too.
    billed: [Vec<BilledBytes>; 3],
    /// Where `shifted` is inactive or unpublished. No rule makes a sample of zero there.
    is_inactive: Vec<bool>,
    /// Ours and the peer's in each interval that both have, unless ours is partial.
    complete_pairs: Vec<[[i128; 2]; 2]>,
    framing_bytes: u16,
    shift_minutes: i64,
    is_swapped: bool,
    notes: Vec<String>,
}

impl Curves {
    fn list_peer_bytes(&self) -> Vec<BilledBytes> {
        self.peer.iter().map(|&bytes| (bytes, 0)).collect()
    }
}

impl DisputeInput {
    pub fn analyze_dispute(self) -> Result<Dispute, QueryError> {
        let own_rule = self.terms.direction_rule;
        let curves = self.build_curves()?;
        let agreements: Vec<_> = curves
            .shifted
            .iter()
            .zip(&curves.peer)
            .map(|(own, peer)| compare_samples(*own, *peer))
            .collect();
        let count_intervals = |expected| agreements.iter().filter(|&&agreement| agreement == expected).count() as u64;
        let [peer_missing_count, own_missing_count] =
            [SampleAgreement::PeerMissing, SampleAgreement::OwnMissing].map(count_intervals);
        let own_rate = self.compute_billable_rate(&curves, &curves.billed[0], own_rule, MissingRule::Exclude);
        let own_rate = own_rate
            .filter(|_| count_intervals(SampleAgreement::Agrees) + count_intervals(SampleAgreement::Differs) > 0);
        let own_rate = own_rate.ok_or_else(|| {
            QueryError(format!(
                "the file and {:?} have no measured interval in common from {}",
                self.link,
                self.coverage.format_period()
            ))
        })?;

        let (peer_rule, peer_missing) = self.find_peer_rules(&curves);
        // Our samples, but with the peer's wherever one of us lacks the interval.
        let merged =
            agreements
                .iter()
                .zip(curves.billed[2].iter().zip(&curves.peer))
                .map(|(agreement, (own, peer))| match agreement {
                    SampleAgreement::Agrees | SampleAgreement::Differs => *own,
                    _ => (*peer, 0),
                });
        let merged: Vec<_> = merged.collect();
        let has_other_missing_rule = peer_missing != self.terms.missing && merged.contains(&(None, 0));
        let steps = [
            (curves.framing_bytes != self.terms.framing_bytes).then(|| {
                let description = format!(
                    "the peer adds {} bytes to each packet, and we add {}",
                    curves.framing_bytes, self.terms.framing_bytes
                );
                (
                    DifferenceCause::Framing,
                    description,
                    (&curves.billed[1], own_rule, MissingRule::Exclude),
                )
            }),
            (curves.shift_minutes != 0).then(|| {
                let relation = if curves.shift_minutes > 0 { "later" } else { "earlier" };
                let description = format!(
                    "the peer's times are {} min {relation} than ours",
                    curves.shift_minutes.abs()
                );
                (
                    DifferenceCause::TimeShift,
                    description,
                    (&curves.billed[2], own_rule, MissingRule::Exclude),
                )
            }),
            (peer_missing_count + own_missing_count > 0 || has_other_missing_rule).then(|| {
                let treatment = if peer_missing == MissingRule::Zero {
                    ", which it counts as zero"
                } else {
                    ""
                };
                let description = format!(
                    "the peer lacks {}{treatment}, and we lack {own_missing_count}",
                    format_quantity(peer_missing_count, "interval")
                );
                (
                    DifferenceCause::MissingIntervals,
                    description,
                    (&merged, own_rule, peer_missing),
                )
            }),
            (peer_rule != own_rule).then(|| {
                let description = format!(
                    "the peer bills {}, and we bill {}",
                    format_variant(&peer_rule),
                    format_variant(&own_rule)
                );
                (
                    DifferenceCause::DirectionRule,
                    description,
                    (&merged, peer_rule, peer_missing),
                )
            }),
        ];
        let mut explained_rate = own_rate;
        let causes = steps
            .into_iter()
            .flatten()
            .map(|(cause, description, (curve, rule, missing))| {
                let rate = self
                    .compute_billable_rate(&curves, curve, rule, missing)
                    .unwrap_or(explained_rate);
                let change = rate - std::mem::replace(&mut explained_rate, rate);
                DisputeCause {
                    cause,
                    description,
                    bits_per_second: change,
                    percent: compute_percent(change, own_rate),
                }
            });
        let causes = causes.collect();
        let peer_rate = self
            .invoiced_rate
            .or_else(|| self.compute_billable_rate(&curves, &curves.list_peer_bytes(), peer_rule, peer_missing))
            .unwrap_or(0);
        let (samples, differing_ranges) = self.list_samples(&curves, &agreements);
        Ok(Dispute {
            link: self.link,
            own_bits_per_second: own_rate,
            peer_bits_per_second: peer_rate,
            difference_bits_per_second: peer_rate - own_rate,
            difference_percent: compute_percent(peer_rate - own_rate, own_rate),
            causes,
            unexplained_bits_per_second: peer_rate - explained_rate,
            unexplained_percent: compute_percent(peer_rate - explained_rate, own_rate),
            unexplained_description: describe_constant_factor(&curves),
            peer_framing_bytes: curves.framing_bytes,
            time_shift_minutes: curves.shift_minutes,
            is_swapped: curves.is_swapped,
            peer_direction_rule: peer_rule,
            notes: curves.notes,
            differing_ranges,
            samples,
            range: self.coverage,
        })
    }

    fn build_curves(&self) -> Result<Curves, QueryError> {
        let context = &self.own.context;
        let series = self.own.sum_links(&self.own.selection);
        let disputed_series = self.own.sum_links(&clip_timeline(&self.own.selection, &self.time_ms));
        if let Some(cause) = disputed_series.describe_missing_directions(DirectionRule::Max) {
            return Err(QueryError(format!("a dispute compares directions, but {cause}")));
        }
        // These indexes continue past the published intervals, where only the peer can have samples.
        let to_index = |time_ms: u64| ((time_ms - context.published_ms.start) / INTERVAL_MS) as usize;
        let indexes = to_index(self.time_ms.start)..to_index(self.time_ms.end);
        let get_sample = |index: usize, framing_bytes: u16, missing: MissingRule| -> IntervalBytes {
            let get_bytes = |direction| {
                series.get_bytes(direction, index) + i128::from(framing_bytes) * series.get_packets(direction, index)
            };
            let is_comparable = indexes.contains(&index)
                || series.get_bytes(Direction::Unknown, index) * TOLERANCE_DIVISOR
                    <= DIRECTIONS.map(get_bytes).iter().sum();
            (missing.is_sample(*series.coverage.get(index)?) && is_comparable).then(|| DIRECTIONS.map(get_bytes))
        };
        let get_own = |index, framing_bytes| get_sample(index, framing_bytes, MissingRule::Exclude);
        let get_peer = |index| {
            self.peer
                .get(&context.get_start_ms(index))
                .copied()
                .filter(|_| indexes.contains(&index))
        };
        let compared_bytes = indexes
            .clone()
            .filter_map(|index| get_peer(index).and(get_own(index, 0)));
        if let Some((wrap_bytes, peak_bytes)) = self.wrap_interval_bytes.zip(compared_bytes.flatten().max())
            && peak_bytes >= wrap_bytes
        {
            let [wrap_rate, peak_rate] =
                [wrap_bytes, peak_bytes].map(|bytes| compute_rate(bytes, INTERVAL_MS) / 1_000_000);
            return Err(QueryError(format!(
                "the file's counters fit in 32 bits, which wrap unnoticed above {wrap_rate} Mbit/s, and {:?} reaches \
                 {peak_rate} Mbit/s; ask the peer for ifHCInOctets and ifHCOutOctets",
                self.link
            )));
        }
        let collect_values = |get_values: &dyn Fn(usize) -> IntervalBytes| -> Vec<_> {
            let values = (0..to_index(context.range.time_ms.end))
                .map(|index| get_values(index).filter(|values| *values != [0; 2]));
            values
                .map(|values| values.map(|values| values.map(|value| value as f64)))
                .collect()
        };
        // A partial interval lacks an unknown share of its bytes, so nothing is fitted on it.
        let is_partial = |index: usize| series.coverage.get(index) == Some(&SampleCoverage::Partial);
        let own_values = collect_values(&|index| get_own(index, 0).filter(|_| !is_partial(index)));
        let peer_values = collect_values(&get_peer);
        let packets = collect_values(&|index| {
            (!series.lacks_packet_counts(index..index + 1))
                .then(|| DIRECTIONS.map(|direction| series.get_packets(direction, index)))
        });
        let alignment = find_alignment(&own_values, &peer_values);
        let framing = find_framing(alignment, &own_values, &packets, &peer_values);
        let framing_bytes = framing
            .as_ref()
            .map_or(self.terms.framing_bytes, |framing| framing.byte_count);
        let orient_bytes = |[first, second]: [i128; 2]| {
            if alignment.is_swapped {
                [second, first]
            } else {
                [first, second]
            }
        };
        let complete_pairs = Vec::from_iter(indexes.clone().filter_map(|index| {
            let own_index = (index.checked_add_signed(-alignment.shift)).filter(|&index| !is_partial(index))?;
            Some([get_own(own_index, framing_bytes)?, orient_bytes(get_peer(index)?)])
        }));
        let notes = [
            (
                alignment.is_swapped,
                "The file's inbound traffic is our outbound. This comparison uses our directions.",
            ),
            (
                indexes.clone().any(is_partial),
                "Some of our intervals are partial. No cause is derived from them, and what they lack is part of the unexplained rest.",
            ),
            (
                complete_pairs.len() < MIN_FIT_INTERVAL_COUNT,
                "Both sides have less than an hour of complete intervals in common, which is too little to find framing, a time shift or a factor.",
            ),
            (
                packets.iter().all(Option::is_none),
                "Our records have no packet counts, so framing cannot be tested.",
            ),
            (
                framing.is_some_and(|framing| !framing.is_distinct),
                "A constant factor would explain the peer's samples as well as framing does, so check the framing with the peer.",
            ),
        ];
        let collect_curve = |shift: isize, framing_bytes, missing| -> Vec<_> {
            let get_shifted = |index: usize| get_sample(index.checked_add_signed(-shift)?, framing_bytes, missing);
            indexes.clone().map(get_shifted).collect()
        };
        let collect_billed = |(shift, framing_bytes): (isize, u16)| -> Vec<BilledBytes> {
            let samples = collect_curve(shift, framing_bytes, self.terms.missing).into_iter();
            let add_undirected = |(sample, index): (IntervalBytes, usize)| {
                let undirected_bytes = sample.and(index.checked_add_signed(-shift)).map_or(0, |index| {
                    series.get_bytes(Direction::Unknown, index)
                        + i128::from(framing_bytes) * series.get_packets(Direction::Unknown, index)
                });
                (sample, undirected_bytes)
            };
            samples.zip(indexes.clone()).map(add_undirected).collect()
        };
        let steps = [
            (0, self.terms.framing_bytes),
            (0, framing_bytes),
            (alignment.shift, framing_bytes),
        ];
        Ok(Curves {
            own: collect_curve(0, self.terms.framing_bytes, MissingRule::Exclude),
            shifted: collect_curve(alignment.shift, framing_bytes, MissingRule::Exclude),
            billed: steps.map(collect_billed),
            is_inactive: collect_curve(alignment.shift, 0, MissingRule::Zero)
                .iter()
                .map(Option::is_none)
                .collect(),
            peer: indexes.clone().map(|index| get_peer(index).map(orient_bytes)).collect(),
            complete_pairs,
            framing_bytes,
            shift_minutes: alignment.shift as i64 * (INTERVAL_MS / 60_000) as i64,
            is_swapped: alignment.is_swapped,
            notes: notes
                .into_iter()
                .filter(|(applies, _)| *applies)
                .map(|(_, note)| note.to_owned())
                .collect(),
        })
    }

    fn compute_billable_rate(
        &self,
        curves: &Curves,
        curve: &[BilledBytes],
        rule: DirectionRule,
        missing: MissingRule,
    ) -> Option<i128> {
        let coverage = curve.iter().zip(&curves.is_inactive).map(|sample| match sample {
            ((Some(_), _), _) => SampleCoverage::Measured,
            (_, false) => SampleCoverage::Unmeasured,
            (_, true) => SampleCoverage::Inactive,
        });
        let mut series = LinkSeries::new(coverage.collect());
        for (index, &(bytes, undirected_bytes)) in curve.iter().enumerate() {
            series.add_traffic(Direction::Unknown, index, undirected_bytes, 0);
            DIRECTIONS
                .into_iter()
                .zip(bytes.unwrap_or_default())
                .for_each(|(direction, bytes)| series.add_traffic(direction, index, bytes, 0));
        }
        series
            .find_billable_bytes(rule, self.terms.get_percentile(), missing, false)
            .map(|bytes| compute_rate(bytes, INTERVAL_MS))
    }

    /// Returns the rules under which the peer's samples come closest to its invoice. Ours win a tie.
    fn find_peer_rules(&self, curves: &Curves) -> (DirectionRule, MissingRule) {
        let assumed = (
            self.peer_direction_rule.unwrap_or(self.terms.direction_rule),
            self.terms.missing,
        );
        let Some(invoiced_rate) = self.invoiced_rate else {
            return assumed;
        };
        let rules = DirectionRule::value_variants()
            .iter()
            .copied()
            .filter(|&rule| self.peer_direction_rule.is_none_or(|given| given == rule));
        let candidates = [assumed.0]
            .into_iter()
            .chain(rules)
            .flat_map(|rule| [assumed.1, MissingRule::Exclude, MissingRule::Zero].map(|missing| (rule, missing)));
        let peer_bytes = curves.list_peer_bytes();
        // An invoice is rounded, so distances within 0.01% are a tie.
        let get_distance = |&(rule, missing): &_| {
            self.compute_billable_rate(curves, &peer_bytes, rule, missing)
                .unwrap_or(0)
                .abs_diff(invoiced_rate)
                .max(invoiced_rate.unsigned_abs() / 10_000)
        };
        // A rule that comes nearer without matching would explain by chance.
        candidates
            .min_by_key(get_distance)
            .filter(|rules| get_distance(rules) <= invoiced_rate.unsigned_abs() / 1000)
            .unwrap_or(assumed)
    }

    fn list_samples(
        &self,
        curves: &Curves,
        agreements: &[SampleAgreement],
    ) -> (Vec<DisputeSample>, Vec<DifferingRange>) {
        let format_start = |index: usize| {
            self.own
                .context
                .range
                .format_local_time(self.time_ms.start + index as u64 * INTERVAL_MS)
        };
        let samples = agreements.iter().enumerate().map(|(index, &agreement)| {
            let [own, peer, adjusted] = [&curves.own, &curves.peer, &curves.shifted]
                .map(|curve| curve[index].map(|bytes| bytes.map(|bytes| compute_rate(bytes, INTERVAL_MS))));
            DisputeSample {
                time: format_start(index),
                agreement,
                own,
                peer,
                adjusted,
            }
        });
        let mut end_index = 0;
        let ranges = agreements.chunk_by(SampleAgreement::eq).filter_map(|run| {
            end_index += run.len();
            let [from, to] = [end_index - run.len(), end_index].map(format_start);
            (run[0] != SampleAgreement::Agrees).then_some(DifferingRange {
                from,
                to,
                agreement: run[0],
                interval_count: run.len() as u64,
            })
        });
        (samples.collect(), ranges.collect())
    }
}

/// Describes the factor by which the peer's samples exceed our adjusted ones, if at least 95% share it.
fn describe_constant_factor(curves: &Curves) -> Option<String> {
    if curves.complete_pairs.len() < MIN_FIT_INTERVAL_COUNT {
        return None;
    }
    let pairs = (curves.complete_pairs.iter())
        .flat_map(|&[own, peer]| own.into_iter().zip(peer))
        .filter(|&(own, peer)| own > 0 && peer > 0);
    let mut percents: Vec<_> = pairs.map(|(own, peer)| compute_percent(peer - own, own)).collect();
    percents.sort_unstable_by(f64::total_cmp);
    let median = *percents.get(percents.len() / 2).filter(|median| median.abs() >= 0.1)?;
    let tolerance = f64::min(median.abs() / 5.0, 0.5 * (1.0 + median / 100.0));
    let share_percent = percents
        .iter()
        .filter(|&percent| (percent - median).abs() <= tolerance)
        .count()
        * 100
        / percents.len();
    let subject = match share_percent {
        100 => "every sample is".to_owned(),
        95.. => format!("{share_percent}% of the samples are"),
        _ => return None,
    };
    let relation = if median > 0.0 { "higher" } else { "lower" };
    Some(format!("{subject} {:.1}% {relation} than ours", median.abs()))
}

fn compare_samples(own: IntervalBytes, peer: IntervalBytes) -> SampleAgreement {
    let is_near = |(own, peer): (i128, i128)| (own - peer).abs() * TOLERANCE_DIVISOR <= own;
    match (own, peer) {
        (None, None) => SampleAgreement::BothMissing,
        (None, Some(_)) => SampleAgreement::OwnMissing,
        (Some(own), Some(peer)) if own.into_iter().zip(peer).all(is_near) => SampleAgreement::Agrees,
        (Some(_), None | Some([0, 0])) => SampleAgreement::PeerMissing,
        (Some(_), Some(_)) => SampleAgreement::Differs,
    }
}
