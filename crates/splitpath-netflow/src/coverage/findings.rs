//! What a part of the input has shown about a link's exporters.

use super::record_spans::RecordSpans;
use crate::ExportDomain;
use serde::{Deserialize, Serialize};
use splitpath_record::SequenceSet;
use splitpath_record::time::INTERVAL_MS;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::{Range, RangeInclusive};

/// A tap has no more sessions.
const MAX_DOMAIN_COUNT: usize = 512;
const MAX_UNMAPPED_NAME_COUNT: usize = 1 << 16;
const MAX_NAME_CHANGE_COUNT: usize = 16;
const MAX_NAME_BYTES: usize = 64;

/// The bytes of one domain's records in one interval.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DomainTraffic {
    pub total_bytes: u128,
    pub link_bytes: u128,
    /// Of records that are not on the link, and have an unknown interface that may be the link's.
    pub unknown_bytes: u128,
    /// Of records that are not on the link, and have no ingress or no egress interface field.
    #[serde(with = "splitpath_record::since_v4")]
    pub unstated_bytes: [u128; 2],
}

impl DomainTraffic {
    /// `other` has no `link_bytes`. It can exceed `self` only for a domain beyond `MAX_DOMAIN_COUNT`.
    fn subtract_traffic(&mut self, other: Self) {
        self.total_bytes = self.total_bytes.saturating_sub(other.total_bytes);
        self.unknown_bytes = self.unknown_bytes.saturating_sub(other.unknown_bytes);
        self.unstated_bytes = [0, 1].map(|side| self.unstated_bytes[side].saturating_sub(other.unstated_bytes[side]));
    }
}

impl std::ops::AddAssign for DomainTraffic {
    fn add_assign(&mut self, other: Self) {
        self.total_bytes += other.total_bytes;
        self.link_bytes += other.link_bytes;
        self.unknown_bytes += other.unknown_bytes;
        self.unstated_bytes = [0, 1].map(|side| self.unstated_bytes[side] + other.unstated_bytes[side]);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct AnnouncedName {
    pub name: String,
    /// The interval of its latest announcement.
    pub interval: u64,
}

/// Intervals are numbered from the Unix epoch.
#[derive(Debug, Default)]
pub(super) struct DomainFindings {
    pub traffic: BTreeMap<u64, DomainTraffic>,
    pub record_spans: RecordSpans,
    /// Some records are rows of another collector, which have no sequence numbers.
    pub has_rows: bool,
    /// The intervals in which the domain's sequence numbers have no gap.
    pub continuous_intervals: SequenceSet,
    /// The intervals in which it has inbound, and outbound, records of the link.
    pub direction_intervals: [SequenceSet; 2],
    /// The successive names of each mapped interface index.
    pub interface_names: BTreeMap<u32, Vec<AnnouncedName>>,
    /// For each name of another index, that index and the last two intervals with its announcement, or 0.
    pub unmapped_names: BTreeMap<String, (u32, [u64; 2])>,
}

impl DomainFindings {
    fn add_unmapped_name(&mut self, name: String, (index, intervals): (u32, [u64; 2])) {
        if self.unmapped_names.len() < MAX_UNMAPPED_NAME_COUNT || self.unmapped_names.contains_key(&name) {
            let known = self.unmapped_names.entry(name).or_insert((index, intervals));
            *known = (index, merge_last_intervals(known.1, intervals));
        }
    }
}

/// Returns the two latest distinct intervals of both arguments, each of which is in ascending order.
pub(super) fn merge_last_intervals(left: [u64; 2], right: [u64; 2]) -> [u64; 2] {
    let last = left[1].max(right[1]);
    let earlier = left.into_iter().chain(right).filter(|&interval| interval < last);
    [earlier.max().unwrap_or(0), last]
}

pub(super) fn escape_name(name: &[u8]) -> String {
    name[..name.len().min(MAX_NAME_BYTES)].escape_ascii().to_string()
}

#[derive(Debug, Default)]
pub struct CoverageFindings(pub(super) BTreeMap<ExportDomain, DomainFindings>);

impl CoverageFindings {
    fn open_domain(&mut self, domain: ExportDomain) -> Option<&mut DomainFindings> {
        (self.0.len() < MAX_DOMAIN_COUNT || self.0.contains_key(&domain)).then(|| self.0.entry(domain).or_default())
    }

    /// Adds the findings of the input that follows this one's.
    pub fn append_findings(&mut self, later: Self) {
        for (domain, added) in later.0 {
            let Some(findings) = self.open_domain(domain) else {
                continue;
            };
            for (interval, traffic) in added.traffic {
                *findings.traffic.entry(interval).or_default() += traffic;
            }
            findings.has_rows |= added.has_rows;
            findings.record_spans.merge_with(&added.record_spans);
            findings.continuous_intervals = findings.continuous_intervals.union(&added.continuous_intervals);
            findings.direction_intervals =
                [0, 1].map(|side| findings.direction_intervals[side].union(&added.direction_intervals[side]));
            for (index, names) in added.interface_names {
                findings.interface_names.entry(index).or_default().extend(names);
            }
            for (name, announcements) in added.unmapped_names {
                findings.add_unmapped_name(name, announcements);
            }
        }
    }

    /// Adds the traffic of `other`, which has no bytes of the link. Only its totals concern a link without an interface
    /// of their exporter.
    pub(crate) fn add_other_traffic(&mut self, other: &Self, has_interface: impl Fn(Option<IpAddr>) -> bool) {
        for (&domain, added) in &other.0 {
            let Some(findings) = self.open_domain(domain) else {
                continue;
            };
            let has_classes = |traffic: &DomainTraffic| traffic.unknown_bytes > 0 || traffic.unstated_bytes != [0; 2];
            let has_classes = (added.traffic.values().any(has_classes) || !added.record_spans.is_empty())
                && has_interface(domain.exporter);
            for (&interval, &traffic) in &added.traffic {
                *findings.traffic.entry(interval).or_default() += match has_classes {
                    true => traffic,
                    false => DomainTraffic {
                        total_bytes: traffic.total_bytes,
                        ..DomainTraffic::default()
                    },
                };
            }
            findings.has_rows |= added.has_rows;
            if has_classes {
                findings.record_spans.merge_with(&added.record_spans);
            }
        }
    }

    /// Undoes `add_other_traffic` for the records of `removed`.
    pub(crate) fn remove_traffic(&mut self, removed: Self) {
        for (domain, removed) in removed.0 {
            let Some(findings) = self.0.get_mut(&domain) else {
                continue;
            };
            for (interval, removed) in removed.traffic {
                (findings.traffic.entry(interval)).and_modify(|traffic| traffic.subtract_traffic(removed));
            }
        }
    }

    pub(crate) fn add_traffic(&mut self, domain: ExportDomain, interval: u64, traffic: DomainTraffic) {
        if let Some(findings) = self.open_domain(domain) {
            *findings.traffic.entry(interval).or_default() += traffic;
        }
    }

    pub(crate) fn add_rows(&mut self, domain: ExportDomain) {
        if let Some(findings) = self.open_domain(domain) {
            findings.has_rows = true;
        }
    }

    /// `intervals` are those of a record that may belong to the link.
    pub(crate) fn add_record_span(&mut self, domain: ExportDomain, intervals: RangeInclusive<u64>) {
        if let Some(findings) = self.open_domain(domain) {
            findings.record_spans.add_record(intervals);
        }
    }

    pub(crate) fn add_directions(&mut self, domain: ExportDomain, intervals: Range<u64>, has_directions: [bool; 2]) {
        if let Some(findings) = self.open_domain(domain) {
            for side in (0..2).filter(|&side| has_directions[side]) {
                findings.direction_intervals[side].insert_range(intervals.clone());
            }
        }
    }

    pub(crate) fn add_continuity(&mut self, domain: ExportDomain, export_ms: &RangeInclusive<u64>) {
        if let Some(findings) = self.open_domain(domain) {
            let intervals = export_ms.start() / INTERVAL_MS..export_ms.end() / INTERVAL_MS + 1;
            findings.continuous_intervals.insert_range(intervals);
        }
    }

    pub(crate) fn add_unmapped_name(&mut self, domain: ExportDomain, index: u32, name: &[u8], export_ms: u64) {
        if let Some(findings) = self.open_domain(domain) {
            findings.add_unmapped_name(escape_name(name), (index, [0, export_ms / INTERVAL_MS]));
        }
    }

    pub(crate) fn add_interface_name(&mut self, domain: ExportDomain, index: u32, name: &[u8], export_ms: u64) {
        if let Some(findings) = self.open_domain(domain) {
            let name = escape_name(name);
            let names = findings.interface_names.entry(index).or_default();
            names.truncate(MAX_NAME_CHANGE_COUNT);
            // The first announcement keeps its interval.
            let is_first = names.len() == 1;
            names.pop_if(|last| last.name == name && !is_first);
            let interval = export_ms / INTERVAL_MS;
            names.push(AnnouncedName { name, interval });
        }
    }
}
