//! Chooses the values that a version lists, so that its size does not depend on the addresses in the traffic.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use splitpath_record::Digest;

use super::indexed::{IndexedTable, Ranking};
use super::section::UnlistedValues;
use super::{EndedNetworks, SparseCells, SparseDimension, UNKNOWN_VALUE, UNLISTED_VALUE, read_sparse_table};
use crate::parallel::{create_states, map_in_parallel, run_both};
use crate::table::CellTable;
use crate::{Counters, Dimensions, HourContent, SectionKind, SectionReader};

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

pub(super) type ValueSums = FxHashMap<u32, Counters>;

/// Hashes the bytes that it is extended with, in pieces that stay in the cache.
#[derive(Default)]
struct HashingWriter {
    hasher: blake3::Hasher,
    buffer: Vec<u8>,
}

impl Extend<u8> for HashingWriter {
    fn extend<I: IntoIterator<Item = u8>>(&mut self, bytes: I) {
        const PIECE_BYTES: usize = 128 << 10;

        self.buffer.extend(bytes);
        // BLAKE3 is fastest on pieces that are aligned to a power of two.
        let length = self.buffer.len() / PIECE_BYTES * PIECE_BYTES;
        if length > 0 {
            self.hasher.update(&self.buffer[..length]);
            self.buffer.drain(..length);
        }
    }
}

/// Returns the digest of the encoding of `cells`.
fn compute_digest(cells: &SparseCells) -> Digest {
    let mut writer = HashingWriter::default();
    postcard::to_extend(cells, &mut writer).expect("cells serialize to memory without errors");
    Digest(writer.hasher.update(&writer.buffer).finalize().into())
}

/// Adds each of `cells` to the sum of its value.
pub(super) fn sum_values(cells: &SparseCells, sums: &mut ValueSums) {
    let mut states = create_states::<ValueSums>(cells.count_bytes(|_| true));
    map_in_parallel(&mut states, cells.iter_runs(), |sums, (.., run)| {
        run.for_each(|(value, counters)| *sums.entry(value).or_default() += counters);
    });
    (states.into_iter().flatten()).for_each(|(value, counters)| *sums.entry(value).or_default() += counters);
}

pub(super) fn rank_values(sums: &ValueSums) -> Vec<(u32, i128)> {
    let mut ranking = Vec::from_iter(sums.iter().map(|(&value, counters)| (value, counters.bytes)));
    ranking.retain(|&(value, _)| value != UNLISTED_VALUE);
    ranking.sort_unstable_by_key(|&(value, byte_count)| (Reverse(byte_count), value));
    ranking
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
        let ended = (content.ended_intervals.as_ref().map(|ended| &ended.networks))
            .filter(|networks| dimension == SparseDimension::RemoteAs && networks.cells.run_count() > 0);
        let added = match published {
            Some(published) if published.read_digests == [traffic_digest, compute_digest(&cells)] => {
                published.sections.clone()
            }
            _ if cells.run_count() == 0 && ended.is_none() => Vec::new(),
            _ => build_levels(dimension, (&cells, ended), traffic, published, budget_bytes),
        };
        let lengths = added.iter().map(|(_, encoded)| SECTION_HEADER_BYTES + encoded.len());
        budget_bytes = budget_bytes.saturating_sub(lengths.sum());
        sections.extend(added);
    }
    sections
}

/// Returns the tables of the first two levels, with the most values that they and the coarser ones list.
///
/// `cells` is the sum of `added` and `ended`.
fn index_levels<'a>(
    dimension: SparseDimension,
    (cells, added, ended): (&SparseCells, &SparseCells, Option<&EndedNetworks>),
    traffic: &'a CellTable,
    ranking: &Ranking,
    keeps_unlisted: bool,
) -> [IndexedTable<'a>; 2] {
    let levels = dimension.get_definition().levels;
    let listed = [0, levels.len() - 1].map(|index| &ranking[..ranking.len().min(levels[index].1)]);
    let reduced = ended.and_then(|ended| ended.find_levels(listed[0]));
    let tables = [0, 1].map(|index| {
        let addends = reduced.map_or(vec![cells], |reduced| vec![&reduced[index], added]);
        IndexedTable::new(traffic, levels[index].0, &addends, listed[index], keeps_unlisted)
    });
    if tables.iter().all(|table| table.is_complete) {
        return tables;
    }
    // All levels must leave out the same cells.
    let finest = IndexedTable::new(traffic, levels[0].0, &[cells], listed[1], keeps_unlisted);
    let coarser = finest.project_to(levels[1].0, listed[1].len()).into_owned();
    [finest, coarser]
}

/// With `published`, the cells of the values that it does not list are only changes, so those values stay unlisted.
fn build_levels(
    dimension: SparseDimension,
    (added, ended): (&SparseCells, Option<&EndedNetworks>),
    traffic: &CellTable,
    published: Option<&PublishedNetworks>,
    mut budget_bytes: usize,
) -> EncodedSections {
    let definition = dimension.get_definition();
    let mut sums = ended.map(|ended| ended.sums.clone()).unwrap_or_default();
    sum_values(added, &mut sums);
    let mut cells = Cow::Borrowed(added);
    if let Some(ended) = ended {
        sums.retain(|_, sum| !sum.is_zero());
        cells.to_mut().merge(&ended.cells);
    }
    if sums.is_empty() {
        return Vec::new();
    }
    let (ranking, changes): (Vec<_>, Vec<_>) = (rank_values(&sums).into_iter())
        .partition(|(value, _)| published.is_none_or(|published| published.listed_values.contains(value)));
    let max_increase = changes.first().map_or(0, |&(_, byte_count)| byte_count.max(0));
    let min_bound = published.map_or(0, |published| published.unlisted.max_bytes + max_increase);
    let may_be_unlisted = published.is_none() && ranking.len() > definition.min_listed_count;
    let (tables, source_digest) = run_both(
        cells.count_bytes(|_| true),
        // Without a list, nothing is known about the values behind `UNLISTED_VALUE`.
        || {
            index_levels(
                dimension,
                (&cells, added, ended),
                traffic,
                &ranking,
                published.is_some(),
            )
        },
        || may_be_unlisted.then(|| compute_digest(&cells)),
    );

    let mut sections = EncodedSections::new();
    let mut min_count = definition.min_listed_count.min(ranking.len());
    for (level_index, &(level, max_count)) in definition.levels.iter().enumerate() {
        let is_last = level_index + 1 == definition.levels.len();
        let max_bytes = (budget_bytes / if is_last { 1 } else { 2 }).saturating_sub(SECTION_HEADER_BYTES);
        let mut listed_count = max_count.min(ranking.len());
        let mut projected = tables[level_index.min(1)].project_to(level, listed_count);
        let encoded = loop {
            let largest_unlisted = ranking.get(listed_count).map_or(0, |&(_, byte_count)| byte_count);
            let unlisted = UnlistedValues {
                max_bytes: min_bound.max(largest_unlisted),
                source_digest: source_digest.filter(|_| level_index == 0),
            };
            let encoded = projected.encode_section(&ranking, unlisted);
            if encoded.len() <= max_bytes || listed_count == min_count {
                break encoded;
            }
            listed_count = (listed_count * max_bytes / encoded.len() * 7 / 8).max(min_count);
            projected = Cow::Owned(projected.project_to(level, listed_count).into_owned());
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
