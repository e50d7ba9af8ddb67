//! Which object has each batch of one stream, according to the listings so far. No I/O.

use super::object_name::LogObjectName;
use splitpath_record::SequenceSet;
use std::ops::Range;

/// An object, and the batches that are read from it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct CatalogEntry {
    /// In [`Prefixes::list_all`](splitpath_objects::Prefixes::list_all).
    pub prefix_index: usize,
    pub name: LogObjectName,
    pub sequences: Range<u64>,
}

/// The entries are sorted and disjoint. Each takes 80 bytes, and 45 days of a link at full load have 230,000.
#[derive(Default)]
pub(super) struct LogCatalog(Vec<CatalogEntry>);

impl LogCatalog {
    /// Makes the object `name` serve those of its batches in `unlisted`, and removes them from that set.
    pub fn add_object(&mut self, prefix_index: usize, name: LogObjectName, unlisted: &mut SequenceSet) {
        let served = unlisted.intersection(&name.sequences.clone().into());
        for sequences in served.ranges().iter().cloned() {
            let index = self.0.partition_point(|entry| entry.sequences.start < sequences.start);
            let entry = CatalogEntry {
                prefix_index,
                name: name.clone(),
                sequences,
            };
            self.0.insert(index, entry);
        }
        *unlisted = unlisted.difference(&served);
    }

    /// Returns the entries with some of `sequences` in ascending order, each limited to one range of those.
    pub fn select_entries<'a>(&'a self, sequences: &'a SequenceSet) -> impl Iterator<Item = CatalogEntry> + 'a {
        sequences.ranges().iter().flat_map(|range| {
            let first_index = self.0.partition_point(|entry| entry.sequences.end <= range.start);
            let entries = self.0[first_index..].iter();
            (entries.take_while(|entry| entry.sequences.start < range.end)).map(|entry| CatalogEntry {
                sequences: entry.sequences.start.max(range.start)..entry.sequences.end.min(range.end),
                ..entry.clone()
            })
        })
    }

    /// Returns those of `sequences` that no entry has.
    pub fn find_unlisted(&self, sequences: &SequenceSet) -> SequenceSet {
        let mut listed = SequenceSet::default();
        (self.select_entries(sequences)).for_each(|entry| listed.insert_range(entry.sequences));
        sequences.difference(&listed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_objects_serve_each_batch_once_and_a_gap_stays_unlisted() {
        let mut catalog = LogCatalog::default();
        let mut unlisted = SequenceSet::from(1..12);
        for (start, end) in [(3, 5), (0, 7), (9, 20), (9, 11)] {
            let name = LogObjectName::from_text(&format!("{end:016x}-{start:x}-0")).unwrap();
            catalog.add_object(0, name, &mut unlisted);
        }
        assert_eq!(unlisted, (7..9).into());
        let selected = SequenceSet::from_iter([2..6, 8..30]);
        let entries = catalog.select_entries(&selected);
        let ranges = Vec::from_iter(entries.map(|entry| (entry.name.sequences, entry.sequences)));
        assert_eq!(ranges, [(0..7, 2..3), (3..5, 3..5), (0..7, 5..6), (9..20, 9..12)]);
        assert_eq!(catalog.find_unlisted(&selected), SequenceSet::from_iter([8..9, 12..30]));
    }
}
