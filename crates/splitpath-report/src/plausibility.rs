//! Traffic that is counted but cannot be real: impossible records, and intervals above a link's capacity.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use splitpath_record::time::{INTERVAL_MS, format_time};
use splitpath_record::{AlarmKind, LinkSettings, TapId, Timeline};

use crate::table::RunKey;
use crate::units::{compute_rate, format_bytes, format_quantity, format_rate};
use crate::version::{read_cell_section, read_tap_counters};
use crate::{ClassDetail, Counters, Dimensions, HourContent, SectionKind, SectionReader};
use splitpath_record::quote_argument;

pub(crate) const NOTE_PREFIX: &str = "Implausible traffic: ";
/// The bytes and packets of each interval, link and direction.
pub(crate) const SERIES_SECTION: SectionKind = SectionKind::Cells(Dimensions::new(true, true, ClassDetail::None));

/// Indexed by the discriminant of a `Direction`.
pub(crate) type DirectionBytes = [i128; 3];

/// Returns the least bytes that the busier direction has in an interval, if they exceed `capacity` in bit/s.
pub(crate) fn find_excess_bytes([unknown, inbound, outbound]: DirectionBytes, capacity: u64) -> Option<i128> {
    // Bytes without a direction can be divided in any way.
    let bytes = inbound.max(outbound).max((unknown + inbound + outbound) / 2);
    (bytes * 8000 > i128::from(capacity) * i128::from(INTERVAL_MS)).then_some(bytes)
}

/// One link's traffic that an operator should check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImplausibleTraffic {
    pub kind: AlarmKind,
    pub link: String,
    /// The cause and the remedy.
    pub message: String,
}

impl ImplausibleTraffic {
    /// `intervals` yields the start of each interval with impossible records, in ascending order, and their bytes.
    pub(crate) fn find_impossible_records(link: &str, intervals: impl Iterator<Item = (u64, u128)>) -> Option<Self> {
        let (starts_ms, byte_counts): (Vec<_>, Vec<_>) = intervals.unzip();
        let bytes = format_bytes(byte_counts.iter().sum::<u128>().cast_signed());
        Self::new(
            AlarmKind::ImpossibleRecord,
            link,
            &starts_ms,
            &format!("records that cannot be real ({bytes})"),
        )
    }

    /// `intervals` yields the start of each interval, in ascending order, and its bytes.
    pub(crate) fn find_capacity_excess(
        link: &str,
        capacities: &Timeline<u64>,
        intervals: impl Iterator<Item = (u64, DirectionBytes)>,
    ) -> Option<Self> {
        let excesses = intervals.filter_map(|(start_ms, bytes)| {
            let capacity = *capacities.get_value(start_ms)?;
            Some((start_ms, (find_excess_bytes(bytes, capacity)?, i128::from(capacity))))
        });
        let (starts_ms, loads): (Vec<_>, Vec<_>) = excesses.unzip();
        let (bytes, capacity) = loads.into_iter().max()?;
        let [rate, capacity] = [compute_rate(bytes, INTERVAL_MS), capacity].map(format_rate);
        let cause = format!("traffic above its capacity of {capacity} (up to {rate})");
        let mut excess = Self::new(AlarmKind::AboveCapacity, link, &starts_ms, &cause)?;
        excess.message += ". If the capacity is wrong, use `splitpath links set-capacity --from`";
        Some(excess)
    }

    /// The command covers only the first consecutive intervals, since the records between two such runs may be right.
    fn new(kind: AlarmKind, link: &str, starts_ms: &[u64], cause: &str) -> Option<Self> {
        let first_run = starts_ms.chunk_by(|left, right| left + INTERVAL_MS == *right).next()?;
        let Range { start, end } = first_run[0]..first_run[0] + first_run.len() as u64 * INTERVAL_MS;
        let [from, to] = [start, end].map(format_time);
        let message = format!(
            "link {link:?} has {cause} in {} from {from} on. The bytes count, in partial intervals, until they are withdrawn: \
             `splitpath records withdraw --tap {} --from {from} --to {to} --reason TEXT`",
            format_quantity(starts_ms.len() as u64, "interval"),
            quote_argument(link),
        );
        Some(Self {
            kind,
            link: link.to_owned(),
            message,
        })
    }

    pub(crate) fn to_note(&self) -> String {
        format!("{NOTE_PREFIX}{}.", self.message)
    }
}

/// Finds the implausible traffic in some hours.
#[derive(Default)]
pub struct PlausibilityCheck {
    tap_names: BTreeMap<TapId, String>,
    bytes: BTreeMap<TapId, BTreeMap<u64, DirectionBytes>>,
    impossible_bytes: BTreeMap<TapId, BTreeMap<u64, u128>>,
}

impl PlausibilityCheck {
    /// If a read fails, the check is unchanged.
    pub fn add_version<R: SectionReader>(&mut self, version: &R) -> Result<(), R::Error> {
        let (tap_names, table) = read_cell_section(version, SERIES_SECTION)?;
        let cells = table.unpack_runs(|_| true)?.cells;
        let (_, source_quality, _) = read_tap_counters(version)?;
        let hour = HourContent {
            tap_names,
            source_quality,
            ..HourContent::default()
        };
        self.add_hour(
            &hour,
            cells
                .into_iter()
                .map(|(key, counters)| ((key.interval, key.tap, key.direction), counters)),
        );
        Ok(())
    }

    fn add_hour(&mut self, hour: &HourContent, cells: impl Iterator<Item = (RunKey, Counters)>) {
        self.tap_names.extend(hour.tap_names.clone());
        for ((interval, tap, direction), counters) in cells {
            self.bytes
                .entry(tap)
                .or_default()
                .entry(interval.start_ms())
                .or_default()[direction as usize] += counters.bytes;
        }
        for ((interval, tap), quality) in hour
            .source_quality
            .iter()
            .filter(|(_, quality)| quality.impossible_records > 0)
        {
            self.impossible_bytes
                .entry(*tap)
                .or_default()
                .insert(interval.start_ms(), quality.impossible_bytes);
        }
    }

    pub fn finish(mut self, links: &LinkSettings) -> Vec<ImplausibleTraffic> {
        let mut findings = Vec::new();
        for (tap, link) in &self.tap_names {
            let impossible_bytes = self.impossible_bytes.remove(tap).unwrap_or_default();
            findings.extend(ImplausibleTraffic::find_impossible_records(
                link,
                impossible_bytes.into_iter(),
            ));
            if let (Some(capacities), Some(bytes)) = (links.capacities.get(link), self.bytes.remove(tap)) {
                findings.extend(ImplausibleTraffic::find_capacity_excess(
                    link,
                    capacities,
                    bytes.into_iter(),
                ));
            }
        }
        findings
    }
}

impl HourContent {
    /// Replaces the notes about implausible traffic with those that hold for this content and `links`.
    pub fn update_plausibility_notes(&mut self, links: &LinkSettings) {
        let mut check = PlausibilityCheck::default();
        let sums = (!links.capacities.is_empty()).then(|| self.sum_runs());
        check.add_hour(self, sums.into_iter().flatten());
        self.notes.retain(|note| !note.starts_with(NOTE_PREFIX));
        self.notes
            .extend(check.finish(links).iter().map(ImplausibleTraffic::to_note));
    }
}
