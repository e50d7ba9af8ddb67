//! Decides which run follows which. An end whose successor does not continue its numbers is a gap.

use crate::doubts::get_domain;
use crate::run::{MAX_INITIAL_NUMBER, MAX_REORDER_MS, Run, is_early_silence, may_be_same_domain};
use splitpath_record::{ExporterProfile, LinkExporters, select_profile};
use std::collections::BTreeMap;
use std::ops::Range;

/// The name of a declared exporter, and one of its domains.
pub(crate) type DeclaredStream<'a> = (&'a str, u32);

/// How the start of a run relates to the end of an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Succession {
    /// The numbers continue.
    Join,
    Gap,
    /// A declared stream has two numberings at one time.
    Overlap,
}

/// A link's runs in the order of their starts, with their relations. All vectors have the same indexes.
pub(crate) struct Matching<'a> {
    pub runs: Vec<Run>,
    pub profiles: Vec<Option<&'a ExporterProfile>>,
    pub declared: Vec<Option<DeclaredStream<'a>>>,
    /// The end, the start and their relation.
    pub pairs: Vec<(usize, usize, Succession)>,
    pub has_successor: Vec<bool>,
    pub has_predecessor: Vec<bool>,
    /// For a start after a step of the clock: the longest real time since the last message that had the right date.
    pub step_silences_ms: Vec<Option<u64>>,
    /// For an end before a step of the clock: the start after it.
    pub step_successors: BTreeMap<usize, usize>,
}

impl<'a> Matching<'a> {
    /// With `orders_declared`, the runs of a declared stream must follow each other in the order of their times.
    pub fn new(runs: &[Run], exporters: &'a LinkExporters, orders_declared: bool) -> Self {
        let runs = merge_copies(runs);
        let selected = Vec::from_iter(runs.iter().map(|run| {
            [run.last_ms, run.first_ms].into_iter().find_map(|time_ms| {
                select_profile(
                    exporters.profiles.get_value(time_ms)?,
                    run.stream.exporter,
                    get_domain(run.stream),
                )
            })
        }));
        let declared = runs.iter().zip(&selected).map(|(run, selected)| {
            let (mut name, mut profile) = (*selected)?;
            // An enclosed profile only overrides keys, and its streams belong to the exporter of the outermost one.
            for outer in exporters.profiles.get_value(run.last_ms).into_iter().flatten() {
                if outer.1.encloses_profile(profile) {
                    (name, profile) = outer;
                }
            }
            (profile.domains.contains(&run.stream.domain)).then_some((name.as_str(), run.stream.domain))
        });
        let mut matching = Self {
            declared: declared.collect(),
            profiles: selected.iter().map(|found| found.map(|(_, profile)| profile)).collect(),
            pairs: Vec::new(),
            has_successor: vec![false; runs.len()],
            has_predecessor: vec![false; runs.len()],
            step_silences_ms: runs.iter().map(|run| run.clock_step_silence_ms).collect(),
            step_successors: BTreeMap::new(),
            runs,
        };
        matching.join_clock_steps();
        if orders_declared {
            matching.order_declared_streams();
        }
        // An undeclared stream can share its address or domain with another one, so each end needs a start of its own.
        matching.match_remaining(Succession::Join, |end, start| {
            end.has_next_number(start) && end.may_precede(start) && !end.lacks_records_at_new_address(start)
        });
        let is_before = |end: &Run, start: &Run| end.may_precede(start) && end.first_ms <= start.first_ms;
        matching.match_remaining(Succession::Gap, |end, start| {
            end.stream == start.stream && is_before(end, start)
        });
        matching.match_remaining(Succession::Gap, |end, start| {
            may_be_same_domain(end.stream, start.stream) && is_before(end, start)
        });
        matching.match_remaining(Succession::Gap, |end, start| {
            may_be_same_domain(end.stream, start.stream)
                && start.clock_step_silence_ms.is_some()
                && start.first_ms < end.last_ms
        });
        matching
    }

    /// Returns the early silences of the run `start`, and a step at its end that is as early.
    pub fn list_early_silences(&self, start: usize) -> Vec<Range<u64>> {
        let run = &self.runs[start];
        let step_ms = (self.step_successors.get(&start)).map(|&next| run.last_ms + 1..self.runs[next].first_ms);
        let step_ms = step_ms.filter(|step_ms| is_early_silence(run.first_ms, step_ms));
        run.list_silent_times()
            .ranges()
            .iter()
            .cloned()
            .chain(step_ms)
            .collect()
    }

    /// Whether the run `start` continues `end` after a step of the clock that did not set it back. Both can have one
    /// export time, since the step is stated by the message that arrives first.
    pub fn precedes_step(&self, end: usize, start: usize) -> bool {
        self.step_successors.get(&end) == Some(&start) && self.runs[end].may_precede(&self.runs[start])
    }

    fn add_pair(&mut self, end: usize, start: usize, succession: Succession) {
        // The numbers of a start after a step continue those before the step, and any others only by chance.
        let is_chance = succession == Succession::Join && self.step_successors.values().any(|&next| next == start);
        let succession = if is_chance { Succession::Gap } else { succession };
        self.pairs.push((end, start, succession));
        self.has_successor[end] = true;
        self.has_predecessor[start] = true;
    }

    /// Joins the numbers on both sides of each step. If the clock was wrong since a reboot, the start after the step
    /// also ends the gap that began with that reboot, so it stays available.
    fn join_clock_steps(&mut self) {
        let mut predecessors = BTreeMap::new();
        for start in (0..self.runs.len()).filter(|&start| self.runs[start].clock_step_silence_ms.is_some()) {
            let is_predecessor = |&end: &usize| {
                let [end_run, start_run] = [&self.runs[end], &self.runs[start]];
                end != start
                    && !self.has_successor[end]
                    && end_run.stream == start_run.stream
                    && end_run.has_next_number(start_run)
            };
            // If a reboot has set the clock back, the run before that reboot can end at the same number, and is later.
            let is_after_reboot = |end: &usize| self.runs[*end].first_number <= MAX_INITIAL_NUMBER;
            let mut ends = (0..self.runs.len()).filter(is_predecessor);
            if let Some(end) = ends.clone().rfind(is_after_reboot).or(ends.next_back()) {
                self.has_successor[end] = true;
                self.step_successors.insert(end, start);
                predecessors.insert(start, end);
            }
        }
        for &start in predecessors.keys() {
            let chain = std::iter::successors(Some(start), |index| predecessors.get(index).copied());
            let durations_ms = chain.take(predecessors.len() + 1).map(|index| {
                let run = &self.runs[index];
                Some(run.clock_step_silence_ms? + if index == start { 0 } else { run.last_ms - run.first_ms })
            });
            self.step_silences_ms[start] = durations_ms.sum();
        }
    }

    fn order_declared_streams(&mut self) {
        let mut latest_ends = BTreeMap::new();
        for start in 0..self.runs.len() {
            let Some(stream) = self.declared[start] else {
                continue;
            };
            let key = (stream, self.runs[start].stream.version);
            if (latest_ends.get(&key))
                .is_some_and(|&end: &usize| self.runs[end].lacks_records_at_new_address(&self.runs[start]))
            {
                continue;
            }
            let Some(end) = latest_ends.insert(key, start).filter(|&end| !self.has_successor[end]) else {
                continue;
            };
            let [end_run, start_run] = [&self.runs[end], &self.runs[start]];
            if end_run.last_ms <= start_run.first_ms + MAX_REORDER_MS && end_run.last_ms <= start_run.last_ms {
                let is_join = end_run.has_next_number(start_run);
                self.add_pair(end, start, if is_join { Succession::Join } else { Succession::Gap });
            } else if start_run.last_ms < end_run.last_ms {
                self.pairs.push((end, start, Succession::Overlap));
                (self.has_predecessor[start], self.has_successor[start]) = (true, true);
                latest_ends.insert(key, end);
            } else {
                self.add_pair(end, start, Succession::Overlap);
            }
        }
    }

    /// Gives each free start the latest free end of its domain that `is_successor` accepts.
    fn match_remaining(&mut self, succession: Succession, is_successor: impl Fn(&Run, &Run) -> bool) {
        let mut free_ends = BTreeMap::<u32, Vec<usize>>::new();
        for end in (0..self.runs.len()).filter(|&end| !self.has_successor[end]) {
            free_ends.entry(self.runs[end].stream.domain).or_default().push(end);
        }
        for start in 0..self.runs.len() {
            let Some(ends) = free_ends
                .get_mut(&self.runs[start].stream.domain)
                .filter(|_| !self.has_predecessor[start])
            else {
                continue;
            };
            let is_candidate = |&(_, &end): &(usize, &usize)| {
                let is_same_exporter = self.declared[end]
                    .zip(self.declared[start])
                    .is_none_or(|(left, right)| left == right);
                let is_reversed = start < end && self.runs[start].first_ms == self.runs[end].first_ms;
                // `start` cannot follow an end to which it leads through steps of the clock.
                let chain = std::iter::successors(Some(start), |index| self.step_successors.get(index).copied());
                !is_reversed
                    && is_same_exporter
                    && is_successor(&self.runs[end], &self.runs[start])
                    && !chain.take(self.runs.len()).any(|index| index == end)
            };
            let candidates = ends.iter().enumerate().filter(is_candidate);
            if let Some((position, &end)) = candidates.max_by_key(|&(_, &end)| self.runs[end].last_ms) {
                ends.remove(position);
                self.add_pair(end, start, succession);
            }
        }
    }
}

/// Whether `time_ms` is in an early silence of `run`, by more than a reordering explains.
fn is_silent_at(run: &Run, time_ms: u64) -> bool {
    (run.early_silences.iter()).any(|silence| {
        (silence.time_ms.start + MAX_REORDER_MS..silence.time_ms.end - MAX_REORDER_MS).contains(&time_ms)
    })
}

/// Returns `runs` in the order of their starts, with each copy and the runs whose records it has as one.
fn merge_copies(runs: &[Run]) -> Vec<Run> {
    let (mut copies, mut merged): (Vec<_>, Vec<_>) = runs.iter().cloned().partition(|run| run.copy_time_ms.is_some());
    let get_order = |run: &Run| (run.first_ms, run.last_ms, run.stream, run.first_number);
    copies.sort_by_key(get_order);
    for mut copy in copies {
        merged.sort_by_key(get_order);
        let copy_time_ms = copy.copy_time_ms.clone().unwrap_or_default();
        let (stream, mut previous_last_ms) = (copy.stream, 0);
        // The originals follow each other. A concurrent run is another router's.
        let is_original = |run: &mut Run| {
            let is_original = may_be_same_domain(run.stream, stream)
                && !run.list_active_times().is_disjoint(&copy_time_ms.clone().into())
                // Neither is silent while the other ends, unlike the run after a reboot with the clock behind.
                && !is_silent_at(&copy, run.last_ms)
                && !is_silent_at(run, copy.last_ms)
                && previous_last_ms <= run.first_ms + MAX_REORDER_MS;
            previous_last_ms = if is_original { run.last_ms } else { previous_last_ms };
            is_original
        };
        for original in Vec::from_iter(merged.extract_if(.., is_original)) {
            let first = if original.first_ms <= copy.first_ms + MAX_REORDER_MS {
                &original
            } else {
                &copy
            };
            let last = if copy.last_ms <= original.last_ms + MAX_REORDER_MS {
                &original
            } else {
                &copy
            };
            let mut union = Run {
                first_number: first.first_number,
                number_count: last.get_next_number().wrapping_sub(first.first_number).into(),
                clock_step_silence_ms: first.clock_step_silence_ms,
                ..last.clone()
            };
            union.merge_content(original);
            union.merge_content(copy);
            copy = union;
        }
        merged.push(copy);
    }
    merged.sort_by_key(get_order);
    merged
}
