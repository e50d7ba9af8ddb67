//! Reads the inputs of the coverage that one version has. A section is read only if it can change an interval.

use std::collections::{BTreeMap, BTreeSet};

use splitpath_record::TapId;

use super::RangeContext;
use crate::plausibility::{DirectionBytes, SERIES_SECTION, find_excess_bytes};
use crate::version::{TapCounterSection, read_cell_section};
use crate::{Interval, SectionReader};

/// Begins the note of a loss that the cluster has reported, after a restore or a release of lost data.
const LOSS_NOTE_PREFIX: &str = "Data loss: ";

/// What a version shows of the selected links, given the link settings of a query.
pub(super) struct VersionMarks {
    pub counters: TapCounterSection,
    /// The bytes of the intervals above their link's capacity.
    pub excess_bytes: BTreeMap<(Interval, TapId), DirectionBytes>,
    /// The intervals of declared outages in which the interface counters show traffic, or saved records may be lost.
    pub contradicted_outages: BTreeSet<(Interval, TapId)>,
}

impl VersionMarks {
    /// `counters` are those of `version`, and can be limited to the taps that `is_selected`.
    pub fn read_version<R: SectionReader>(
        version: &R,
        counters: TapCounterSection,
        context: &RangeContext,
        is_selected: impl Fn(TapId) -> bool,
    ) -> Result<Self, R::Error> {
        let exceeds_capacity = |&(interval, tap): &(Interval, TapId), bytes| {
            let capacities = context.links.capacities.get(&context.taps[&tap].name);
            let capacity = capacities.and_then(|capacities| capacities.get_value(interval.start_ms()));
            capacity.is_some_and(|&capacity| find_excess_bytes(bytes, capacity).is_some())
        };
        // No direction has more bytes than the tap's counter.
        let candidates = (counters.0.iter())
            .filter(|(key, counted)| is_selected(key.1) && exceeds_capacity(key, [0, counted.bytes.cast_signed(), 0]));
        let mut excess_bytes = BTreeMap::from_iter(candidates.map(|(&key, _)| (key, DirectionBytes::default())));
        if !excess_bytes.is_empty() {
            let (_, table) = read_cell_section(version, SERIES_SECTION)?;
            let table = table.unpack_runs(|(interval, tap, _)| excess_bytes.contains_key(&(interval, tap)))?;
            for (key, cell) in table.cells {
                excess_bytes.entry((key.interval, key.tap)).or_default()[key.direction as usize] += cell.bytes;
            }
            excess_bytes.retain(|key, bytes| exceeds_capacity(key, *bytes));
        }

        let is_outage = |&(interval, tap): &(Interval, TapId)| {
            let outages = context.links.outages.get(&context.taps[&tap].name);
            outages.is_some_and(|outages| outages.get_value(interval.start_ms()).is_some())
        };
        // Both causes are loss marks. So is a stopped tap, which the declaration explains.
        let marked = (counters.1.iter())
            .filter(|(key, quality)| quality.loss_marks > 0 && is_selected(key.1) && is_outage(key))
            .map(|(key, _)| key);
        let has_data_loss = (version.get_header().notes.iter()).any(|note| note.starts_with(LOSS_NOTE_PREFIX));
        let mut contradicted_outages = BTreeSet::from_iter(marked.filter(|_| !context.has_legacy_rules).copied());
        if !contradicted_outages.is_empty() && !has_data_loss {
            let checks = version.read_counter_checks()?;
            contradicted_outages.retain(|(interval, tap)| {
                (checks.get(tap)).is_some_and(|check| check.list_mismatches().contains(&interval.start_ms()))
            });
        }
        Ok(Self {
            counters,
            excess_bytes,
            contradicted_outages,
        })
    }
}
