//! A chain of message ranges without a gap, and the arithmetic on its wrapping sequence numbers.

use serde::{Deserialize, Serialize};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{BOUNDARY_TOLERANCE_MS, ExportStream, MessageRange, SequenceSet, combine_ages_ms, cover_times};
use std::ops::Range;

/// An exporter with several threads can give consecutive messages export times that go back by up to this.
pub(crate) const MAX_REORDER_MS: u64 = 60_000;
/// Exporters begin a numbering with 0 or 1.
pub(crate) const MAX_INITIAL_NUMBER: u32 = 1;
/// Differences of wrapping numbers are unambiguous within a run of fewer numbers.
pub(crate) const MAX_COMPARABLE_COUNT: u64 = 1 << 30;

/// A stream that is idle for this many of its mean distances between two numbers has failed.
const MAX_IDLE_NUMBER_COUNT: u64 = 20;

/// Consecutive saved messages of one stream, over any time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub stream: ExportStream,
    pub first_number: u32,
    pub number_count: u64,
    /// The least and the greatest export time.
    pub first_ms: u64,
    pub last_ms: u64,
    pub record_time_ms: Option<Range<u64>>,
    pub max_age_ms: u64,
    pub continuation_ms: u64,
    /// The longest time between two of its ranges.
    pub max_silence_ms: u64,
    /// The silences in which a wrong clock can have been set: each is longer than the run before it, and than a range.
    pub early_silences: Vec<Silence>,
    pub clock_step_silence_ms: Option<u64>,
    /// The export time in which it has the records of another run under other numbers.
    pub copy_time_ms: Option<Range<u64>>,
    /// All its ranges are resent, so other input has its records.
    pub is_resent: bool,
    /// It has gaps, whose marks were made permanent to bound the number of runs.
    pub has_gaps: bool,
    pub ending: Ending,
    /// A socket or a pipe has received one of its messages.
    #[serde(with = "splitpath_record::since_v6")]
    pub has_live_range: bool,
    /// The longest silence of over an interval that is not early. The numbers around it can have matched by chance.
    #[serde(with = "splitpath_record::since_v6")]
    pub longest_silence: Option<Silence>,
}

/// A time between two messages of a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Silence {
    pub time_ms: Range<u64>,
    /// That of the message after it.
    pub number: u32,
}

/// What is known about the time after the last message of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ending {
    #[default]
    Open,
    /// A live tap has received the last message, and can have received more.
    Live,
    /// The input has since reached `--until`.
    Closed,
    Retired,
    /// A lost batch, or a time in which no tap listened, can have had further messages.
    Unknown,
}

impl From<&MessageRange> for Run {
    fn from(range: &MessageRange) -> Self {
        Self {
            stream: range.stream,
            first_number: range.sequence.start,
            number_count: range.sequence.end.wrapping_sub(range.sequence.start).into(),
            first_ms: *range.export_time_ms.start(),
            last_ms: *range.export_time_ms.end(),
            record_time_ms: range.record_time_ms.clone(),
            max_age_ms: range.max_age_ms,
            continuation_ms: range.continuation_ms,
            clock_step_silence_ms: range.clock_step_silence_ms,
            is_resent: range.is_resent,
            has_live_range: range.is_live,
            ending: if range.is_live { Ending::Live } else { Ending::Open },
            ..Self::default()
        }
    }
}

/// Whether both can be one observation domain of one exporter. A file need not name its exporter.
pub(crate) fn may_be_same_domain(first: ExportStream, second: ExportStream) -> bool {
    first.domain == second.domain
        && first
            .exporter
            .zip(second.exporter)
            .is_none_or(|(left, right)| left == right)
}

/// Whether `silence_ms` can be the correction of a clock that has been behind since `first_ms`.
pub(crate) fn is_early_silence(first_ms: u64, silence_ms: &Range<u64>) -> bool {
    silence_ms.end.saturating_sub(silence_ms.start) > silence_ms.start.saturating_sub(first_ms).max(INTERVAL_MS)
}

impl Run {
    pub fn get_next_number(&self) -> u32 {
        self.first_number.wrapping_add(self.number_count as u32)
    }

    /// Returns for how long the stream can be idle after this run. A short run does not show how steadily it sends.
    pub fn find_max_idle_ms(&self) -> u64 {
        let duration_ms = self.last_ms - self.first_ms;
        let usual_ms = (MAX_IDLE_NUMBER_COUNT * duration_ms / self.number_count.max(1)).max(2 * self.max_silence_ms);
        match duration_ms < BOUNDARY_TOLERANCE_MS {
            true => BOUNDARY_TOLERANCE_MS,
            false => BOUNDARY_TOLERANCE_MS.min(usual_ms + self.max_age_ms + MAX_REORDER_MS),
        }
    }

    /// Identifies the end of this run, also in a part of it.
    pub fn get_end(&self) -> (ExportStream, u64, u32) {
        (self.stream, self.last_ms, self.get_next_number())
    }

    /// Whether the export times allow the first message of `next` to follow the last one of this run.
    pub fn may_precede(&self, next: &Self) -> bool {
        self.last_ms <= next.first_ms + MAX_REORDER_MS && self.first_ms <= next.last_ms + MAX_REORDER_MS
    }

    /// Whether the numbers of `next` follow without a gap, whatever its address and times.
    pub fn has_next_number(&self, next: &Self) -> bool {
        (self.stream.version, self.stream.domain) == (next.stream.version, next.stream.domain)
            && self.get_next_number() == next.first_number
    }

    /// Whether `next` comes from another address, and has none of the link's records although this run has some.
    /// `--interface` may not name that address, so its numbers do not prove that the link has its records.
    pub fn lacks_records_at_new_address(&self, next: &Self) -> bool {
        (self.stream.exporter.zip(next.stream.exporter)).is_some_and(|(address, other)| address != other)
            && self.record_time_ms.is_some()
            && next.record_time_ms.is_none()
    }

    fn is_continued_by(&self, next: &Self) -> bool {
        self.stream == next.stream
            && self.has_next_number(next)
            && self.may_precede(next)
            && next.clock_step_silence_ms.is_none()
    }

    /// Adds `next` at the end. The numbers that are missing between both count as part of the result.
    pub fn append_run(&mut self, next: Self) {
        self.number_count += u64::from(next.first_number.wrapping_sub(self.get_next_number())) + next.number_count;
        self.max_silence_ms = self.max_silence_ms.max(next.first_ms.saturating_sub(self.last_ms));
        self.ending = next.ending;
        self.merge_content(next);
    }

    /// Adds all of `other` but its numbers and its ending.
    pub fn merge_content(&mut self, other: Self) {
        (self.early_silences, self.longest_silence) = self.merge_silences(&other);
        self.first_ms = self.first_ms.min(other.first_ms);
        self.last_ms = self.last_ms.max(other.last_ms);
        self.record_time_ms = cover_times(self.record_time_ms.take(), other.record_time_ms);
        self.copy_time_ms = cover_times(self.copy_time_ms.take(), other.copy_time_ms);
        self.continuation_ms = self.continuation_ms.max(other.continuation_ms);
        self.max_age_ms = combine_ages_ms(self.max_age_ms, other.max_age_ms);
        self.max_silence_ms = self.max_silence_ms.max(other.max_silence_ms);
        self.is_resent &= other.is_resent;
        self.has_gaps |= other.has_gaps;
        self.has_live_range |= other.has_live_range;
    }

    fn iter_silences(&self) -> impl Iterator<Item = &Silence> {
        self.early_silences.iter().chain(&self.longest_silence)
    }

    /// Returns the early silences of the union with `other`, and its longest other one.
    fn merge_silences(&self, other: &Self) -> (Vec<Silence>, Option<Silence>) {
        let (earlier, later) = if self.first_ms <= other.first_ms {
            (self, other)
        } else {
            (other, self)
        };
        let between = Silence {
            time_ms: earlier.last_ms + 1..later.first_ms,
            number: later.first_number,
        };
        let active_ms = self.list_active_times().union(&other.list_active_times());
        let mut silences = Vec::new();
        for Silence { time_ms, number } in earlier
            .early_silences
            .iter()
            .chain([&between])
            .chain(&later.early_silences)
        {
            let parts_ms = SequenceSet::from(time_ms.clone()).difference(&active_ms);
            let early_ms = (parts_ms.ranges().iter()).filter(|part_ms| is_early_silence(earlier.first_ms, part_ms));
            silences.extend(early_ms.map(|time_ms| Silence {
                time_ms: time_ms.clone(),
                number: *number,
            }));
        }
        silences.sort_by_key(|silence| silence.time_ms.start);
        silences.dedup_by_key(|silence| silence.time_ms.start);
        let candidates = [
            (self.longest_silence.as_ref(), other.first_ms..other.last_ms + 1),
            (other.longest_silence.as_ref(), self.first_ms..self.last_ms + 1),
            (Some(&between), 0..0),
        ];
        let remainders = candidates.into_iter().filter_map(|(silence, active_ms)| {
            let Silence { time_ms, number } =
                silence.filter(|silence| silence.time_ms.start + INTERVAL_MS < silence.time_ms.end)?;
            let parts_ms = SequenceSet::from(time_ms.clone()).difference(&active_ms.into());
            let time_ms = parts_ms
                .ranges()
                .iter()
                .max_by_key(|part_ms| part_ms.end - part_ms.start)?
                .clone();
            Some(Silence {
                time_ms,
                number: *number,
            })
        });
        let longest = remainders
            .filter(|silence| !silences.contains(silence))
            .max_by_key(|silence| silence.time_ms.end - silence.time_ms.start);
        (silences, longest)
    }

    pub fn list_silent_times(&self) -> SequenceSet {
        self.early_silences
            .iter()
            .map(|silence| silence.time_ms.clone())
            .collect()
    }

    /// Returns a superset of the export times of its messages.
    pub fn list_active_times(&self) -> SequenceSet {
        SequenceSet::from(self.first_ms..self.last_ms + 1).difference(&self.list_silent_times())
    }

    /// Whether both can be of one domain, and have an export time in common.
    pub fn is_concurrent(&self, other: &Self) -> bool {
        may_be_same_domain(self.stream, other.stream)
            && self.first_ms <= other.last_ms
            && other.first_ms <= self.last_ms
    }

    /// Returns the position of the first number of `other` in this run. Both must be comparable.
    pub fn get_offset(&self, other: &Self) -> i64 {
        other.first_number.wrapping_sub(self.first_number).cast_signed().into()
    }

    /// Whether both can have a message in common that advances the numbers.
    pub fn may_share_message(&self, other: &Self) -> bool {
        if !self.is_concurrent(other) || self.stream.version != other.stream.version {
            false
        } else if self.number_count.max(other.number_count) >= MAX_COMPARABLE_COUNT {
            !self.is_continued_by(other) && !other.is_continued_by(self)
        } else {
            let offset = self.get_offset(other);
            offset.max(0) < (offset + other.number_count as i64).min(self.number_count as i64)
        }
    }

    /// Like `may_share_message`, but `part` may also consist of messages that advance no number.
    pub fn has_messages_of(&self, part: &Self) -> bool {
        self.may_share_message(part) || part.number_count == 0 && self.is_concurrent(part)
    }

    /// Whether `other` lies within the time of this run, and can add nothing to its numbers.
    pub fn encloses(&self, other: &Self) -> bool {
        let is_overlapped =
            |silence: &&Silence| silence.time_ms.start <= other.last_ms && other.first_ms < silence.time_ms.end;
        let has_number = match self.iter_silences().find(is_overlapped) {
            Some(silence) => silence.number == other.first_number,
            None => u64::from(other.first_number.wrapping_sub(self.first_number)) <= self.number_count,
        };
        self.is_concurrent(other)
            && (self.first_ms <= other.first_ms && other.last_ms <= self.last_ms)
            && self.stream.version == other.stream.version
            && (self.has_gaps || other.number_count == 0 && has_number)
    }

    /// If `other` continues the numbers before a silence of this run within that silence, or begins new ones there, the
    /// numbers after it have matched by chance, as after a restart. Removes and returns the part after that silence.
    fn split_chance_join(&mut self, other: &Self) -> Option<Self> {
        let is_within = |silence: &&Silence| {
            silence.time_ms.start <= other.first_ms + MAX_REORDER_MS
                && other.last_ms + MAX_REORDER_MS < silence.time_ms.end
        };
        let is_restart = other.first_number <= MAX_INITIAL_NUMBER && !other.has_live_range;
        let Silence { time_ms, number } = (self.iter_silences().filter(is_within))
            .find(|silence| match silence.number == other.first_number {
                true => other.number_count > 0,
                // An early silence can be the step of a wrong clock, and so enclose the numbering before the reboot.
                false => is_restart && self.longest_silence.as_ref() == Some(silence),
            })?
            .clone();
        let number_count = u64::from(number.wrapping_sub(self.first_number));
        if self.stream != other.stream || self.has_gaps || number_count > self.number_count {
            return None;
        }
        let mut later = self.clone();
        (self.early_silences).retain(|silence| silence.time_ms.start < time_ms.start);
        (later.early_silences).retain(|silence| silence.time_ms.start > time_ms.start);
        (self.longest_silence).take_if(|silence| silence.time_ms.start >= time_ms.start);
        (later.longest_silence).take_if(|silence| silence.time_ms.start <= time_ms.start);
        (later.first_number, later.first_ms, later.clock_step_silence_ms) = (number, time_ms.end, None);
        later.number_count -= number_count;
        (self.number_count, self.last_ms, self.ending) = (number_count, time_ms.start - 1, Ending::Open);
        for part in [&mut *self, &mut later] {
            part.max_silence_ms = part.max_silence_ms.min(part.last_ms - part.first_ms);
        }
        Some(later)
    }

    /// Returns the parts before and after the messages of `other`. Requires `may_share_message`, and comparable runs.
    pub fn subtract_run(&self, other: &Self) -> impl Iterator<Item = Self> + use<> {
        let offset = self.get_offset(other);
        let remaining_count = self.number_count as i64 - offset - other.number_count as i64;
        // Messages without records can have the same number as the part that is removed.
        let before = (offset > 0 || offset == 0 && self.first_ms < other.first_ms).then(|| Self {
            number_count: offset as u64,
            last_ms: other.first_ms.clamp(self.first_ms, self.last_ms),
            ending: Ending::Open,
            ..self.clone()
        });
        let after = (remaining_count > 0 || remaining_count == 0 && other.last_ms < self.last_ms).then(|| Self {
            first_number: other.get_next_number(),
            number_count: remaining_count as u64,
            first_ms: other.last_ms.clamp(self.first_ms, self.last_ms),
            clock_step_silence_ms: None,
            ..self.clone()
        });
        before.into_iter().chain(after)
    }
}

/// Adds `run` to `runs`, and joins it with the nearest runs that it continues or that continue it.
pub(crate) fn insert_run(runs: &mut Vec<Run>, mut run: Run) {
    if let Some(enclosing) = runs.iter_mut().find(|other| other.encloses(&run)) {
        // A message that advances no number can still be the last one.
        if run.last_ms == enclosing.last_ms && enclosing.is_continued_by(&run) && enclosing.ending == Ending::Live {
            enclosing.ending = run.ending;
        }
        return enclosing.merge_content(run);
    }
    // Messages that advance no number can repeat the last ones of a run. Only the later ones are new.
    if run.number_count == 0
        && run.record_time_ms.is_none()
        && let Some(overlapped) = runs.iter().find(|other| {
            other.stream == run.stream
                && other.has_next_number(&run)
                && other.first_ms <= run.first_ms
                && (run.first_ms..run.last_ms).contains(&other.last_ms)
        })
    {
        run.first_ms = overlapped.last_ms;
    }
    if !runs.iter().any(|other| other.is_continued_by(&run)) {
        let later = runs.iter_mut().find_map(|other| other.split_chance_join(&run));
        runs.extend(later);
    }
    let candidates = (0..runs.len()).filter(|&index| runs[index].is_continued_by(&run));
    if let Some(index) = candidates.min_by_key(|&index| runs[index].last_ms.abs_diff(run.first_ms)) {
        let next = std::mem::replace(&mut run, runs.swap_remove(index));
        run.append_run(next);
    }
    let candidates = (0..runs.len()).filter(|&index| run.is_continued_by(&runs[index]));
    if let Some(index) = candidates.min_by_key(|&index| runs[index].first_ms.abs_diff(run.last_ms)) {
        run.append_run(runs.swap_remove(index));
    }
    let is_enclosed = |other: &mut Run| !run.has_gaps && run.encloses(other);
    for enclosed in Vec::from_iter(runs.extract_if(.., is_enclosed)) {
        run.merge_content(enclosed);
    }
    runs.push(run);
}
