//! Compares the mappings and sampling intervals with which input was read with those that hold for its time.

use crate::doubts::{Doubts, get_domain};
use crate::{Cause, LinkProof};
use splitpath_record::{
    ALL_TIME_MS, Assumption, CoverageEvidence, ExportStream, ExporterProfile, InterfaceKey, LinkExporters, LinkInput,
    LinkInputs, LinkInterface, MappingDigest, SequenceSet, Timeline, find_next_input_change_ms,
    iter_candidate_profiles, overrides_interface,
};
use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;

/// A tap polls the stored links every 3 s. This allows for one failed poll, and for a clock that is off by a second.
const MAPPING_TOLERANCE_MS: u64 = 7000;
/// A tap fetches them before it begins, so only a change that was being stored then can be unknown to it.
const START_TOLERANCE_MS: u64 = 1000;
const MAX_OPTION_MAPPING_COUNT: usize = 16;

/// Returns the stored mapping of `link` for each period of `time_ms`.
fn iter_stored_mappings(
    inputs: &LinkInputs,
    link: &str,
    time_ms: Range<u64>,
) -> impl Iterator<Item = (Range<u64>, Option<MappingDigest>)> {
    let mut start_ms = time_ms.start;
    std::iter::from_fn(move || {
        let period_ms = start_ms..find_next_input_change_ms(inputs, start_ms).min(time_ms.end);
        let digest = MappingDigest::from_stored(inputs, link, start_ms);
        start_ms = period_ms.end;
        (!period_ms.is_empty()).then_some((period_ms, digest))
    })
}

/// Whether `applied` was not the mapping of `link` at some time of `arrival_ms`, nor within the tolerance of it while
/// the process, which began at `started_ms`, was running.
fn is_outdated(
    inputs: &LinkInputs,
    link: &str,
    (applied, started_ms): (MappingDigest, u64),
    arrival_ms: Range<u64>,
) -> bool {
    // Overriding interfaces that were never stored are those of the tap's options, which no stored link contradicts.
    let has_option = || {
        let mut stored = iter_stored_mappings(inputs, link, 0..u64::MAX).filter_map(|(_, digest)| digest);
        applied.overriding != 0 && stored.all(|digest| digest != applied)
    };
    let known_from_ms = started_ms.min(arrival_ms.start).saturating_sub(START_TOLERANCE_MS);
    let time_ms =
        arrival_ms.start.saturating_sub(MAPPING_TOLERANCE_MS).max(known_from_ms)..arrival_ms.end + MAPPING_TOLERANCE_MS;
    let valid = iter_stored_mappings(inputs, link, time_ms).filter(|(_, stored)| {
        stored.is_none_or(|stored| stored == applied || stored.own == applied.own && has_option())
    });
    let valid_ms = SequenceSet::from_iter(valid.map(|(period_ms, _)| period_ms));
    !SequenceSet::from(arrival_ms).is_subset(&valid_ms.widen_ranges(MAPPING_TOLERANCE_MS))
}

/// Returns the part of `inputs` on which [`compare_mappings`] depends for `link`, so that a batch's cost does not grow with
/// the number of links.
pub fn select_relevant_inputs(inputs: &LinkInputs, link: &str) -> LinkInputs {
    fn iter_keys(timeline: &Timeline<LinkInput>) -> impl Iterator<Item = InterfaceKey> {
        (timeline.iter_periods(ALL_TIME_MS)).flat_map(|(_, input)| input.interfaces.iter().map(LinkInterface::get_key))
    }
    let own_keys = BTreeSet::from_iter(inputs.get(link).into_iter().flat_map(iter_keys));
    let relevant = inputs.iter().filter(|(name, timeline)| {
        *name == link || iter_keys(timeline).any(|key| own_keys.iter().any(|&own| overrides_interface(key, own)))
    });
    relevant
        .map(|(name, timeline)| (name.clone(), timeline.clone()))
        .collect()
}

/// Returns `evidence` with `Assumption::OutdatedMapping` for the input of `link` whose mapping differs from `inputs`. Only
/// input that has no stored mapping keeps its `Assumption::AppliedMapping`.
///
/// A mapping never changes for the past, so the result is final once the input has arrived.
pub fn compare_mappings<'a>(
    evidence: &'a CoverageEvidence,
    inputs: &LinkInputs,
    link: &str,
) -> Cow<'a, CoverageEvidence> {
    let Some(timeline) = inputs.get(link) else {
        return Cow::Borrowed(evidence);
    };
    let mut result = evidence.clone();
    result.assumptions.retain_mut(|stated| {
        let Assumption::AppliedMapping { digest, started_ms } = stated.value else {
            return true;
        };
        let arrival_ms = *stated.export_time_ms.start()..stated.export_time_ms.end() + 1;
        if !is_outdated(inputs, link, (digest, started_ms), arrival_ms.clone()) {
            return timeline.get_value(arrival_ms.start).is_none();
        }
        stated.export_time_ms = stated.record_time_ms.start..=stated.record_time_ms.end - 1;
        stated.value = Assumption::OutdatedMapping;
        true
    });
    Cow::Owned(result)
}

impl LinkProof {
    pub(crate) fn add_option_mappings(&mut self, evidence: &CoverageEvidence) {
        for stated in &evidence.assumptions {
            if let Assumption::AppliedMapping { digest, .. } = stated.value
                && self.option_mappings.len() < MAX_OPTION_MAPPING_COUNT
            {
                self.option_mappings.insert(digest);
            }
        }
    }

    /// Returns the mappings with which live taps have read the link's input while it had no stored one.
    pub fn get_option_mappings(&self) -> &BTreeSet<MappingDigest> {
        &self.option_mappings
    }
}

impl Doubts {
    /// Returns the part of `export_time_ms` for which `exporters` declare another interval than `stream` was read with.
    pub fn find_contradicted_ms(
        &self,
        (stream, interval, is_announced): (ExportStream, u32, bool),
        export_time_ms: &SequenceSet,
        exporters: &LinkExporters,
    ) -> SequenceSet {
        let (address, domain) = (stream.exporter, get_domain(stream));
        let mut contradicted_ms = SequenceSet::default();
        for (period_ms, profiles) in exporters.profiles.iter_periods(export_time_ms.get_bounds()) {
            // If several profiles can describe the stream, any can be the right one.
            let candidates = iter_candidate_profiles(profiles, address, domain);
            // An announced rate that one of them allows shows no mistake.
            let allows_interval = |(_, profile): (_, &ExporterProfile)| {
                profile.sampling_interval.is_none_or(|declared| declared == interval)
            };
            if is_announced && candidates.clone().any(allows_interval) {
                continue;
            }
            let intervals = candidates.filter_map(|(_, profile)| profile.sampling_interval);
            for declared in intervals.filter(|&declared| declared != interval) {
                let mut time_ms = export_time_ms.intersection(&period_ms.clone().into());
                // An interval in which the announced rate has changed has both, and a declaration confirms the earlier one.
                for was_announced in [false, true].into_iter().filter(|_| is_announced) {
                    let value = Assumption::AppliedInterval {
                        interval: declared,
                        is_announced: was_announced,
                    };
                    if let Some(doubt) = self.0.get(&(stream, Cause::Assumption(value))) {
                        time_ms = time_ms.difference(&doubt.export_time_ms);
                    }
                }
                contradicted_ms = contradicted_ms.union(&time_ms);
            }
        }
        contradicted_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHANGE_MS: u64 = 1_000_000;

    fn store_interface(inputs: &mut LinkInputs, link: &str, from_ms: u64, index: u32, vlan: Option<u16>) {
        let interfaces = vec![LinkInterface {
            exporter: None,
            index,
            vlan,
            name: None,
        }];
        let input = LinkInput {
            tap: "a".into(),
            interfaces,
        };
        (inputs.entry(link.into()).or_default()).set_value(from_ms..u64::MAX, input);
    }

    #[test]
    fn mapping_is_outdated_only_beyond_the_tolerance_of_a_change_of_its_records() {
        // The link's own interface changes, another link takes a VLAN of it, or an unrelated link is added.
        for (link, index, vlan, is_changed) in [("a", 12, None, true), ("b", 11, Some(7), true), ("b", 12, None, false)]
        {
            let mut inputs = LinkInputs::new();
            store_interface(&mut inputs, "a", 100_000, 11, None);
            store_interface(&mut inputs, link, CHANGE_MS, index, vlan);
            let [old, new] =
                [CHANGE_MS - 1, CHANGE_MS].map(|time_ms| MappingDigest::from_stored(&inputs, "a", time_ms).unwrap());
            let inputs = select_relevant_inputs(&inputs, "a");
            assert_eq!(inputs.contains_key(link), is_changed);
            let [early_ms, late_ms] = [CHANGE_MS - MAPPING_TOLERANCE_MS, CHANGE_MS + MAPPING_TOLERANCE_MS];
            for (applied, arrival_ms, expected) in [
                (old, 0..late_ms, false),
                (old, 0..late_ms + 1, is_changed),
                (new, early_ms..2 * CHANGE_MS, false),
                (new, early_ms - 1..2 * CHANGE_MS, is_changed),
                (MappingDigest::default(), 0..100_000, false),
                (MappingDigest::default(), 200_000..200_001, true),
                (MappingDigest { overriding: 5, ..old }, 200_000..200_001, false),
            ] {
                assert_eq!(
                    is_outdated(&inputs, "a", (applied, 0), arrival_ms.clone()),
                    expected,
                    "{link} {arrival_ms:?}"
                );
            }
            let started_ms = CHANGE_MS + START_TOLERANCE_MS;
            assert_eq!(
                is_outdated(&inputs, "a", (old, started_ms), started_ms..started_ms + 1),
                is_changed
            );
        }
    }
}
