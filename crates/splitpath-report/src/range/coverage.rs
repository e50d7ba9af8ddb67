//! Which versions a range report was computed from, and what it lacks.
//!
//! `IntervalFlags::to_coverage` decides for every output. See `journal/design/one-coverage-function.md`.

use std::collections::{BTreeMap, BTreeSet};

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, align_down, format_time};
use splitpath_record::{ALL_TIME_MS, GroupMembers, SequenceSet, SourceQuality, TapId};
use utoipa::ToSchema;

use super::quality_sum::sum_link_qualities;
use super::version_marks::VersionMarks;
use super::{QueryError, RangeContext};
use crate::plausibility::{DirectionBytes, ImplausibleTraffic, NOTE_PREFIX};
use crate::version::TapCounterSection;
use crate::{Interval, SectionReader, VersionHeader};

/// Later gaps are only counted.
const MAX_GAP_COUNT: usize = 10_000;
/// A live link begins at an interval boundary after its first message, and is retired at a watermark before its last
/// record. So healthy input has records outside a link's life, as far as its active timeout and `--max-delay` reach.
/// This covers an active timeout of an hour, with a delayed watermark.
pub const INACTIVE_MARGIN_MS: u64 = 2 * HOUR_MS;
/// The same for the time of files and moves, whose bounds the operator has chosen.
const IMPORT_MARGIN_MS: u64 = 3 * INTERVAL_MS;

/// What is known about one 5-minute interval of a link. That of a group is the greatest of its members'.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum SampleCoverage {
    /// No sample: the link was not yet added, was retired, or was not in the group.
    Inactive,
    /// It has records and no known loss, or is in a declared outage.
    Measured,
    /// It has records, but input that may belong to it was lost or rejected.
    Partial,
    /// It has no records.
    Unmeasured,
}

/// Samples by their coverage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SampleCounts {
    pub measured: u64,
    pub partial: u64,
    pub unmeasured: u64,
}

impl FromIterator<SampleCoverage> for SampleCounts {
    fn from_iter<I: IntoIterator<Item = SampleCoverage>>(samples: I) -> Self {
        let mut counts = [0; 4];
        samples.into_iter().for_each(|coverage| counts[coverage as usize] += 1);
        let [_inactive, measured, partial, unmeasured] = counts;
        Self {
            measured,
            partial,
            unmeasured,
        }
    }
}

/// Consecutive intervals of one link that are all partial or all unmeasured.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CoverageGap {
    pub link: String,
    pub from: String,
    /// Exclusive.
    pub to: String,
    pub coverage: SampleCoverage,
}

/// The range of a report and the versions that it used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Coverage {
    pub from: String,
    /// Exclusive.
    pub to: String,
    pub time_zone: String,
    /// The number of the newest publication used. With `links_version`, it reproduces this result.
    pub as_of: u64,
    pub links_version: u32,
    /// Whether every hour of the range is published, and no selected link has a partial or unmeasured interval.
    pub is_complete: bool,
    /// The three counts are summed over the selected links.
    pub measured_sample_count: u64,
    pub partial_sample_count: u64,
    pub unmeasured_sample_count: u64,
    /// The first 10,000, by link and time.
    pub gaps: Vec<CoverageGap>,
    /// Whether some bytes of the selected links are not exact, for example because their source samples.
    pub is_estimate: bool,
    /// Summed over the selected links and over the whole of each hour. A loss of an export with several links counts once.
    pub source_quality: SourceQuality,
    /// Each distinct note of the versions, with the first hour that has it, unless it is only about other links.
    /// Then the declared outages and the implausible traffic of the selected links.
    pub notes: Vec<String>,
    /// Published hours without records. They are not in `versions`.
    pub empty_hour_count: u64,
    /// These hours contribute neither bytes nor time.
    pub unpublished_hours: Vec<String>,
    pub versions: Vec<VersionReference>,
}

impl Coverage {
    pub fn lists_all_gaps(&self) -> bool {
        self.gaps.len() < MAX_GAP_COUNT
    }
}

/// Names one version of one hour.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionReference {
    /// Start of the hour, in UTC.
    pub hour: String,
    pub version: u32,
    pub digest: String,
}

/// Facts about one interval of one link, as bits, since a query can have millions of them.
#[derive(Clone, Copy, Default)]
struct IntervalFlags(u8);

impl IntervalFlags {
    const SELECTED: u8 = 1;
    const PARTLY_INACTIVE: u8 = 2;
    const WHOLLY_INACTIVE: u8 = 4;
    const OUTAGE: u8 = 8;
    const RECORDS: u8 = 16;
    const LOSS: u8 = 32;
    /// A correction will change the interval.
    const PENDING: u8 = 64;
    /// The interface counters show traffic in a declared outage, or the cluster may have lost records of it.
    const CONTRADICTED: u8 = 128;

    fn contains(self, flag: u8) -> bool {
        self.0 & flag != 0
    }

    fn remove_inactivity(&mut self) {
        self.0 &= !(Self::PARTLY_INACTIVE | Self::WHOLLY_INACTIVE);
    }

    fn to_coverage(self) -> SampleCoverage {
        if !self.contains(Self::SELECTED) || self.contains(Self::WHOLLY_INACTIVE) {
            SampleCoverage::Inactive
        } else if self.contains(Self::RECORDS) {
            if self.contains(Self::LOSS | Self::PENDING) {
                SampleCoverage::Partial
            } else {
                SampleCoverage::Measured
            }
        } else if self.contains(Self::PARTLY_INACTIVE) {
            // A tap that is retired at its watermark lives for a few seconds of an interval without records.
            SampleCoverage::Inactive
        } else if !self.contains(Self::OUTAGE) {
            SampleCoverage::Unmeasured
        } else if self.contains(Self::CONTRADICTED | Self::PENDING) {
            SampleCoverage::Partial
        } else {
            // The declaration says that lost input had no records of this link.
            SampleCoverage::Measured
        }
    }
}

/// The published intervals of one link that is selected at some time of the range.
pub(super) struct LinkCoverage {
    pub name: String,
    flags: Vec<IntervalFlags>,
    /// False for a tap without records that was added after the link settings' version. Leaving it out keeps an
    /// earlier result reproducible.
    is_listed: bool,
    is_pending_member: bool,
    /// The start and the bytes of each interval's impossible records.
    impossible_bytes: Vec<(u64, u128)>,
    /// The start and the bytes of each interval above the link's capacity.
    excess_bytes: Vec<(u64, DirectionBytes)>,
    /// The inactive time in which records make an interval partial, and the part of it that has records.
    unexpected_ms: SequenceSet,
    unexpected_record_ms: SequenceSet,
}

impl LinkCoverage {
    /// `query_link` is the link or group that `selection` has, or `None` for all links.
    fn new(tap: TapId, query_link: Option<&str>, selection: &GroupMembers, context: &RangeContext) -> Self {
        let settings = &context.links;
        let name = context.taps[&tap].name.as_str();
        let is_added = context.taps[&tap].is_added && query_link.is_none();
        let is_pending_member = query_link.is_some_and(|group| context.is_pending_member(group, name));
        let mut flags = vec![IntervalFlags::default(); context.count_intervals()];
        let mut set_flag = |time_ms, flag| {
            flags[context.to_indexes(time_ms)]
                .iter_mut()
                .for_each(|old| old.0 |= flag)
        };
        let published_ms = || context.published_ms.clone();
        for (time_ms, _) in selection
            .iter_periods(published_ms())
            .filter(|(_, links)| links.contains(name))
        {
            set_flag(time_ms, IntervalFlags::SELECTED);
        }
        for (time_ms, _) in settings
            .outages
            .get(name)
            .iter()
            .flat_map(|outages| outages.iter_periods(published_ms()))
        {
            set_flag(time_ms, IntervalFlags::OUTAGE);
        }
        for periods in settings.restored_periods.get(name).iter() {
            let flag = match context.has_legacy_rules {
                true => IntervalFlags::LOSS,
                false => IntervalFlags::LOSS | IntervalFlags::CONTRADICTED,
            };
            (periods.iter_periods(published_ms())).for_each(|(time_ms, _)| set_flag(time_ms, flag));
        }
        let pending_ms = context.pending_ms.get(&tap).cloned().unwrap_or_default();
        for time_ms in pending_ms.ranges() {
            set_flag(time_ms.clone(), IntervalFlags::PENDING);
        }
        let inactive_periods = settings.inactive_periods.get(name).filter(|_| !is_pending_member);
        for (time_ms, _) in inactive_periods
            .iter()
            .flat_map(|periods| periods.iter_periods(published_ms()))
        {
            let whole_ms = time_ms.start.next_multiple_of(INTERVAL_MS)..align_down(time_ms.end, INTERVAL_MS);
            set_flag(whole_ms, IntervalFlags::WHOLLY_INACTIVE);
            set_flag(time_ms, IntervalFlags::PARTLY_INACTIVE);
        }
        let find_distant_ms = |margin_ms: u64| -> SequenceSet {
            (inactive_periods.iter())
                .flat_map(|periods| periods.iter_periods(ALL_TIME_MS))
                .filter(|_| !context.has_legacy_rules)
                .map(|(time_ms, _)| {
                    let start_ms = time_ms.start.saturating_add(margin_ms).next_multiple_of(INTERVAL_MS);
                    start_ms..align_down(time_ms.end.saturating_sub(margin_ms), INTERVAL_MS)
                })
                .collect()
        };
        let unexpected_ms = find_distant_ms(IMPORT_MARGIN_MS)
            .intersection(&context.taps[&tap].imported_ms)
            .union(&find_distant_ms(INACTIVE_MARGIN_MS));
        // The correction can add records there.
        for time_ms in pending_ms.intersection(&unexpected_ms).ranges() {
            let indexes = context.to_indexes(time_ms.clone());
            (flags[indexes].iter_mut()).for_each(|flags| flags.remove_inactivity());
        }
        let mut member_sets = settings
            .groups
            .values()
            .flat_map(|members| members.iter_periods(published_ms()));
        let is_listed = !is_added
            || inactive_periods.is_some()
            || settings.capacities.contains_key(name)
            || member_sets.any(|(_, links)| links.contains(name));
        Self {
            name: name.to_owned(),
            flags,
            is_listed,
            is_pending_member,
            impossible_bytes: Vec::new(),
            excess_bytes: Vec::new(),
            unexpected_ms,
            unexpected_record_ms: SequenceSet::default(),
        }
    }

    pub fn is_selected(&self, index: usize) -> bool {
        self.flags[index].contains(IntervalFlags::SELECTED)
    }

    pub fn iter_coverage(&self) -> impl Iterator<Item = SampleCoverage> {
        self.flags.iter().map(|flags| flags.to_coverage())
    }

    fn iter_gaps(&self, context: &RangeContext) -> impl Iterator<Item = CoverageGap> {
        let mut end_index = 0;
        self.flags
            .chunk_by(|left, right| left.to_coverage() == right.to_coverage())
            .filter_map(move |run| {
                end_index += run.len();
                let coverage = run[0].to_coverage();
                (coverage > SampleCoverage::Measured).then(|| CoverageGap {
                    link: self.name.clone(),
                    from: context.format_start(end_index - run.len()),
                    to: context.format_start(end_index),
                    coverage,
                })
            })
    }

    fn iter_notes(&self, context: &RangeContext) -> impl Iterator<Item = String> {
        let outages = context
            .iter_periods(context.links.outages.get(&self.name))
            .map(|(indexes, _)| {
                let [from, to] = [indexes.start, indexes.end].map(|index| context.format_start(index));
                format!("Link {} has a declared outage from {from} to {to}.", self.name)
            });
        let restores = (context.iter_periods(context.links.restored_periods.get(&self.name))).map(|(indexes, _)| {
            let [from, to] = [indexes.start, indexes.end].map(|index| context.format_start(index));
            let name = &self.name;
            format!(
                "Link {name} is partial from {from} to {to}, because a restore may have lost late records. Send those \
                 again, and run `splitpath links confirm-restore {}`.",
                splitpath_record::quote_argument(name)
            )
        });
        let impossible = ImplausibleTraffic::find_impossible_records(&self.name, self.impossible_bytes.iter().copied());
        let excess = context.links.capacities.get(&self.name).and_then(|capacities| {
            ImplausibleTraffic::find_capacity_excess(&self.name, capacities, self.excess_bytes.iter().copied())
        });
        outages
            .chain(restores)
            .chain(self.is_pending_member.then(|| self.describe_pending_member()))
            .chain(self.describe_pending_time(context))
            .chain(self.describe_unexpected_records(context))
            .chain(impossible.into_iter().chain(excess).map(|traffic| traffic.to_note()))
    }

    fn describe_pending_member(&self) -> String {
        format!(
            "Link {} is in the group, but no tap has fed it yet. Send its input or, if it begins later, give that time to \
             `splitpath taps add {}` as --from.",
            self.name,
            splitpath_record::quote_argument(&self.name)
        )
    }

    fn describe_unexpected_records(&self, context: &RangeContext) -> Option<String> {
        let time_ms = Some(self.unexpected_record_ms.get_bounds()).filter(|time_ms| !time_ms.is_empty())?;
        let [from, to] = [time_ms.start, time_ms.end].map(|time_ms| context.range.format_local_time(time_ms));
        Some(format!(
            "Link {} has records between {from} and {to}, when it was not added yet or was retired, so those intervals \
             are partial. If they belong to it, give that time to `splitpath taps add` or `splitpath taps restore` as \
             --from. Otherwise, withdraw them.",
            self.name
        ))
    }

    fn describe_pending_time(&self, context: &RangeContext) -> Option<String> {
        let is_pending = |flags: &IntervalFlags| {
            flags.contains(IntervalFlags::PENDING) && flags.to_coverage() != SampleCoverage::Inactive
        };
        let bounds = [
            self.flags.iter().position(is_pending)?,
            self.flags.iter().rposition(is_pending)? + 1,
        ];
        let [from, to] = bounds.map(|index| context.format_start(index));
        Some(format!(
            "Link {} is incomplete between {from} and {to}, until a correction has published its late records, \
             withdrawal or move. That needs no action.",
            self.name
        ))
    }
}

/// Collects the [`Coverage`] of the selected links while the versions of a range are read, oldest first.
pub(super) struct CoverageCollector {
    pub context: RangeContext,
    pub selection: GroupMembers,
    links: BTreeMap<TapId, LinkCoverage>,
    source_quality: SourceQuality,
    /// The starts of the hours with estimated bytes.
    pub estimated_hours_ms: BTreeSet<u64>,
    /// With the first hour that has each.
    notes: IndexMap<String, u64>,
    versions: Vec<VersionReference>,
}

impl CoverageCollector {
    /// `link` names a link or group. `None` selects all links.
    pub fn new(context: RangeContext, link: Option<&str>) -> Result<Self, QueryError> {
        let selection = context.select_links(link)?;
        let names: BTreeSet<_> = selection
            .iter_periods(context.range.time_ms.clone())
            .flat_map(|(_, links)| links)
            .collect();
        let taps = context.taps.iter().filter(|(_, tap)| names.contains(&tap.name));
        let links = taps
            .map(|(&id, _)| (id, LinkCoverage::new(id, link, &selection, &context)))
            .collect();
        let (source_quality, estimated_hours_ms, notes, versions) = Default::default();
        Ok(Self {
            context,
            selection,
            links,
            source_quality,
            estimated_hours_ms,
            notes,
            versions,
        })
    }

    /// Returns the index of the interval at `time_ms`, if the query covers that interval of `tap`.
    pub fn find_selected_index(&self, tap: TapId, time_ms: u64) -> Option<usize> {
        let link = self.links.get(&tap)?;
        let index = self.context.find_index(time_ms)?;
        link.is_selected(index).then_some(index)
    }

    pub fn iter_links(&self) -> impl Iterator<Item = (TapId, &LinkCoverage)> {
        self.links
            .iter()
            .filter(|(_, link)| link.is_listed)
            .map(|(&tap, link)| (tap, link))
    }

    /// Reads the input of `add_version`. `counters` are those of `version`, at least for the selected links.
    pub fn read_marks<R: SectionReader>(
        &self,
        version: &R,
        counters: TapCounterSection,
    ) -> Result<VersionMarks, R::Error> {
        VersionMarks::read_version(version, counters, &self.context, |tap| self.links.contains_key(&tap))
    }

    /// Sets `flag` in `interval` of `tap` and returns its link, if the query covers that interval.
    fn mark_interval(&mut self, (interval, tap): (Interval, TapId), flag: u8) -> Option<&mut LinkCoverage> {
        let index = self.find_selected_index(tap, interval.start_ms())?;
        let link = self.links.get_mut(&tap)?;
        link.flags[index].0 |= flag;
        Some(link)
    }

    pub fn add_version(&mut self, header: &VersionHeader, marks: &VersionMarks) {
        for (&key, &bytes) in &marks.excess_bytes {
            if let Some(link) = self.mark_interval(key, IntervalFlags::LOSS) {
                link.excess_bytes.push((key.0.start_ms(), bytes));
            }
        }
        for &key in &marks.contradicted_outages {
            self.mark_interval(key, IntervalFlags::CONTRADICTED);
        }
        let (counters, qualities, _) = &marks.counters;
        for ((interval, tap), counted) in counters {
            if let (Some(link), Some(index)) = (self.links.get_mut(tap), self.context.find_index(interval.start_ms())) {
                link.flags[index].0 |= IntervalFlags::RECORDS;
                link.is_listed = true;
                let start_ms = interval.start_ms();
                if counted.bytes > 0 && link.is_selected(index) && link.unexpected_ms.contains(start_ms) {
                    link.flags[index].remove_inactivity();
                    link.flags[index].0 |= IntervalFlags::LOSS;
                    link.unexpected_record_ms.insert_range(start_ms..start_ms + INTERVAL_MS);
                }
            }
        }
        let hour_indexes = self
            .context
            .to_indexes(header.hour_start_ms..header.hour_start_ms + HOUR_MS);
        let mut hour_qualities = BTreeMap::<_, SourceQuality>::new();
        for ((interval, tap), quality) in qualities {
            let Some(link) = self.links.get_mut(tap) else { continue };
            if hour_indexes.clone().any(|index| link.is_selected(index)) {
                *hour_qualities.entry(*tap).or_default() += *quality;
                if quality.estimated_bytes > 0 {
                    self.estimated_hours_ms.insert(header.hour_start_ms);
                }
            }
            if let Some(index) = self
                .context
                .find_index(interval.start_ms())
                .filter(|&index| link.is_selected(index))
            {
                if quality.has_loss() {
                    link.flags[index].0 |= IntervalFlags::LOSS;
                }
                if quality.impossible_records > 0 {
                    link.impossible_bytes
                        .push((interval.start_ms(), quality.impossible_bytes));
                }
            }
        }
        self.source_quality += sum_link_qualities(hour_qualities, &self.context.taps);
        // Implausible traffic is described once for the whole range, and with the capacities of this query.
        for note in header.notes.iter().filter(|note| !note.starts_with(NOTE_PREFIX)) {
            self.notes.entry(note.clone()).or_insert(header.hour_start_ms);
        }
        let hour = format_time(header.hour_start_ms);
        let digest = header.compute_digest().to_string();
        self.versions.push(VersionReference {
            hour,
            version: header.version,
            digest,
        });
    }

    /// Whether `note` names a selected tap, or none at all. A statement for one peer must not describe the others.
    fn is_relevant(&self, note: &str) -> bool {
        let mut named_taps = self
            .context
            .taps
            .iter()
            .filter(|(_, tap)| mentions_tap(note, &tap.name))
            .peekable();
        named_taps.peek().is_none() || named_taps.any(|(tap, _)| self.links.contains_key(tap))
    }

    pub fn to_coverage(&self) -> Coverage {
        let context = &self.context;
        let range = &self.context.range;
        let hours_ms = range.get_hour_starts_ms().step_by(HOUR_MS as usize);
        let (published, unpublished): (Vec<_>, Vec<_>) =
            hours_ms.partition(|&hour_ms| hour_ms.max(range.time_ms.start) < context.published_ms.end);
        let mut links: Vec<_> = self.iter_links().map(|(_, link)| link).collect();
        links.sort_by_key(|link| &link.name);
        let counts: SampleCounts = links.iter().flat_map(|link| link.iter_coverage()).collect();
        let mut notes = self.notes.clone();
        for note in &context.notes {
            notes.entry(note.clone()).or_insert(range.time_ms.start);
        }
        let notes = notes.iter().filter(|(note, _)| self.is_relevant(note));
        let notes = notes.map(|(note, hour_ms)| format!("{}: {note}", format_time(*hour_ms)));
        Coverage {
            from: range.format_local_time(range.time_ms.start),
            to: range.format_local_time(range.time_ms.end),
            time_zone: range.get_zone_name().to_owned(),
            as_of: context.as_of,
            links_version: context.links.version,
            is_complete: unpublished.is_empty() && counts.partial + counts.unmeasured == 0,
            measured_sample_count: counts.measured,
            partial_sample_count: counts.partial,
            unmeasured_sample_count: counts.unmeasured,
            gaps: links
                .iter()
                .flat_map(|link| link.iter_gaps(context))
                .take(MAX_GAP_COUNT)
                .collect(),
            is_estimate: self.source_quality.estimated_bytes > 0,
            source_quality: self.source_quality,
            notes: notes
                .chain(links.iter().flat_map(|link| link.iter_notes(context)))
                .collect(),
            empty_hour_count: (published.len() - self.versions.len()) as u64,
            unpublished_hours: unpublished.into_iter().map(format_time).collect(),
            versions: self.versions.clone(),
        }
    }
}

/// Whether `note` has `name` in quotes, or as a whole word after "tap".
fn mentions_tap(note: &str, name: &str) -> bool {
    let mut suffixes = note.match_indices(name).filter_map(|(start, _)| {
        note[..start]
            .to_lowercase()
            .ends_with("tap ")
            .then_some(&note[start + name.len()..])
    });
    note.contains(&format!("{name:?}"))
        || suffixes.any(|suffix| {
            suffix
                .trim_start_matches([',', '.', ':', ';'])
                .chars()
                .next()
                .is_none_or(|next| next == ' ')
        })
}
