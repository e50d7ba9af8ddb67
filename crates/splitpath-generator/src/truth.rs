//! The expected report of a trace, and its comparison with an actual report.

use crate::Trace;
use crate::catalog::LabelIndex;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_record::Record;
use splitpath_record::time::{HOUR_MS, format_time};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::iter::Sum;
use std::ops::AddAssign;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TruthCounters {
    pub bytes: u128,
    pub packets: u128,
    pub flows: u64,
}

impl AddAssign for TruthCounters {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = Self {
            bytes: self.bytes + other.bytes,
            packets: self.packets + other.packets,
            flows: self.flows + other.flows,
        };
    }
}

fn sum_values<T: AddAssign + Default>(values: impl Iterator<Item = T>) -> T {
    let mut total = T::default();
    values.for_each(|value| total += value);
    total
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HourTruth {
    /// By label.
    pub rows: BTreeMap<String, TruthCounters>,
    /// By tap name.
    pub taps: BTreeMap<String, TruthCounters>,
}

/// What the simulated connections sent. The values of disjoint sets of taps add up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroundTruth {
    /// By the hour's start in Unix milliseconds.
    pub hours: BTreeMap<u64, HourTruth>,
    /// Before interval cuts.
    pub record_count: u64,
    /// The bytes of records whose other half crossed another link.
    pub split_bytes: u128,
    /// The part of `split_bytes` that the same rules would label wrongly at each tap, which sees one half only.
    pub one_half_mislabelled_bytes: u128,
    /// The bytes of all hours by remote AS. Empty without `--networks`.
    #[serde(default)]
    pub network_bytes: BTreeMap<u32, u128>,
}

impl AddAssign for GroundTruth {
    fn add_assign(&mut self, other: Self) {
        for (hour_ms, added) in other.hours {
            let hour = self.hours.entry(hour_ms).or_default();
            for (totals, added) in [(&mut hour.rows, added.rows), (&mut hour.taps, added.taps)] {
                added
                    .into_iter()
                    .for_each(|(name, counters)| *totals.entry(name).or_default() += counters);
            }
        }
        for (as_number, byte_count) in other.network_bytes {
            *self.network_bytes.entry(as_number).or_default() += byte_count;
        }
        self.record_count += other.record_count;
        self.split_bytes += other.split_bytes;
        self.one_half_mislabelled_bytes += other.one_half_mislabelled_bytes;
    }
}

impl Sum for GroundTruth {
    fn sum<I: Iterator<Item = Self>>(shares: I) -> Self {
        sum_values(shares)
    }
}

impl GroundTruth {
    /// Returns the bytes, packets and flows of all hours.
    pub fn compute_total(&self) -> TruthCounters {
        sum_values(self.hours.values().flat_map(|hour| hour.rows.values().copied()))
    }

    /// Returns a sentence on the bytes that would be labelled wrongly without the join.
    pub fn describe_one_half_error(&self) -> String {
        let compute_percent = |total: u128| 100.0 * self.one_half_mislabelled_bytes as f64 / total.max(1) as f64;
        format!(
            "A one-half classifier at each tap would mislabel {} bytes: {:.1}% of split traffic, {:.1}% of all traffic",
            self.one_half_mislabelled_bytes,
            compute_percent(self.split_bytes),
            compute_percent(self.compute_total().bytes)
        )
    }

    /// Returns the expected output of `report --format json`.
    pub fn format_report(&self) -> String {
        let convert_hour = |(&hour_ms, hour): (&u64, &HourTruth)| {
            let total = sum_values(hour.rows.values().copied());
            let HourTruth { rows, taps } = hour.clone();
            let convert_row = |(label, TruthCounters { bytes, packets, flows })| ReportRow {
                label,
                bytes,
                packets,
                flows,
            };
            let convert_tap = |(tap, TruthCounters { bytes, packets, .. })| ReportTap { tap, bytes, packets };
            ReportHour {
                hour: format_time(hour_ms),
                version: 1,
                total_bytes: total.bytes,
                total_packets: total.packets,
                rows: rows.into_iter().map(convert_row).collect(),
                taps: taps.into_iter().map(convert_tap).collect(),
            }
        };
        let hours: Vec<ReportHour> = self.hours.iter().map(convert_hour).collect();
        serde_json::to_string_pretty(&hours).expect("strings and integers are serializable") + "\n"
    }

    /// Returns a line for each counter of `report_json` that differs from the truth.
    pub fn find_differences(&self, report_json: &str) -> Result<Vec<String>> {
        compare_reports(&self.format_report(), report_json)
    }
}

#[derive(Serialize, Deserialize)]
struct ReportHour {
    hour: String,
    version: u64,
    total_bytes: u128,
    total_packets: u128,
    rows: Vec<ReportRow>,
    taps: Vec<ReportTap>,
}

#[derive(Serialize, Deserialize)]
struct ReportRow {
    label: String,
    bytes: u128,
    packets: u128,
    flows: u64,
}

#[derive(Serialize, Deserialize)]
struct ReportTap {
    tap: String,
    bytes: u128,
    packets: u128,
}

/// Returns a line for each counter that differs between two JSON reports. Versions and other fields are ignored, and
/// an absent counter is 0.
pub fn compare_reports(expected_json: &str, actual_json: &str) -> Result<Vec<String>> {
    let expected = flatten_report(expected_json).context("the expected report is invalid")?;
    let actual = flatten_report(actual_json).context("the actual report is invalid")?;
    let describe_difference = |name: &String| {
        let [expected, actual] = [&expected, &actual].map(|counters| counters.get(name).copied().unwrap_or(0));
        (expected != actual).then(|| format!("{name}: expected {expected}, actual {actual}"))
    };
    let names: BTreeSet<&String> = expected.keys().chain(actual.keys()).collect();
    Ok(names.into_iter().filter_map(describe_difference).collect())
}

fn flatten_report(json: &str) -> Result<BTreeMap<String, u128>> {
    let hours: Vec<ReportHour> = serde_json::from_str(json)?;
    ensure!(
        hours.is_sorted_by_key(|hour| &hour.hour),
        "the hours are not in ascending order"
    );
    let mut counters = BTreeMap::new();
    for hour in &hours {
        let rows = hour
            .rows
            .iter()
            .map(|row| (format!("row {}", row.label), [row.bytes, row.packets, row.flows.into()]));
        let taps = hour
            .taps
            .iter()
            .map(|tap| (format!("tap {}", tap.tap), [tap.bytes, tap.packets, 0]));
        for (subject, values) in rows
            .chain(taps)
            .chain([("total".to_owned(), [hour.total_bytes, hour.total_packets, 0])])
        {
            for (field, value) in ["bytes", "packets", "flows"].into_iter().zip(values) {
                let is_new = counters
                    .insert(format!("{} {subject} {field}", hour.hour), value)
                    .is_none();
                ensure!(is_new, "{} {subject} appears twice", hour.hour);
            }
        }
    }
    Ok(counters)
}

/// One tap's ground truth in a dense table, for the generator's inner loop.
pub(crate) struct TruthAccumulator {
    first_hour: u64,
    label_count: usize,
    /// By hour, then label.
    cells: Vec<TruthCounters>,
    network_bytes: HashMap<u32, u128>,
    /// Everything but `hours` and `network_bytes`.
    totals: GroundTruth,
}

impl TruthAccumulator {
    pub fn new(trace: &Trace) -> Self {
        let first_hour = trace.settings.start_ms / HOUR_MS;
        let hour_count = (trace.get_final_watermark_ms() / HOUR_MS - first_hour) as usize;
        let label_count = trace.catalog.labels.len();
        Self {
            first_hour,
            label_count,
            cells: vec![Default::default(); hour_count * label_count],
            network_bytes: HashMap::new(),
            totals: Default::default(),
        }
    }

    #[inline]
    fn get_cell(&mut self, label: LabelIndex, hour: u64) -> &mut TruthCounters {
        &mut self.cells[(hour - self.first_hour) as usize * self.label_count + usize::from(label)]
    }

    #[inline]
    pub fn add_flow(&mut self, label: LabelIndex, start_ms: u64) {
        self.get_cell(label, start_ms / HOUR_MS).flows += 1;
    }

    /// Adds a record of at most one hour, in proportion to its time in each hour.
    #[inline(always)]
    pub fn add_record(&mut self, label: LabelIndex, record: &Record) {
        let hour = record.start_ms / HOUR_MS;
        let boundary_ms = (hour + 1) * HOUR_MS;
        let totals = [record.byte_count, record.packet_count].map(u128::from);
        let [mut bytes, mut packets] = totals;
        if record.end_ms > boundary_ms {
            let [earlier_ms, duration_ms] =
                [boundary_ms, record.end_ms].map(|time_ms| u128::from(time_ms - record.start_ms));
            [bytes, packets] = totals.map(|total| total * earlier_ms / duration_ms);
            *self.get_cell(label, hour + 1) += TruthCounters {
                bytes: totals[0] - bytes,
                packets: totals[1] - packets,
                flows: 0,
            };
        }
        *self.get_cell(label, hour) += TruthCounters {
            bytes,
            packets,
            flows: 0,
        };
        self.totals.record_count += 1;
    }

    #[inline]
    pub fn add_network_bytes(&mut self, as_number: u32, byte_count: u64) {
        if as_number != 0 {
            *self.network_bytes.entry(as_number).or_default() += u128::from(byte_count);
        }
    }

    #[inline]
    pub fn add_split_bytes(&mut self, byte_count: u64, is_mislabelled: bool) {
        self.totals.split_bytes += u128::from(byte_count);
        self.totals.one_half_mislabelled_bytes += u128::from(byte_count * u64::from(is_mislabelled));
    }

    pub fn to_ground_truth(&self, labels: &[&str], tap_name: &str) -> GroundTruth {
        let mut truth = self.totals.clone();
        truth.network_bytes.extend(&self.network_bytes);
        for (cells, hour) in self.cells.chunks(self.label_count).zip(self.first_hour..) {
            for (&counters, &label) in cells
                .iter()
                .zip(labels)
                .filter(|(cell, _)| **cell != TruthCounters::default())
            {
                let hour = truth.hours.entry(hour * HOUR_MS).or_default();
                hour.rows.insert(label.to_owned(), counters);
                *hour.taps.entry(tap_name.to_owned()).or_default() += counters;
            }
        }
        truth
    }
}
