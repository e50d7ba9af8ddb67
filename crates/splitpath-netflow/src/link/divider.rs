//! Divides the runs of one decoder among a tap's extra links, so that a record costs the same with any number of links.
//!
//! A link gets its rows of many messages as a few long runs. Of the other rows it needs only their traffic, which is
//! summed once for all links. See journal/design/link-groups.md.

use super::findings::{LinkFindings, RowClass};
use super::mapping::LinkOptions;
use super::row_store::RowStore;
use crate::observation::RouterPath;
use crate::{CoverageFindings, ExportedRun, Observation};
use hashbrown::HashMap;
use splitpath_record::{Address, ROW_CAPACITY};
use std::collections::BTreeMap;
use std::net::IpAddr;

/// A cache with this many paths is emptied.
const MAX_PATH_COUNT: usize = 1 << 18;
/// The link index of an interface that belongs to no extra link.
const NO_LINK: u32 = u32::MAX;

/// Which links need the rows with one `RouterPath`.
#[derive(Clone, Copy)]
struct PathRecipients {
    /// Distinct ones, with any `NO_LINK` last.
    link_indexes: [u32; 2],
    /// The mappings cannot be applied to the rows, so every link rejects them.
    is_rejected: bool,
    /// Their class for any other link that has an interface of their exporter.
    other_class: RowClass,
    /// For IPv4 and IPv6: the next row can decide which meter of its pair of interfaces counts.
    can_choose_meter: [bool; 2],
    is_reverse: bool,
}

/// Rows that a [`RunDivider`] has stored, each with the index of a link that needs it.
#[derive(Default)]
pub struct DividedRows {
    entries: Vec<[u32; 2]>,
    /// They must reach their links before any later rows do. A restarted link decodes the same input in its order of
    /// arrival, and must then count the same meters.
    pub is_ordered: bool,
}

impl DividedRows {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Moves the rows of `later` here.
    pub fn append_rows(&mut self, later: &mut Self) {
        self.entries.append(&mut later.entries);
        self.is_ordered |= std::mem::take(&mut later.is_ordered);
    }
}

#[derive(Default)]
pub struct RunDivider {
    /// Only its mappings are used.
    options: LinkOptions,
    link_indexes: HashMap<String, u32>,
    /// By exporter.
    recipients: HashMap<Option<Address>, HashMap<RouterPath, PathRecipients>>,
    path_count: usize,
    store: RowStore,
    /// By sender, that of all rows, as a link without any of them counts it.
    traffic: BTreeMap<Option<IpAddr>, LinkFindings>,
    /// By link index, the share of `traffic` that the link has got as rows.
    own_traffic: Vec<LinkFindings>,
    /// By link index, the number of its stored rows.
    row_counts: Vec<u32>,
    /// After `sort_rows`, the indexes of those rows by link, and where those of each link end.
    sorted_indexes: Vec<u32>,
    sorted_ends: Vec<u32>,
}

impl RunDivider {
    /// All `links` must have the same mappings and distinct names. The link with the tap's name gets no rows, because it
    /// counts the bytes of all interfaces. The divider must be clear.
    pub fn set_links<'a>(&mut self, links: impl Iterator<Item = &'a LinkOptions>) {
        let links = Vec::from_iter(links);
        self.options = links.first().copied().cloned().unwrap_or_default();
        let names = links.iter().map(|link| link.extra_link_name().map(str::to_owned));
        self.link_indexes = (names.zip(0..))
            .filter_map(|(name, index)| Some((name?, index)))
            .collect();
        self.own_traffic.resize_with(links.len(), LinkFindings::default);
        self.row_counts.resize(links.len(), 0);
        (self.recipients, self.path_count) = <_>::default();
    }

    /// Returns false if the links must get whole runs.
    pub fn can_divide(&self) -> bool {
        !self.options.mappings().is_empty()
    }

    /// Returns the most rows that one link has had since `clear`.
    pub fn get_max_row_count(&self) -> usize {
        self.row_counts.iter().copied().max().unwrap_or(0) as usize
    }

    /// Stores the rows of `run` that any link needs, and appends them to `divided`.
    pub fn divide_run(&mut self, run: &ExportedRun, divided: &mut DividedRows) {
        if self.path_count >= MAX_PATH_COUNT {
            (self.recipients, self.path_count) = <_>::default();
        }
        let source_index = self.store.add_source(run);
        let run = &*self.options.apply_stated_exporter(run);
        let recipients = self.recipients.entry(run.exporter).or_default();
        let mut other_classes = [RowClass::Elsewhere; ROW_CAPACITY];
        for &row in run.records.rows {
            let found = recipients.entry(run.get_path(row)).or_insert_with(|| {
                self.path_count += 1;
                find_recipients(&run.get_observation(row), &self.options, &self.link_indexes)
            });
            other_classes[row.index()] = found.other_class;
            if found.link_indexes[0] == NO_LINK && !found.is_rejected {
                continue;
            }
            let is_ipv6 = !run.records.columns.addresses[0][row.index()].is_ipv4();
            let can_choose_meter = &mut found.can_choose_meter[usize::from(is_ipv6)];
            divided.is_ordered |= *can_choose_meter;
            // Any reverse half can merge two classes of its pair.
            *can_choose_meter &= found.is_reverse;
            let row_index = self.store.push_row(run, source_index, row, found.other_class);
            let mut add_entry = |link_index: u32| {
                divided.entries.push([link_index, row_index]);
                self.row_counts[link_index as usize] += 1;
            };
            match found.link_indexes {
                [NO_LINK, _] => self.link_indexes.values().copied().for_each(add_entry),
                [link_index, NO_LINK] => add_entry(link_index),
                link_indexes => link_indexes.into_iter().for_each(add_entry),
            }
        }
        (self.traffic.entry(run.stream.exporter).or_default()).add_traffic(run, Some(&other_classes));
    }

    /// Takes the rows that `emit_rows` then emits.
    pub fn sort_rows(&mut self, DividedRows { entries, .. }: DividedRows) {
        let ends = &mut self.sorted_ends;
        ends.clear();
        ends.resize(self.row_counts.len() + 1, 0);
        entries
            .iter()
            .for_each(|&[link_index, _]| ends[link_index as usize + 1] += 1);
        (1..ends.len()).for_each(|index| ends[index] += ends[index - 1]);
        self.sorted_indexes.resize(entries.len(), 0);
        for [link_index, row_index] in entries {
            self.sorted_indexes[ends[link_index as usize] as usize] = row_index;
            ends[link_index as usize] += 1;
        }
    }

    /// Calls `emit_run` with the sorted rows of `link_index`, in their order.
    pub fn emit_rows(&mut self, link_index: usize, mut emit_run: impl FnMut(&ExportedRun)) {
        let start = (link_index.checked_sub(1)).map_or(0, |index| self.sorted_ends[index]);
        let range = start as usize..self.sorted_ends[link_index] as usize;
        self.store.emit_rows(&self.sorted_indexes, range, |run, other_classes| {
            emit_run(run);
            (self.own_traffic[link_index]).add_traffic(&self.options.apply_stated_exporter(run), Some(other_classes));
        });
    }

    /// Returns the senders that have traffic for `add_sender_traffic`.
    pub fn iter_senders(&self) -> impl Iterator<Item = Option<IpAddr>> {
        self.traffic.keys().copied()
    }

    /// Adds the traffic of all rows of `sender` to the `findings` of an extra link. `remove_own_traffic` must follow.
    pub fn add_sender_traffic(&self, sender: Option<IpAddr>, options: &LinkOptions, findings: &mut CoverageFindings) {
        findings.add_other_traffic(&self.traffic[&sender].coverage, |exporter| {
            options.has_interface(exporter)
        });
    }

    /// Removes from `findings` the traffic of the emitted rows of `link_index`, which it has got twice.
    pub fn remove_own_traffic(&mut self, link_index: usize, findings: &mut CoverageFindings) {
        findings.remove_traffic(std::mem::take(&mut self.own_traffic[link_index].coverage));
    }

    /// Removes the traffic and the stored rows, which must have been emitted.
    pub fn clear(&mut self) {
        self.traffic.clear();
        self.store.clear();
        self.row_counts.fill(0);
    }
}

#[cold]
fn find_recipients(
    observation: &Observation,
    options: &LinkOptions,
    link_indexes: &HashMap<String, u32>,
) -> PathRecipients {
    let result = options.find_crossed_mappings(observation);
    let mappings = result.unwrap_or_default();
    let [ingress, egress] = mappings.map(|mapping| link_indexes.get(mapping?.link()?).copied());
    let mut link_indexes = [ingress, egress.filter(|_| egress != ingress)].map(|index| index.unwrap_or(NO_LINK));
    link_indexes.sort_unstable();
    PathRecipients {
        link_indexes,
        is_rejected: result.is_err(),
        other_class: match result {
            Ok(_) => RowClass::for_other_link(observation, mappings.map(|mapping| mapping.is_some())),
            Err(_) => RowClass::Elsewhere,
        },
        can_choose_meter: [result.is_ok() && observation.metering_point.is_some(); 2],
        is_reverse: observation.is_reverse,
    }
}
