//! The parts of one version that samples are computed from, by tap.

use std::collections::{BTreeMap, BTreeSet};

use splitpath_record::{Direction, TapId};

use crate::plausibility::SERIES_SECTION;
use crate::version::{TapCounterSection, read_cell_section, read_tap_counters};
use crate::{Interval, SectionKind, SectionReader, VersionHeader};

pub(super) const SAMPLE_SECTIONS: [SectionKind; 2] = [SectionKind::TapCounters, SERIES_SECTION];

/// The traffic of one tap in one interval and direction.
#[derive(PartialEq)]
pub(super) struct IntervalTraffic {
    pub interval: Interval,
    pub direction: Direction,
    pub bytes: i128,
    pub packets: i128,
}

#[derive(Default, PartialEq)]
struct TapSamples {
    traffic: Vec<IntervalTraffic>,
    counters: TapCounterSection,
}

/// One hour's traffic without its labels, and its tap counters.
#[derive(Default)]
pub struct HourSamples(BTreeMap<TapId, TapSamples>);

impl HourSamples {
    pub fn read_version<R: SectionReader>(version: &R, is_selected: impl Fn(TapId) -> bool) -> Result<Self, R::Error> {
        let (_, table) = read_cell_section(version, SERIES_SECTION)?;
        let (counters, qualities, withdrawn) = read_tap_counters(version)?;
        let mut taps = BTreeMap::<_, TapSamples>::new();
        let cells = table.unpack_runs(|(_, tap, _)| is_selected(tap))?.cells;
        for (key, added) in cells {
            let traffic = &mut taps.entry(key.tap).or_default().traffic;
            let previous = traffic.pop_if(|last| (last.interval, last.direction) == (key.interval, key.direction));
            let (bytes, packets) = previous.map_or((0, 0), |previous| (previous.bytes, previous.packets));
            traffic.push(IntervalTraffic {
                interval: key.interval,
                direction: key.direction,
                bytes: bytes + added.bytes,
                packets: packets + added.packets,
            });
        }
        for (key, value) in counters.into_iter().filter(|((_, tap), _)| is_selected(*tap)) {
            taps.entry(key.1).or_default().counters.0.insert(key, value);
        }
        for (key, value) in qualities.into_iter().filter(|((_, tap), _)| is_selected(*tap)) {
            taps.entry(key.1).or_default().counters.1.insert(key, value);
        }
        for (key, value) in withdrawn.into_iter().filter(|((_, tap), _)| is_selected(*tap)) {
            taps.entry(key.1).or_default().counters.2.insert(key, value);
        }
        Ok(Self(taps))
    }

    /// Whether the headers alone prove that two versions have the same samples.
    pub fn has_same_sections(old: &VersionHeader, new: &VersionHeader) -> bool {
        let list_digests = |header: &VersionHeader| SAMPLE_SECTIONS.map(|kind| Some(header.find_section(kind)?.digest));
        list_digests(old) == list_digests(new)
    }

    pub fn list_differing_taps(&self, other: &Self) -> BTreeSet<TapId> {
        let taps = self.0.keys().chain(other.0.keys()).copied();
        taps.filter(|tap| self.0.get(tap) != other.0.get(tap)).collect()
    }

    pub(super) fn get_traffic(&self, tap: TapId) -> &[IntervalTraffic] {
        self.0.get(&tap).map_or(&[], |samples| &samples.traffic)
    }

    pub(super) fn collect_counters(&self, taps: &BTreeSet<TapId>) -> TapCounterSection {
        let mut section = TapCounterSection::default();
        for TapSamples { counters, .. } in taps.iter().filter_map(|tap| self.0.get(tap)) {
            section.0.extend(&counters.0);
            section.1.extend(&counters.1);
            section.2.extend(&counters.2);
        }
        section
    }
}
