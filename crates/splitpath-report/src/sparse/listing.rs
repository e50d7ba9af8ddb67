//! Chooses the values that a version lists, so that its size does not depend on the addresses in the traffic.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use splitpath_record::Digest;

use super::section::UnlistedValues;
use super::{SparseCells, SparseDimension, SparseSection, UNKNOWN_VALUE, UNLISTED_VALUE, read_sparse_table};
use crate::rollup::project_run_key;
use crate::run::{RunAdder, iter_cells, push_cell};
use crate::table::{CellTable, RunKey};
use crate::{ClassDetail, ClassId, Counters, Dimensions, HourContent, SectionKind, SectionReader, encode_versioned};

/// The indexes of `UNKNOWN_VALUE` and `UNLISTED_VALUE` in a section's values. The listed values follow them.
const UNKNOWN_INDEX: usize = 0;
const UNLISTED_INDEX: usize = 1;
const FIRST_LISTED_INDEX: usize = 2;
/// A coarser level that lists no further value is stored only if the finer one has this size, and twice its own.
const MIN_ROLLUP_SOURCE_BYTES: usize = 4096;
/// About what a section adds to the header of its version.
const SECTION_HEADER_BYTES: usize = 48;

pub(crate) type EncodedSections = Vec<(SectionKind, Vec<u8>)>;

/// What a version tells about its networks, if it does not list them all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublishedNetworks {
    listed_values: BTreeSet<u32>,
    unlisted: UnlistedValues,
    /// The version's own. They are stored again while the cells have `read_digests`.
    sections: EncodedSections,
    /// Of the traffic cells, and of the networks' cells that were read from `sections`.
    read_digests: [Digest; 2],
}

/// Divides all traffic among value indexes. Each run has one cell for each of its indexes, in ascending order.
struct IndexedTable<'a>(BTreeMap<(RunKey, &'a str), Vec<u8>>);

/// The values of an hour by descending bytes, with their bytes.
type Ranking = Vec<(u32, i128)>;

fn compute_digest(cells: &SparseCells) -> Digest {
    Digest::from_content(&postcard::to_vec(cells).expect("cells serialize to memory without errors"))
}

fn rank_values(cells: &SparseCells) -> Ranking {
    let mut sums = FxHashMap::<u32, i128>::default();
    for (value, counters) in cells.iter_runs().flat_map(|(.., cells)| cells) {
        *sums.entry(value).or_default() += counters.bytes;
    }
    sums.remove(&UNLISTED_VALUE);
    let mut ranking = Vec::from_iter(sums);
    ranking.sort_unstable_by_key(|&(value, byte_count)| (Reverse(byte_count), value));
    ranking
}

fn get_label(label: &str, level: Dimensions) -> &str {
    if level.class == ClassDetail::None { "" } else { label }
}

impl<'a> IndexedTable<'a> {
    /// A run of `cells` that is negative or exceeds its `traffic` is left out, so its traffic is unknown. That happens only
    /// where cells of different versions were combined after a loss of data.
    fn new(traffic: &'a CellTable, level: Dimensions, cells: &SparseCells, indexes: &FxHashMap<u32, usize>) -> Self {
        let mut totals = BTreeMap::<(RunKey, &str), Counters>::new();
        for (key, counters) in &traffic.cells {
            let label = get_label(&traffic.classes[key.class.index()].label, level);
            *totals
                .entry(((key.interval, key.tap, key.direction), label))
                .or_default() += *counters;
        }
        let mut runs = BTreeMap::from_iter(cells.iter_runs().map(|((_, key), label, run)| ((key, label), run)));
        let mut adder = RunAdder::default();
        let index_run = |(key, total): ((RunKey, &'a str), Counters)| {
            let mut unknown = total;
            for (value, counters) in runs.remove(&key).into_iter().flatten() {
                let index = indexes.get(&value).copied().unwrap_or(UNLISTED_INDEX);
                adder.add_cell(ClassId::from_index(index), counters);
                unknown += -counters;
            }
            adder.add_cell(ClassId::from_index(UNKNOWN_INDEX), unknown);
            let (mut encoded, mut is_negative) = (Vec::new(), false);
            adder.drain_cells(|index, counters| {
                is_negative |= counters.is_negative();
                push_cell(&mut encoded, index, counters);
            });
            if is_negative {
                encoded.clear();
                push_cell(&mut encoded, ClassId::from_index(UNKNOWN_INDEX), total);
            }
            (key, encoded)
        };
        Self(totals.into_iter().map(index_run).collect())
    }

    /// Sums over the dimensions that `level` lacks, and lists only the first `listed_count` values.
    fn project_to(&self, level: Dimensions, listed_count: usize) -> Self {
        let mut addends = BTreeMap::<_, Vec<&[u8]>>::new();
        for (&(key, label), encoded) in &self.0 {
            let key = (project_run_key(key, level), get_label(label, level));
            addends.entry(key).or_default().push(encoded);
        }
        let mut adder = RunAdder::default();
        let sum_addends = |(key, addends): (_, Vec<&[u8]>)| {
            for (index, counters) in addends.into_iter().flat_map(iter_cells) {
                let is_kept = index.index() < FIRST_LISTED_INDEX + listed_count;
                adder.add_cell(
                    if is_kept {
                        index
                    } else {
                        ClassId::from_index(UNLISTED_INDEX)
                    },
                    counters,
                );
            }
            let mut encoded = Vec::new();
            adder.drain_cells(|index, counters| push_cell(&mut encoded, index, counters));
            (key, encoded)
        };
        Self(addends.into_iter().map(sum_addends).collect())
    }

    /// `unlisted` is stored if a cell has unlisted traffic. The implied value of a label is the one with the most cells.
    fn encode_section(&self, listed: &[(u32, i128)], unlisted: UnlistedValues) -> Vec<u8> {
        let mut cell_counts = BTreeMap::<&str, Vec<usize>>::new();
        for ((_, label), encoded) in &self.0 {
            let counts = (cell_counts.entry(label)).or_insert_with(|| vec![0; FIRST_LISTED_INDEX + listed.len()]);
            iter_cells(encoded).for_each(|(index, _)| counts[index.index()] += 1);
        }
        let find_implied = |counts: &[usize]| (0..counts.len()).min_by_key(|&index| Reverse(counts[index]));
        let labels = Vec::from_iter((cell_counts.iter()).map(|(label, counts)| {
            let implied_index = find_implied(counts).expect("there are two special values");
            ((*label).to_owned(), implied_index as u32)
        }));
        let (mut runs, mut cells) = (Vec::new(), Vec::new());
        for (&((interval, tap, direction), label), encoded) in &self.0 {
            let label_index = labels.partition_point(|(other, _)| other.as_str() < label);
            let offset = cells.len();
            iter_cells(encoded)
                .filter(|(index, _)| index.index() != labels[label_index].1 as usize)
                .for_each(|(index, counters)| push_cell(&mut cells, index, counters));
            let (interval_index, length) = (interval.get_index_in_hour() as u8, cells.len() - offset);
            runs.extend((length > 0).then_some((interval_index, tap, direction, label_index as u32, length)));
        }
        let listed_values = listed.iter().map(|&(value, _)| value);
        encode_versioned(&SparseSection {
            values: [UNKNOWN_VALUE, UNLISTED_VALUE]
                .into_iter()
                .chain(listed_values)
                .collect(),
            unlisted: (cell_counts.values().any(|counts| counts[UNLISTED_INDEX] > 0)).then_some(unlisted),
            labels,
            runs,
            cells: cells.into(),
        })
    }
}

/// Returns the sections of all sparse dimensions. `traffic` has the cells of `content` by interval, link and label, and
/// `traffic_digest` is that of the section with all of them.
///
/// They take at most `budget_bytes`, unless the values that are always listed need more.
pub(crate) fn build_sparse_sections(
    content: &HourContent,
    traffic: &CellTable,
    traffic_digest: Digest,
    mut budget_bytes: usize,
) -> EncodedSections {
    let mut sections = Vec::new();
    for dimension in SparseDimension::ALL {
        let cells = content.totals.sparse.select_runs(|key| key.0 == dimension);
        let published = (content.published_networks.as_deref()).filter(|_| dimension == SparseDimension::RemoteAs);
        let added = match published {
            Some(published) if published.read_digests == [traffic_digest, compute_digest(&cells)] => {
                published.sections.clone()
            }
            _ if cells.run_count() == 0 => Vec::new(),
            _ => build_levels(dimension, &cells, traffic, published, budget_bytes),
        };
        let lengths = added.iter().map(|(_, encoded)| SECTION_HEADER_BYTES + encoded.len());
        budget_bytes = budget_bytes.saturating_sub(lengths.sum());
        sections.extend(added);
    }
    sections
}

/// With `published`, the cells of the values that it does not list are only changes, so those values stay unlisted.
fn build_levels(
    dimension: SparseDimension,
    cells: &SparseCells,
    traffic: &CellTable,
    published: Option<&PublishedNetworks>,
    mut budget_bytes: usize,
) -> EncodedSections {
    let definition = dimension.get_definition();
    let (ranking, changes): (Ranking, Ranking) = (rank_values(cells).into_iter())
        .partition(|(value, _)| published.is_none_or(|published| published.listed_values.contains(value)));
    let max_increase = changes.first().map_or(0, |&(_, byte_count)| byte_count.max(0));
    let min_bound = published.map_or(0, |published| published.unlisted.max_bytes + max_increase);
    let may_be_unlisted = published.is_none() && ranking.len() > definition.min_listed_count;
    let source_digest = may_be_unlisted.then(|| compute_digest(cells));

    let (_, max_listed_count) = definition.levels[definition.levels.len() - 1];
    let listed_values = ranking.iter().take(max_listed_count).map(|&(value, _)| value);
    let mut indexes = FxHashMap::from_iter(listed_values.zip(FIRST_LISTED_INDEX..));
    if published.is_none() {
        // Without a list, nothing is known about the values behind it.
        indexes.insert(UNLISTED_VALUE, UNKNOWN_INDEX);
    }
    let table = IndexedTable::new(traffic, dimension.get_finest_dimensions(), cells, &indexes);

    let mut sections = EncodedSections::new();
    let mut min_count = definition.min_listed_count.min(ranking.len());
    for (level_index, &(level, max_count)) in definition.levels.iter().enumerate() {
        let is_last = level_index + 1 == definition.levels.len();
        let max_bytes = (budget_bytes / if is_last { 1 } else { 2 }).saturating_sub(SECTION_HEADER_BYTES);
        let mut listed_count = max_count.min(ranking.len());
        let mut projected = table.project_to(level, listed_count);
        let encoded = loop {
            let largest_unlisted = ranking.get(listed_count).map_or(0, |&(_, byte_count)| byte_count);
            let unlisted = UnlistedValues {
                max_bytes: min_bound.max(largest_unlisted),
                source_digest: source_digest.filter(|_| level_index == 0),
            };
            let encoded = projected.encode_section(&ranking[..listed_count], unlisted);
            if encoded.len() <= max_bytes || listed_count == min_count {
                break encoded;
            }
            listed_count = (listed_count * max_bytes / encoded.len() * 7 / 8).max(min_count);
            projected = projected.project_to(level, listed_count);
        };
        let size_bytes = SECTION_HEADER_BYTES + encoded.len();
        match sections.last() {
            // The budget is exceeded anyway, and a network that is unlisted in one hour is inexact in every longer range.
            None if size_bytes > budget_bytes => budget_bytes = size_bytes,
            None => budget_bytes -= size_bytes,
            Some((_, finer))
                if size_bytes <= budget_bytes
                    && (listed_count > min_count || finer.len() >= MIN_ROLLUP_SOURCE_BYTES.max(2 * encoded.len())) =>
            {
                budget_bytes -= size_bytes;
            }
            Some(_) => continue,
        }
        min_count = listed_count;
        sections.push((SectionKind::Sparse(dimension, level), encoded));
    }
    sections
}

/// Returns the cells of the finest level of each dimension.
pub(crate) fn read_sparse_cells<R: SectionReader + ?Sized>(
    reader: &R,
) -> Result<(SparseCells, Option<Arc<PublishedNetworks>>), R::Error> {
    let header = reader.get_header();
    let (mut all_cells, mut published) = (SparseCells::default(), None);
    for dimension in SparseDimension::ALL {
        let is_own = |kind| matches!(kind, SectionKind::Sparse(other, _) if other == dimension);
        let own_sections = Vec::from_iter(header.sections.iter().filter(|section| is_own(section.kind)));
        if own_sections.is_empty() {
            continue;
        }
        let mut table = read_sparse_table(reader, dimension, dimension.get_finest_dimensions(), Some)?;
        table.cells.retain(|&(_, value, _)| value != UNKNOWN_VALUE);
        table.cells.sort_unstable_by_key(|&(key, value, _)| (key, value));
        let mut cells = SparseCells::default();
        for run in table.cells.chunk_by(|left, right| left.0 == right.0) {
            let key = run[0].0;
            let label = table.classes[key.class.index()].label.as_str();
            cells.add_cells(
                (dimension, (key.interval, key.tap, key.direction)),
                label,
                run.iter().map(|&(_, value, counters)| (value, counters)),
            );
        }
        if let Some((unlisted, traffic)) = table
            .unlisted
            .zip(header.find_section(SectionKind::Cells(Dimensions::ALL)))
        {
            let mut sections = Vec::new();
            for section in own_sections {
                sections.push((section.kind, reader.read_section(section)?));
            }
            published = Some(Arc::new(PublishedNetworks {
                listed_values: table.listed_values.into_iter().collect(),
                unlisted,
                sections,
                read_digests: [traffic.digest, compute_digest(&cells)],
            }));
        }
        all_cells.merge(&cells);
    }
    Ok((all_cells, published))
}

impl HourContent {
    /// Whether this content was read from a version that sums some networks, which `restore_networks` could tell apart.
    pub fn can_restore_networks(&self) -> bool {
        (self.published_networks.as_ref()).is_some_and(|published| published.unlisted.source_digest.is_some())
    }

    /// Takes the cells of all networks from `sums`, if the version of this content was made from the same cells.
    pub fn restore_networks(&mut self, sums: &Self) {
        let is_network = |key: &(SparseDimension, _)| key.0 == SparseDimension::RemoteAs;
        let cells = sums.totals.sparse.select_runs(is_network);
        let source_digest = Some(compute_digest(&cells));
        if (self
            .published_networks
            .take_if(|published| published.unlisted.source_digest == source_digest))
        .is_some()
        {
            self.totals.sparse.take_runs(is_network);
            self.totals.sparse.merge(&cells);
        }
    }

    /// Returns the sums that `restore_networks` needs for the version of this content.
    pub fn copy_networks(&self) -> Self {
        let mut sums = Self::new(self.hour_start_ms);
        sums.totals.sparse = self.totals.sparse.select_runs(|key| key.0 == SparseDimension::RemoteAs);
        sums
    }
}
