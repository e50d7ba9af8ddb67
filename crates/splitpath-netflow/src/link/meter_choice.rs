//! Applies a link's declared meters, and states which meters were counted where a direction has two.
//!
//! See journal/design/ambiguous-input.md.

use super::row_group::RowGroup;
use crate::{ExportedRun, MeteringPoint};
use serde::{Deserialize, Serialize};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{Assumption, ExporterProfile, LinkExporters, Meter, SequenceSet, StatedAssumption};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;

/// For each set of intervals. Beyond this, the shortest gaps are closed.
const MAX_RANGE_COUNT: usize = 64;
const POINTS: [MeteringPoint; 2] = [MeteringPoint::Ingress, MeteringPoint::Egress];

/// The records of one metering point, direction and address family.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct MeteredTraffic {
    pub point: MeteringPoint,
    pub is_outbound: bool,
    pub is_ipv6: bool,
}

/// What has decided whether a record counts.
#[derive(Clone, Copy, PartialEq)]
enum MeterDecision {
    Declared(Meter),
    CopyFilter { is_counted: bool },
}

impl MeteredTraffic {
    pub fn to_outbound(self) -> Self {
        Self {
            is_outbound: true,
            ..self
        }
    }

    /// Returns the declared value that counts only this point, and the one that counts only the other.
    fn get_meters(self) -> [Meter; 2] {
        match self.point {
            MeteringPoint::Ingress => [Meter::Ingress, Meter::Egress],
            MeteringPoint::Egress => [Meter::Egress, Meter::Ingress],
        }
    }

    fn create_assumption(self, decision: MeterDecision) -> Assumption {
        let [own, other] = self.get_meters();
        let meters: &[Meter] = match decision {
            MeterDecision::Declared(Meter::Both) => &[own, Meter::Both],
            MeterDecision::Declared(meter) if meter == other => &[other],
            MeterDecision::CopyFilter { is_counted: false } => &[other, Meter::Either],
            _ => &[own, Meter::Both, Meter::Either],
        };
        Assumption::Meter {
            is_outbound: self.is_outbound,
            is_ipv6: self.is_ipv6,
            compatible: meters.iter().map(|meter| meter.to_bit()).sum(),
        }
    }
}

struct DecidedRecords {
    traffic: MeteredTraffic,
    decision: MeterDecision,
    time_ms: Range<u64>,
    /// A meter is declared for the ends of records, because those of a removed one are exported after its removal.
    min_end_ms: u64,
}

/// The decisions about the records of one run.
pub(super) struct RunMeters<'a> {
    run: &'a ExportedRun<'a>,
    exporters: &'a LinkExporters,
    /// The profile of all records, or `None` if it changes within the run.
    common_profile: Option<Option<&'a ExporterProfile>>,
    decided: Vec<DecidedRecords>,
}

impl<'a> RunMeters<'a> {
    pub fn new(run: &'a ExportedRun<'a>, exporters: &'a LinkExporters) -> Self {
        let [first, last] =
            [run.summary.min_start_ms, run.summary.max_end_ms].map(|time_ms| find_profile(run, exporters, time_ms));
        Self {
            run,
            exporters,
            common_profile: (first.map(std::ptr::from_ref) == last.map(std::ptr::from_ref)).then_some(first),
            decided: Vec::new(),
        }
    }

    /// Returns the meter that is declared for a record of `traffic` with `end_ms`, unless the copy filter must choose.
    #[inline(always)]
    pub fn find_declared_meter(&self, traffic: MeteredTraffic, end_ms: u64) -> Option<Meter> {
        let profile = (self.common_profile).unwrap_or_else(|| find_profile(self.run, self.exporters, end_ms))?;
        (profile.get_meter(traffic.is_outbound, traffic.is_ipv6)).filter(|&meter| meter != Meter::Either)
    }

    pub fn has_common_profile(&self) -> bool {
        self.common_profile.is_some()
    }

    /// Returns whether records count. Without a `declared` meter, they do if the copy filter has found `is_original`.
    #[inline(always)]
    pub fn decide_records(
        &mut self,
        traffic: MeteredTraffic,
        declared: Option<Meter>,
        RowGroup {
            time_ms, min_end_ms, ..
        }: &RowGroup,
        is_original: bool,
    ) -> bool {
        let (decision, is_counted) = match declared {
            Some(meter) => (MeterDecision::Declared(meter), meter != traffic.get_meters()[1]),
            None => (
                MeterDecision::CopyFilter {
                    is_counted: is_original,
                },
                is_original,
            ),
        };
        match (self.decided.iter_mut()).find(|decided| (decided.traffic, decided.decision) == (traffic, decision)) {
            Some(decided) => {
                decided.min_end_ms = decided.min_end_ms.min(*min_end_ms);
                decided.time_ms = decided.time_ms.start.min(time_ms.start)..decided.time_ms.end.max(time_ms.end);
            }
            None => self.decided.push(DecidedRecords {
                traffic,
                decision,
                min_end_ms: *min_end_ms,
                time_ms: time_ms.clone(),
            }),
        }
        is_counted
    }
}

fn find_profile<'a>(run: &ExportedRun, exporters: &'a LinkExporters, time_ms: u64) -> Option<&'a ExporterProfile> {
    exporters.find_profile(
        run.stream.exporter,
        (run.stream.version > 0).then_some(run.stream.domain),
        time_ms,
    )
}

/// The intervals in which the copy filter has counted each metering point.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct MeterIntervals {
    /// By exporter and `is_outbound`, then by point and `is_ipv6`.
    counted_ms: BTreeMap<(Option<IpAddr>, bool), [[SequenceSet; 2]; 2]>,
}

impl MeterIntervals {
    /// Appends the assumptions behind the decisions of `meters`. The copy filter makes none while one point reports alone.
    pub fn add_run(&mut self, meters: RunMeters, assumptions: &mut Vec<StatedAssumption>) {
        let stream = meters.run.stream;
        for DecidedRecords {
            traffic,
            decision,
            time_ms,
            min_end_ms,
        } in meters.decided
        {
            let record_time_ms = time_ms.start..time_ms.end.max(time_ms.start + 1);
            if decision != (MeterDecision::CopyFilter { is_counted: true }) {
                assumptions.push(StatedAssumption {
                    stream,
                    export_time_ms: min_end_ms..=time_ms.end,
                    record_time_ms,
                    value: traffic.create_assumption(decision),
                });
                continue;
            }
            let counted_ms = self
                .counted_ms
                .entry((meters.run.exporter.map(Into::into), traffic.is_outbound))
                .or_default();
            let start_ms = record_time_ms.start / INTERVAL_MS * INTERVAL_MS;
            let intervals_ms = start_ms..record_time_ms.end.next_multiple_of(INTERVAL_MS);
            let own_ms = &mut counted_ms[traffic.point as usize][usize::from(traffic.is_ipv6)];
            if own_ms.find_first_missing(start_ms) < intervals_ms.end {
                own_ms.insert_range(intervals_ms.clone());
                *own_ms = own_ms.limit_range_count(MAX_RANGE_COUNT);
            }
            let other_point = POINTS[1 - traffic.point as usize];
            // A tunnel or a translation gives the same packets another family at the other point.
            for (other_ms, is_ipv6) in counted_ms[other_point as usize].iter().zip([false, true]) {
                if other_ms.is_empty() {
                    continue;
                }
                let other = MeteredTraffic {
                    point: other_point,
                    is_ipv6,
                    ..traffic
                };
                for shared_ms in other_ms.intersection(&intervals_ms.clone().into()).ranges() {
                    assumptions.extend([traffic, other].map(|traffic| StatedAssumption {
                        stream,
                        export_time_ms: shared_ms.start..=shared_ms.end - 1,
                        record_time_ms: shared_ms.clone(),
                        value: traffic.create_assumption(decision),
                    }));
                }
            }
        }
    }
}
