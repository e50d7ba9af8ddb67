//! The coverage function: the intervals that a link's evidence and declarations leave unproven.

use crate::doubts::{align_to_intervals, get_domain};
use crate::kept_gaps::KEPT_GAP;
use crate::matching::{Matching, Succession};
use crate::run::{Ending, MAX_INITIAL_NUMBER, MAX_REORDER_MS, Run, may_be_same_domain};
use crate::{Cause, Finding, LinkProof, Rule};
use splitpath_record::time::{INTERVAL_MS, MAX_TIME_MS, MIN_TIME_MS};
use splitpath_record::{
    ALL_TIME_MS, Assumption, BOUNDARY_TOLERANCE_MS, ExportStream, LinkExporters, Numbering, Retirement, SequenceSet,
    combine_ages_ms, select_profile,
};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;

/// An idle timeout can hold a record this much longer than its profile declares. An older record has a wrong start, or is
/// a first running total, and says nothing about the others.
const MAX_IDLE_TIMEOUT_MS: u64 = splitpath_record::time::HOUR_MS;

/// All that the result depends on, beside the evidence.
#[derive(Clone, Copy)]
pub struct Conditions<'a> {
    pub exporters: &'a LinkExporters,
    /// No record before this time is awaited. A stream whose last message precedes it is silent.
    pub watermark_ms: u64,
    /// An earlier release has saved the link's messages before this time, without ranges. Its own marks apply there.
    pub ranges_from_ms: u64,
    /// Empty, except in tests that show the need for a rule.
    pub disabled_rules: &'a [Rule],
}

/// The state of one evaluation.
pub(crate) struct Evaluation<'a> {
    proof: &'a LinkProof,
    conditions: Conditions<'a>,
    pub matching: Matching<'a>,
    /// The greatest observed age of each stream that has had a record of the link.
    max_ages_ms: BTreeMap<ExportStream, u64>,
    /// The last export time of the runs with records of the link. Another link's router can have another clock.
    last_feeding_ms: u64,
    /// The ends to which a retirement applies, with its time.
    retired_ends: BTreeMap<usize, u64>,
    findings: BTreeMap<(ExportStream, Cause), Finding>,
}

impl LinkProof {
    /// Returns what is unproven, with one finding for each stream and cause.
    pub fn find_unproven(&self, conditions: Conditions) -> Vec<Finding> {
        let mut evaluation = Evaluation::new(self, conditions);
        evaluation.mark_gaps();
        evaluation.mark_open_ends();
        evaluation.mark_late_starts();
        evaluation.mark_clocks_behind();
        evaluation.mark_missing_messages();
        for (stream, cause, marks_ms, export_time_ms) in self.doubts.list_unconfirmed(conditions.exporters) {
            match cause {
                KEPT_GAP => (marks_ms.ranges().iter()).for_each(|kept_ms| evaluation.mark_kept_gap(stream, kept_ms)),
                _ => evaluation.add_finding(stream, cause, marks_ms, export_time_ms.get_bounds()),
            }
        }
        evaluation.findings.into_values().collect()
    }

    /// Returns the least watermark above `watermark_ms` at which the result can differ without further evidence.
    pub fn find_next_change_ms(&self, watermark_ms: u64) -> u64 {
        let times_ms = self.runs.iter().flat_map(|run| [run.first_ms, run.last_ms + 1]);
        times_ms
            .filter(|&time_ms| time_ms > watermark_ms)
            .min()
            .unwrap_or(u64::MAX)
    }
}

/// Whether `retirement` names the exporter and the domain of `stream`. A stream without an address can be any exporter's.
fn names_stream(retirement: &Retirement, stream: ExportStream) -> bool {
    retirement.domain.is_none_or(|domain| domain == stream.domain)
        && stream
            .exporter
            .is_none_or(|address| Some(address) == retirement.address)
}

impl<'a> Evaluation<'a> {
    pub fn new(proof: &'a LinkProof, mut conditions: Conditions<'a>) -> Self {
        conditions.ranges_from_ms = conditions.ranges_from_ms.min(proof.ranges_from_ms.unwrap_or(u64::MAX));
        let orders_declared = !conditions.disabled_rules.contains(&Rule::DeclaredOrder);
        let matching = Matching::new(&proof.runs, conditions.exporters, orders_declared);
        let mut max_ages_ms = BTreeMap::new();
        for run in proof.runs.iter().filter(|run| run.record_time_ms.is_some()) {
            let max_age_ms = max_ages_ms.entry(run.stream).or_default();
            *max_age_ms = combine_ages_ms(run.max_age_ms, *max_age_ms);
        }
        let feeding =
            (proof.runs.iter()).filter(|run| run.record_time_ms.is_some() && run.first_ms <= conditions.watermark_ms);
        Self {
            last_feeding_ms: feeding.map(|run| run.last_ms).max().unwrap_or(0),
            retired_ends: find_retired_ends(&matching, conditions.exporters),
            proof,
            conditions,
            matching,
            max_ages_ms,
            findings: BTreeMap::new(),
        }
    }

    fn add_finding(
        &mut self,
        stream: ExportStream,
        cause: Cause,
        mut marks_ms: SequenceSet,
        export_time_ms: Range<u64>,
    ) {
        let rule = match cause {
            Cause::Gap | Cause::Restart => Rule::Gap,
            Cause::Silence => Rule::OpenEnd,
            Cause::Overlap => Rule::DeclaredOrder,
            Cause::LateStart => Rule::DeclaredStart,
            Cause::Withdrawn => Rule::Withdrawal,
            Cause::Duplicate => Rule::Duplicate,
            Cause::Assumption(Assumption::Cold) => Rule::Cold,
            Cause::Assumption(_) => Rule::Assumption,
        };
        // Text that replaces withdrawn records has no numbers. Only a silent stream then marks it.
        if matches!(
            cause,
            Cause::Gap | Cause::Restart | Cause::Overlap | Cause::LateStart | Cause::Withdrawn
        ) {
            marks_ms = marks_ms.difference(&self.proof.unnumbered_ms);
        }
        if !marks_ms.is_empty() && !self.conditions.disabled_rules.contains(&rule) {
            let finding = self.findings.entry((stream, cause)).or_insert(Finding {
                stream,
                cause,
                marks_ms: SequenceSet::default(),
                export_time_ms,
            });
            (marks_ms.ranges().iter()).for_each(|time_ms| finding.marks_ms.insert_range(time_ms.clone()));
        }
    }

    fn find_observed_age_ms(&self, stream: ExportStream) -> Option<u64> {
        let ages_ms = self
            .max_ages_ms
            .iter()
            .filter(|(other, _)| may_be_same_domain(**other, stream));
        ages_ms.map(|(_, &age_ms)| age_ms).reduce(combine_ages_ms)
    }

    /// Returns the longest time from the start of a record of the run `index` to its export.
    fn get_max_age_ms(&self, index: usize) -> u64 {
        let declared_ms = self.matching.profiles[index].and_then(|profile| profile.get_max_age_ms());
        let observed_ms = self.find_observed_age_ms(self.matching.runs[index].stream);
        (declared_ms.map(|age_ms| observed_ms.unwrap_or(0).clamp(age_ms, age_ms + MAX_IDLE_TIMEOUT_MS)))
            .or(observed_ms)
            .filter(|_| !self.conditions.disabled_rules.contains(&Rule::MaxAge))
            .unwrap_or(0)
    }

    /// Returns the intervals that lack records if the run `end` lacks its messages up to `until_ms`.
    fn mark_after_end(&self, end: usize, until_ms: u64) -> SequenceSet {
        let run = &self.matching.runs[end];
        // An earlier release has saved the messages up to the upgrade without ranges. A gap that ends before the upgrade
        // lies between messages that were sent since, and no other mark shows it.
        // That release's last watermark can be later than the first export time after it.
        let upgrade_ms = self.conditions.ranges_from_ms;
        let spans_upgrade = run.last_ms < upgrade_ms && until_ms >= upgrade_ms.saturating_sub(BOUNDARY_TOLERANCE_MS);
        let until_ms = match self.retired_ends.get(&end) {
            _ if run.ending == Ending::Retired || spans_upgrade => {
                return SequenceSet::default();
            }
            Some(&retired_ms) if retired_ms <= run.last_ms + MAX_REORDER_MS => return SequenceSet::default(),
            Some(&retired_ms) => until_ms.min(retired_ms),
            None => until_ms,
        };
        align_to_intervals(run.last_ms.saturating_sub(self.get_max_age_ms(end))..until_ms.max(run.last_ms + 1))
    }

    /// Whether the profiles of the time from `previous_ms` to the start of `run` let its numbers begin anew.
    fn is_numbering_declared(&self, run: &Run, previous_ms: u64) -> bool {
        let is_declared_at = |time_ms| {
            let profiles = self.conditions.exporters.profiles.get_value(time_ms);
            let selected =
                profiles.and_then(|profiles| select_profile(profiles, run.stream.exporter, get_domain(run.stream)));
            selected.is_some_and(|(_, profile)| match profile.numbering {
                Some(Numbering::None) => true,
                Some(Numbering::PerFile) => {
                    run.first_number <= MAX_INITIAL_NUMBER
                        && run.first_ms.saturating_sub(previous_ms) < profile.file_period_ms.unwrap_or(u64::MAX)
                }
                _ => false,
            })
        };
        is_declared_at(run.first_ms) && is_declared_at(run.first_ms.min(previous_ms + MAX_REORDER_MS))
    }

    /// Marks the part of `kept_ms` before each start in it that follows no end. See `LinkProof::keep_gap_marks`.
    fn mark_kept_gap(&mut self, stream: ExportStream, kept_ms: &Range<u64>) {
        // A later withdrawal or move can have taken the time with that start.
        let is_overlapping = |run: &Run| {
            may_be_same_domain(run.stream, stream) && run.first_ms < kept_ms.end && kept_ms.start <= run.last_ms
        };
        if !self.matching.runs.iter().any(is_overlapping) {
            self.add_kept_marks(stream, kept_ms.clone());
        }
        for start in 0..self.matching.runs.len() {
            let run = &self.matching.runs[start];
            if !may_be_same_domain(run.stream, stream)
                || !kept_ms.contains(&run.first_ms)
                || self.matching.has_predecessor[start]
                || self.is_numbering_declared(run, kept_ms.start)
            {
                continue;
            }
            self.add_kept_marks(stream, kept_ms.start..run.first_ms + 1);
        }
    }

    /// Marks `time_ms` of a kept gap of `stream`, up to a retirement in that gap, as `mark_after_end` does.
    fn add_kept_marks(&mut self, stream: ExportStream, time_ms: Range<u64>) {
        let doubt = self.proof.doubts.0.get(&(stream, KEPT_GAP));
        let gaps_ms = doubt.iter().flat_map(|doubt| doubt.export_time_ms.ranges());
        let gaps_ms = gaps_ms.filter(|gap_ms| gap_ms.start < time_ms.end && time_ms.start <= gap_ms.end + 1);
        // Adjacent gaps have one range of marks, and each needs its own retirement.
        let find_marks_end_ms = |gap_ms: &Range<u64>| {
            let mut retirements = self.conditions.exporters.retirements.iter();
            match retirements
                .find(|retirement| names_stream(retirement, stream) && gap_ms.contains(&retirement.time_ms))
            {
                Some(retirement) if retirement.time_ms <= gap_ms.start + MAX_REORDER_MS => 0,
                Some(retirement) => retirement.time_ms,
                None => u64::MAX,
            }
        };
        let end_ms = gaps_ms
            .map(find_marks_end_ms)
            .max()
            .unwrap_or(u64::MAX)
            .min(time_ms.end);
        if time_ms.start < end_ms {
            let marks_ms = align_to_intervals(time_ms.start..end_ms);
            self.add_finding(stream, Cause::Gap, marks_ms, time_ms.start..time_ms.start + 1);
        }
    }

    /// Returns the intervals that lack records because of the relation of the runs `end` and `start`.
    pub fn find_pair_marks(&self, (end, start, succession): (usize, usize, Succession)) -> SequenceSet {
        let [end_run, start_run] = [end, start].map(|index| &self.matching.runs[index]);
        let is_expected = self.is_numbering_declared(start_run, end_run.last_ms);
        match (succession, self.matching.step_silences_ms[start]) {
            (Succession::Join, _) => SequenceSet::default(),
            _ if is_expected => SequenceSet::default(),
            // The earlier run may have joined two numberings across one of its silences. In one of the later run, the
            // clock can have been set, so that its first messages belong to that silence.
            (Succession::Overlap, _) => {
                let reach_ms = self.get_max_age_ms(end) + end_run.max_silence_ms;
                let last_ms = start_run.last_ms.min(end_run.last_ms);
                let silence_ms = end_run.max_silence_ms.max(start_run.max_silence_ms);
                align_to_intervals(start_run.first_ms.saturating_sub(reach_ms)..last_ms + silence_ms + 1)
            }
            (Succession::Gap, None) => {
                let start_ms = self.find_clock_set_ms(start, end_run.max_silence_ms);
                self.mark_after_end(end, start_ms + end_run.continuation_ms + 1)
            }
            (Succession::Gap, Some(silence_ms)) => {
                let reach_ms = silence_ms.saturating_add(self.get_max_age_ms(end));
                let before_ms = align_to_intervals(start_run.first_ms.saturating_sub(reach_ms)..start_run.first_ms + 1);
                let after_ms = self.mark_after_end(end, end_run.last_ms.saturating_add(silence_ms));
                if after_ms.is_empty() {
                    after_ms
                } else {
                    after_ms.union(&before_ms)
                }
            }
        }
    }

    /// Returns the export time from which the clock of the run `start` is right, if an unseen reboot has set it back.
    /// Its stream is known to be silent for up to `usual_silence_ms`.
    fn find_clock_set_ms(&self, start: usize, usual_silence_ms: u64) -> u64 {
        let silences_ms = self.matching.list_early_silences(start).into_iter();
        let mut unusual_ms = silences_ms.filter(|silence_ms| silence_ms.end - silence_ms.start > usual_silence_ms);
        (unusual_ms.next_back())
            .filter(|_| !self.conditions.disabled_rules.contains(&Rule::ClockBehind))
            .map_or(self.matching.runs[start].first_ms, |silence_ms| silence_ms.end)
    }

    /// Marks the stated time of each run that begins before the end of another run of its stream, and is then silent
    /// until after that end: the exporter has rebooted with its clock behind.
    fn mark_clocks_behind(&mut self) {
        for start in 0..self.matching.runs.len() {
            let Run { stream, first_ms, .. } = self.matching.runs[start];
            for silence_ms in self.matching.list_early_silences(start) {
                let others = self
                    .matching
                    .runs
                    .iter()
                    .enumerate()
                    .filter(|&(index, _)| index != start && !self.matching.precedes_step(index, start));
                let ends_ms = others
                    .filter(|(_, run)| run.stream == stream)
                    .map(|(_, run)| run.last_ms);
                if let Some(reboot_ms) = ends_ms
                    .filter(|last_ms| (first_ms..silence_ms.end).contains(last_ms))
                    .max()
                    && !self.conditions.disabled_rules.contains(&Rule::ClockBehind)
                {
                    // Gaps can have separated earlier messages with the wrong clock from this run.
                    let stated_ms = reboot_ms
                        .saturating_sub(silence_ms.end - silence_ms.start)
                        .min(first_ms);
                    let marks_ms =
                        align_to_intervals(stated_ms.saturating_sub(self.get_max_age_ms(start))..silence_ms.start);
                    self.add_finding(stream, Cause::Restart, marks_ms, first_ms..first_ms + 1);
                }
            }
        }
    }

    fn mark_gaps(&mut self) {
        for pair @ (end, start, succession) in self.matching.pairs.clone() {
            let cause = match succession {
                Succession::Overlap => Cause::Overlap,
                _ if self.matching.runs[start].first_number <= MAX_INITIAL_NUMBER => Cause::Restart,
                _ => Cause::Gap,
            };
            let run = &self.matching.runs[end];
            self.add_finding(
                run.stream,
                cause,
                self.find_pair_marks(pair),
                run.last_ms..run.last_ms + 1,
            );
        }
    }

    /// Returns the intervals that lack records because no run follows `end`.
    pub fn find_open_marks(&self, end: usize, link_last_ms: u64) -> SequenceSet {
        let run = &self.matching.runs[end];
        let closed_until_ms = self.proof.closed_until_ms;
        let is_closed = (run.ending == Ending::Closed || run.ending == Ending::Open && run.last_ms < closed_until_ms)
            && link_last_ms <= run.last_ms + BOUNDARY_TOLERANCE_MS
            && self.proof.lost_until_ms <= link_last_ms + MAX_REORDER_MS
            && self.last_feeding_ms <= run.last_ms + run.find_max_idle_ms();
        match self.needs_end(end) && !is_closed && !run.is_resent && run.last_ms < self.conditions.watermark_ms {
            true => self.mark_after_end(end, MAX_TIME_MS),
            false => SequenceSet::default(),
        }
    }

    /// Returns the export time of the link's last message, saved or not. A run from the future may be that of a wrong clock.
    pub fn find_link_last_ms(&self) -> u64 {
        let runs = self
            .matching
            .runs
            .iter()
            .filter(|run| run.first_ms <= self.conditions.watermark_ms);
        let missed_ms = Some(self.proof.last_missed_ms).filter(|&time_ms| time_ms <= self.conditions.watermark_ms);
        runs.map(|run| run.last_ms).chain(missed_ms).max().unwrap_or(0)
    }

    /// Returns the indexes of the runs whose ends have marks that `--until` has not lifted, or cannot lift.
    pub fn list_unclosed_ends(&self) -> Vec<usize> {
        let gaps = (self.matching.pairs.iter())
            .filter(|&&pair| pair.2 == Succession::Gap && !self.find_pair_marks(pair).is_empty());
        let link_last_ms = self.find_link_last_ms();
        let silences = (0..self.matching.runs.len()).filter(|&end| {
            !self.matching.has_successor[end]
                && self.matching.runs[end].last_ms < self.proof.closed_until_ms
                && !self.find_open_marks(end, link_last_ms).is_empty()
        });
        gaps.map(|&(end, ..)| end).chain(silences).collect()
    }

    fn mark_open_ends(&mut self) {
        let link_last_ms = self.find_link_last_ms();
        for end in (0..self.matching.runs.len()).rev() {
            if !self.matching.has_successor[end] {
                let Run { stream, last_ms, .. } = self.matching.runs[end];
                self.add_finding(
                    stream,
                    Cause::Silence,
                    self.find_open_marks(end, link_last_ms),
                    last_ms..last_ms + 1,
                );
            }
        }
    }

    /// Whether the run `end` is an open end that marks the time after it.
    fn is_silence_marked(&self, end: usize) -> bool {
        !self.matching.has_successor[end] && !self.retired_ends.contains_key(&end) && self.needs_end(end)
    }

    fn needs_end(&self, end: usize) -> bool {
        self.matching.declared[end].is_some() || self.find_observed_age_ms(self.matching.runs[end].stream).is_some()
    }

    /// Marks the time from the start date of each declared stream to its first message.
    fn mark_late_starts(&mut self) {
        let exporters = self.conditions.exporters;
        let mut declared_ms = BTreeMap::<_, SequenceSet>::new();
        for (period_ms, profiles) in exporters.profiles.iter_periods(ALL_TIME_MS) {
            let is_enclosed = |inner: &&_| profiles.values().any(|outer| outer.encloses_profile(inner));
            for profile in profiles.values().filter(|profile| !is_enclosed(profile)) {
                for &domain in &profile.domains {
                    let key = (&profile.addresses, domain);
                    declared_ms.entry(key).or_default().insert_range(period_ms.clone());
                }
            }
        }
        let link_first_ms = self
            .matching
            .runs
            .iter()
            .find_map(|run| run.record_time_ms.as_ref().map(|_| run.first_ms));
        // The addresses for which each run without an address stands. It proves only one of several routers.
        let mut claims = BTreeMap::<usize, (&BTreeSet<IpAddr>, Range<u64>)>::new();
        let successors = BTreeMap::from_iter(self.matching.pairs.iter().map(|&(end, start, _)| (end, start)));
        for ((addresses, domain), periods_ms) in declared_ms {
            let stream = ExportStream {
                exporter: addresses.first().copied(),
                version: 0,
                domain,
            };
            for period_ms in periods_ms.ranges() {
                let is_of_stream = |&index: &usize| {
                    let Run { stream, last_ms, .. } = self.matching.runs[index];
                    let has_address = stream
                        .exporter
                        .map(|address| addresses.is_empty() || addresses.contains(&address));
                    let is_claimed = claims.get(&index).is_some_and(|(claimed, claimed_ms)| {
                        claimed_ms.start < period_ms.end
                            && period_ms.start < claimed_ms.end
                            && !addresses.is_empty()
                            && claimed.is_disjoint(addresses)
                    });
                    stream.domain == domain
                        && has_address.unwrap_or(!is_claimed)
                        && (last_ms >= period_ms.start || self.is_silence_marked(index))
                };
                let first = (0..self.matching.runs.len()).find(is_of_stream);
                let series = std::iter::successors(first, |end| successors.get(end).copied());
                for index in series.take(self.matching.runs.len()).filter(|_| !addresses.is_empty()) {
                    claims.entry(index).or_insert((addresses, period_ms.clone()));
                }
                let first_ms = first.map_or(u64::MAX, |index| {
                    let run = &self.matching.runs[index];
                    // Messages from before an early silence prove nothing, since their clock can have been behind.
                    run.list_silent_times()
                        .find_first_missing(period_ms.start)
                        .max(run.first_ms)
                });
                // An earlier message can have had records of any time since the start date, whatever the first saved
                // number is. Without a date, the link's first message is the start.
                let start_ms = period_ms.start.max(self.conditions.ranges_from_ms);
                let expected_ms = match period_ms.start <= self.conditions.ranges_from_ms {
                    true => link_first_ms.map_or(u64::MAX, |time_ms| time_ms.max(start_ms) + MAX_REORDER_MS),
                    false => start_ms,
                };
                let retirements = exporters.retirements.iter().filter(|retirement| {
                    retirement.domain.is_none_or(|retired| retired == domain)
                        && retirement
                            .address
                            .is_none_or(|address| addresses.is_empty() || addresses.contains(&address))
                });
                let retired_ms = retirements
                    .map(|retirement| retirement.time_ms)
                    .find(|&time_ms| time_ms >= period_ms.start)
                    // The earliest time that a command accepts also ends a declaration without a date.
                    .map(|time_ms| if time_ms <= MIN_TIME_MS { 0 } else { time_ms });
                if first_ms > expected_ms {
                    let end_ms = first
                        .map_or(first_ms, |index| self.find_clock_set_ms(index, 0).max(first_ms))
                        .saturating_add(1)
                        .min(period_ms.end)
                        .min(retired_ms.unwrap_or(u64::MAX));
                    let export_time_ms = period_ms.start..first_ms.min(period_ms.end);
                    self.add_finding(
                        stream,
                        Cause::LateStart,
                        align_to_intervals(start_ms..end_ms),
                        export_time_ms,
                    );
                }
            }
        }
    }

    /// Marks the withdrawn intervals that have records again, but not those of all withdrawn messages.
    fn mark_missing_messages(&mut self) {
        let mut replaced_ms = SequenceSet::default();
        for withdrawal in self.proof.withdrawals.iter().rev() {
            for run in &withdrawal.missing {
                let mut retirements = self.conditions.exporters.retirements.iter();
                let retirement = retirements.find(|retirement| {
                    names_stream(retirement, run.stream) && withdrawal.time_ms.contains(&retirement.time_ms)
                });
                let retired_ms = retirement.map_or(0..0, |retirement| {
                    retirement.time_ms.next_multiple_of(INTERVAL_MS)..u64::MAX
                });
                let marks_ms = withdrawal
                    .find_marks(run)
                    .difference(&replaced_ms)
                    .difference(&retired_ms.into());
                self.add_finding(run.stream, Cause::Withdrawn, marks_ms, withdrawal.time_ms.clone());
            }
            replaced_ms.insert_range(withdrawal.time_ms.clone());
        }
    }
}

/// Gives each retirement the nearest end in each of its domains. A stream that has continued past it has none.
fn find_retired_ends(matching: &Matching, exporters: &LinkExporters) -> BTreeMap<usize, u64> {
    let next_starts_ms = BTreeMap::from_iter(matching.pairs.iter().map(|&(end, start, succession)| {
        (
            end,
            if succession == Succession::Gap {
                matching.runs[start].first_ms
            } else {
                0
            },
        )
    }));
    let mut retired_ends = BTreeMap::new();
    for retirement in &exporters.retirements {
        let mut ends = Vec::from_iter((0..matching.runs.len()).filter(|end| {
            let run = &matching.runs[*end];
            names_stream(retirement, run.stream)
                && match next_starts_ms.get(end) {
                    // An exporter that sends before and after a gap was retired only if the gap has that time.
                    Some(&start_ms) => (run.last_ms..start_ms).contains(&retirement.time_ms),
                    // A last flush of the cache follows the retirement, but has no later packets.
                    None => {
                        let last_packet_ms = run
                            .record_time_ms
                            .as_ref()
                            .map_or(0, |time_ms| time_ms.end.min(run.last_ms));
                        !matching.has_successor[*end]
                            && run.last_ms <= retirement.time_ms + BOUNDARY_TOLERANCE_MS
                            && last_packet_ms <= retirement.time_ms + MAX_REORDER_MS
                    }
                }
        }));
        ends.sort_by_key(|&end| matching.runs[end].last_ms.abs_diff(retirement.time_ms));
        let mut streams = BTreeSet::new();
        for end in ends
            .into_iter()
            .filter(|&end| streams.insert(matching.runs[end].stream))
        {
            // The earliest retirement of an end counts.
            retired_ends.entry(end).or_insert(retirement.time_ms);
        }
    }
    retired_ends
}
