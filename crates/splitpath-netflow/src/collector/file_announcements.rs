//! Gives a file the templates and sampling rates of its own time, whatever the order in which files are sent.
//!
//! An exporter can repeat them less often than files rotate, so their values are listed by sequence number.

use crate::element::Target;
use crate::handover::SequenceOptions;
use crate::message::ExportMessage;
use crate::metadata::ProcessMetadata;
use crate::sampling::{Sampling, SamplingQuery, SamplingScope, SamplingTable, limit_unscaled_period};
use crate::sequence::{MessageSummary, digest_content};
use crate::session::Session;
use crate::session_table::SessionKey;
use crate::template::TemplateDefinition;
use crate::warning::Warning;
use crate::{Collector, Defect, DefectKind, DomainTemplates, Exporter, Output};
use serde::{Deserialize, Serialize};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{SequenceSet, SourceQuality};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Takes the place of a template id for a domain's sampling rates.
const RATES_ID: u16 = 0;
/// For each domain and id. Beyond either limit, the segments that were extended longest ago are dropped.
const MAX_SEGMENT_COUNT: usize = 16;
/// Of the rates and template fields of all segments.
const MAX_ITEM_COUNT: usize = 32_768;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Announcement {
    Rates(SamplingTable),
    Template(TemplateDefinition),
    /// The rates that other domains have announced for one that announces none.
    ProcessRates(SamplingTable),
}

/// Consecutive messages of one sequence that were decoded with the same `value`.
#[derive(Clone, Serialize, Deserialize)]
struct Segment {
    first: MessageSummary,
    last: MessageSummary,
    value: Announcement,
    /// No file is missing between the announcement of `value` and `first`.
    is_announced: bool,
    /// The event times of the records that have depended on `value` while `is_announced` was false.
    counted_ms: Option<Range<u64>>,
    /// Another link has decoded these messages, so this one lacks their marks.
    is_adopted: bool,
}

/// One session's messages in the current file, and their latest segments by id. These get their `last` when they end.
#[derive(Clone)]
struct OpenSegments {
    first: MessageSummary,
    last: MessageSummary,
    segments: BTreeMap<u16, Segment>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FileAnnouncements {
    /// By domain and id.
    segments: BTreeMap<(u32, u16), Vec<Segment>>,
    /// Present while a file is decoded.
    #[serde(skip)]
    open_sessions: Option<BTreeMap<SessionKey, OpenSegments>>,
    /// The rates that the current file has announced for all domains, and the sessions that have yet to use the latest.
    #[serde(skip)]
    process_rates: SamplingTable,
    #[serde(skip)]
    outdated_keys: BTreeSet<SessionKey>,
    /// The export time of the latest of `process_rates`.
    #[serde(skip)]
    process_rates_ms: u64,
    /// The sessions whose records another link has marked, because their rate was announced too late.
    #[serde(skip)]
    late_sampling_keys: BTreeSet<SessionKey>,
}

impl SamplingTable {
    /// Adds the rates of `other` for which `is_selected` holds.
    fn copy_rates(&mut self, other: &Self, is_selected: impl Fn(SamplingScope) -> bool) {
        self.0.extend(other.0.iter().filter(|(scope, _)| is_selected(**scope)));
        self.1.extend(other.1.iter().filter(|(key, _)| is_selected(key.0)));
    }
}

impl SamplingScope {
    fn may_cover_domain(self, covered_domain: u32) -> bool {
        !matches!(self, Self::Domain(domain) | Self::Template { domain, .. } if domain != covered_domain)
    }
}

impl Announcement {
    /// Returns the value of `id` with which `session` decodes the records of `domain`.
    fn from_session(session: &Session, process: &ProcessMetadata, domain: u32, id: u16) -> Option<Self> {
        if id != RATES_ID {
            return Some(Self::Template(session.templates.get(&id)?.definition.clone()));
        }
        if !session.metadata.is_sampling_announced {
            let mut rates = SamplingTable::default();
            rates.copy_rates(&process.sampling, |scope| scope.may_cover_domain(domain));
            if !rates.0.is_empty() {
                return Some(Self::ProcessRates(rates));
            }
        }
        let mut rates = session.metadata.sampling.clone();
        let estimate = session.metadata.estimate_sampling(SamplingQuery {
            domain,
            template_id: 0,
            sampler: None,
            interface: None,
            is_egress: false,
            exporter: None,
        });
        if rates.0.is_empty() && !estimate.is_exact() {
            rates.insert_rate(SamplingScope::All, estimate);
        }
        Some(Self::Rates(rates))
    }

    fn get_rates(&self) -> Option<&SamplingTable> {
        match self {
            Self::Rates(rates) | Self::ProcessRates(rates) => Some(rates),
            Self::Template(_) => None,
        }
    }

    fn is_sampled(&self) -> bool {
        (self.get_rates()).is_some_and(|rates| rates.0.values().any(|rate| !rate.is_exact()))
    }

    fn has_same_effect(&self, applied: &Self) -> bool {
        let Some((rates, applied)) = self.get_rates().zip(applied.get_rates()) else {
            return self == applied;
        };
        rates.0.iter().all(|(scope, rate)| {
            let applied = applied.0.get(scope).or(applied.0.get(&SamplingScope::All));
            rate.has_same_ratio(*applied.unwrap_or(&Sampling::NONE))
        })
    }

    /// An announcement of rates can take several messages, each of which only adds scopes.
    fn is_extended_by(&self, later: &Self) -> bool {
        let Some((rates, later)) = self.get_rates().zip(later.get_rates()) else {
            return self == later;
        };
        (!later.1.is_empty() || rates.0.iter().all(|(scope, rate)| later.0.get(scope) == Some(rate)))
            && rates.1.iter().all(|(scope, rate)| later.1.get(scope) == Some(rate))
    }

    fn count_items(&self) -> usize {
        1 + match self {
            Self::Rates(rates) | Self::ProcessRates(rates) => rates.count_rates(),
            Self::Template(definition) => definition.fields.len(),
        }
    }
}

impl MessageSummary {
    /// The number 0 follows nothing, because some writers begin every file with it.
    pub fn is_followed_by(&self, sequence: u32, export_ms: u64) -> bool {
        let Self { counts, time, .. } = self;
        let step = sequence.wrapping_sub(self.sequence);
        sequence > 0
            && time.unix_ms <= export_ms
            && [counts.flow_count, counts.flow_count + counts.options_count].contains(&step)
    }
}

impl Segment {
    fn is_followed_by(&self, sequence: u32, export_ms: u64) -> bool {
        self.last.is_followed_by(sequence, export_ms)
    }

    /// Excludes the first message.
    fn contains_message(&self, sequence: u32, export_ms: u64) -> bool {
        let Self { first, last, .. } = self;
        (1..=last.sequence.wrapping_sub(first.sequence)).contains(&sequence.wrapping_sub(first.sequence))
            && (first.time.unix_ms..=last.time.unix_ms).contains(&export_ms)
    }

    /// Returns whether `next` begins within this segment or directly after it.
    fn reaches_segment(&self, next: &Self) -> bool {
        let MessageSummary { sequence, time, .. } = next.first;
        self.is_followed_by(sequence, time.unix_ms) || self.contains_message(sequence, time.unix_ms)
    }

    fn is_continued_by(&self, next: &Self) -> bool {
        let get_start = |segment: &Self| (segment.first.sequence, segment.first.time.unix_ms);
        (self.is_announced || !next.is_announced)
            && (self.reaches_segment(next) || get_start(self) == get_start(next))
            && self.value == next.value
    }

    fn overrides_segment(&self, next: &Self) -> bool {
        self.is_announced && !next.is_announced && self.reaches_segment(next)
    }

    fn add_counted_times(&mut self, time_ms: Option<Range<u64>>) {
        let ranges_ms = self.counted_ms.take().into_iter().chain(time_ms);
        self.counted_ms = ranges_ms.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end));
    }

    /// Marks the records of `next` if they were counted with another value than the announced one of this segment.
    fn append_segment(&mut self, next: Self, output: &mut dyn Output) {
        if self.last.precedes(next.last) {
            self.last = next.last;
        }
        self.is_adopted |= next.is_adopted;
        if !self.is_announced {
            self.add_counted_times(next.counted_ms);
        } else if next.counted_ms.is_some() && !self.value.has_same_effect(&next.value) {
            report_miscounted_times(next.counted_ms, output);
        }
    }
}

fn report_miscounted_times(time_ms: Option<Range<u64>>, output: &mut dyn Output) {
    output.report_defect(&Defect {
        kind: DefectKind::Loss(&SourceQuality::new_mark()),
        cause: "later files were counted without a template or sampling rate of this one; withdraw their intervals, and \
                send them again",
        content: &[],
        time_ms,
    });
}

impl OpenSegments {
    /// Without an announcement, `id` has had its value since the file's first message.
    fn open_segment(
        &mut self,
        session: &Session,
        process: &ProcessMetadata,
        domain: u32,
        id: u16,
    ) -> Option<&mut Segment> {
        if !self.segments.contains_key(&id) {
            let value = Announcement::from_session(session, process, domain, id)?;
            self.begin_segment(id, self.first, value, false);
        }
        self.segments.get_mut(&id)
    }

    /// Returns the segment that ends.
    fn begin_segment(
        &mut self,
        id: u16,
        first: MessageSummary,
        value: Announcement,
        is_announced: bool,
    ) -> Option<Segment> {
        let segment = Segment {
            first,
            last: first,
            value,
            is_announced,
            counted_ms: None,
            is_adopted: false,
        };
        let last = self.last;
        self.segments.insert(id, segment).map(|ended| Segment { last, ..ended })
    }

    /// Returns the segment that the announcement of `value` in `message` ends.
    fn add_announcement(&mut self, id: u16, message: MessageSummary, value: Announcement) -> Option<Segment> {
        match self.segments.get_mut(&id) {
            Some(segment) if segment.is_announced && segment.value.is_extended_by(&value) => {
                segment.value = value;
                None
            }
            _ => self.begin_segment(id, message, value, true),
        }
    }
}

/// Joins the `segments` of one domain and id that follow each other, those with equal values first.
fn join_segments(segments: &mut Vec<Segment>, output: &mut dyn Output) {
    let find_pair = |segments: &[Segment], is_pair: fn(&Segment, &Segment) -> bool| {
        let mut pairs = (0..segments.len()).flat_map(|index| (0..segments.len()).map(move |next| (index, next)));
        pairs.find(|&(index, next)| index != next && is_pair(&segments[index], &segments[next]))
    };
    while let Some((index, next_index)) =
        find_pair(segments, Segment::is_continued_by).or_else(|| find_pair(segments, Segment::overrides_segment))
    {
        let next = segments.remove(next_index);
        let mut segment = segments.remove(index - usize::from(next_index < index));
        segment.append_segment(next, output);
        segments.push(segment);
    }
}

/// Returns the last announced one of `segments` before `segment`, if only missing messages can lie between them.
fn find_previous_announcement<'a>(segments: &'a [Segment], mut segment: &'a Segment) -> Option<&'a Segment> {
    while !segment.is_announced {
        let first = segment.first;
        let earlier = (segments.iter()).filter(|other| other.first.time.unix_ms < first.time.unix_ms);
        segment = earlier
            .max_by_key(|other| (other.last.time.unix_ms, other.first.time.unix_ms))
            .filter(|previous| first.sequence > 0 && previous.last.precedes(first))?;
    }
    Some(segment)
}

/// Marks the records of `segments` that were counted at another rate than the one that their sequence had announced
/// before a gap. In order, they would have had that rate.
fn mark_wrongly_scaled_segments(segments: &mut [Segment], output: &mut dyn Output) {
    for index in 0..segments.len() {
        let segment = &segments[index];
        let confirms_rate = |next: &Segment| {
            next.is_announced && next.value.has_same_effect(&segment.value) && segment.reaches_segment(next)
        };
        if segment.counted_ms.is_some()
            && find_previous_announcement(segments, segment)
                .is_some_and(|previous| !previous.value.has_same_effect(&segment.value))
            && !segments.iter().any(confirms_rate)
        {
            report_miscounted_times(segments[index].counted_ms.take(), output);
        }
    }
}

/// Of `segments` that end before the same number, removes those that another one follows with only an announcement.
fn remove_superseded_segments(segments: Vec<&Segment>) -> Vec<&Segment> {
    let is_followed_by =
        |segment: &Segment, next: &Segment| segment.is_followed_by(next.first.sequence, next.first.time.unix_ms);
    let is_latest = |segment: &&Segment| {
        !(segments.iter()).any(|next| is_followed_by(segment, next) && !is_followed_by(next, segment))
    };
    segments.iter().copied().filter(is_latest).collect()
}

fn push_segment(segments: &mut Vec<Segment>, segment: Segment) {
    segments.drain(..segments.len().saturating_sub(MAX_SEGMENT_COUNT - 1));
    segments.push(segment);
}

impl FileAnnouncements {
    pub fn begin_file(&mut self) {
        self.open_sessions.get_or_insert_default();
    }

    /// Prepares the segments for a link that has counted none of their records.
    pub fn adopt_segments(&mut self) {
        for segment in self.segments.values_mut().flatten() {
            (segment.counted_ms, segment.is_adopted) = (None, true);
        }
    }

    fn iter_rate_segments(&self, domain: u32) -> impl Iterator<Item = &Segment> + Clone {
        self.segments.get(&(domain, RATES_ID)).into_iter().flatten()
    }

    /// Returns the announced rates other than 1 that hold at the end of each sequence.
    pub fn iter_final_rates(&self) -> impl Iterator<Item = SequenceOptions> {
        let domains = self.segments.iter().filter(|((_, id), _)| *id == RATES_ID);
        domains.flat_map(move |(&(domain, _), segments)| {
            let latest = remove_superseded_segments(Vec::from_iter(segments)).into_iter();
            latest.filter_map(move |segment| {
                let is_borrowed = matches!(segment.value, Announcement::ProcessRates(_));
                let is_valid = segment.is_announced
                    && segment.value.is_sampled()
                    && !(is_borrowed && self.may_be_outdated(segment, u64::MAX));
                Some(SequenceOptions {
                    domain,
                    last: segment.last,
                    rates: segment.value.get_rates().filter(|_| is_valid)?.clone(),
                    is_borrowed,
                    loss_totals: BTreeMap::new(),
                })
            })
        })
    }

    /// Returns whether `message` was decoded before, in another sequence than that of `previous`.
    pub fn is_in_other_sequence(&self, message: &ExportMessage, previous: MessageSummary) -> bool {
        self.iter_rate_segments(message.domain).any(|segment| {
            segment.contains_message(message.sequence, message.time.unix_ms)
                && previous.time.unix_ms <= segment.first.time.unix_ms
                && !segment.first.precedes(previous)
                && !previous.precedes(segment.first)
        })
    }

    /// Returns the first message of each segment of `domain` with an announced rate other than 1.
    fn iter_sampling_starts(&self, domain: u32) -> impl Iterator<Item = MessageSummary> + Clone {
        (self.iter_rate_segments(domain))
            .filter(|segment| segment.is_announced && segment.value.is_sampled())
            .map(|segment| segment.first)
    }

    /// Returns the segment that includes `message`, or else directly precedes it, if that was decoded without any rate.
    fn find_unscaled_segment(&self, message: &ExportMessage) -> Option<&Segment> {
        let (sequence, export_ms, digest) = (message.sequence, message.time.unix_ms, digest_content(message));
        // The file with an earlier announcement can have arrived since.
        if self
            .iter_sampling_starts(message.domain)
            .any(|start| start.time.unix_ms <= export_ms)
        {
            return None;
        }
        let segments = self.iter_rate_segments(message.domain);
        let mut found = Vec::from_iter(
            (segments.clone())
                .filter(|segment| segment.first.digest == digest || segment.contains_message(sequence, export_ms)),
        );
        if found.is_empty() {
            found.extend(segments.filter(|segment| {
                segment.is_followed_by(sequence, export_ms) && !self.may_be_outdated(segment, export_ms)
            }));
        }
        let is_unscaled = |segment: &&Segment| segment.value == Announcement::Rates(SamplingTable::default());
        found.first().copied().filter(|_| found.iter().all(is_unscaled))
    }

    /// Returns whether a rate that the sequence of the unscaled `segment` has announced later can apply at `export_ms`.
    fn has_late_sampling(&self, domain: u32, segment: &Segment, export_ms: u64) -> bool {
        limit_unscaled_period(segment.first.time.unix_ms..segment.last.time.unix_ms).start <= export_ms
            && self
                .iter_sampling_starts(domain)
                .any(|start| segment.last.precedes(start))
    }

    /// Returns whether `domain` has announced sampling, but only after `last` and in other sequences.
    fn has_only_later_rates(&self, domain: u32, last: MessageSummary) -> bool {
        let mut starts = self.iter_sampling_starts(domain).peekable();
        starts.peek().is_some() && starts.all(|start| start.time.unix_ms >= last.time.unix_ms && !last.precedes(start))
    }

    /// For a late file, returns the latest rates of `domain` by `export_ms`, unless another exporter has had others then.
    fn find_rates_by_time(&self, domain: u32, export_ms: u64) -> Option<&SamplingTable> {
        let is_late = |segments: &&Vec<Segment>| segments.iter().any(|segment| segment.first.time.unix_ms > export_ms);
        let segments = self.segments.get(&(domain, RATES_ID)).filter(is_late)?.iter();
        let mut earlier = segments.filter(|segment| segment.is_announced && segment.first.time.unix_ms <= export_ms);
        let latest = earlier.clone().max_by_key(|segment| segment.first.time.unix_ms)?;
        let is_unique =
            earlier.all(|other| other.last.time.unix_ms < latest.first.time.unix_ms || other.value == latest.value);
        latest.value.get_rates().filter(|_| is_unique)
    }

    /// Returns whether a domain has begun to announce other rates than those of `segment`, between its end and `export_ms`.
    fn may_be_outdated(&self, segment: &Segment, export_ms: u64) -> bool {
        self.segments.values().flatten().any(|other| {
            other.is_announced
                && matches!(other.value, Announcement::Rates(_))
                && (segment.last.time.unix_ms..=export_ms).contains(&other.first.time.unix_ms)
                && !other.value.has_same_effect(&segment.value)
        })
    }

    /// Withdrawn records need no mark. A record is presumed to be exported within an interval of its end.
    pub fn remove_withdrawn_times(&mut self, withdrawn_ms: &SequenceSet) {
        for segment in self.segments.values_mut().flatten() {
            let (first_ms, last_ms) = (segment.first.time.unix_ms, segment.last.time.unix_ms);
            if withdrawn_ms.contains(first_ms) && withdrawn_ms.find_first_missing(first_ms) + INTERVAL_MS > last_ms {
                segment.counted_ms = None;
            }
        }
    }
}

impl Collector {
    /// If `message` is from a file, gives the session at `index` what was announced before it.
    pub(super) fn restore_announcements(&mut self, index: usize, message: &ExportMessage) {
        let Some(open_sessions) = &self.file_announcements.open_sessions else {
            return;
        };
        let key = self.sessions.get_key(index);
        if !open_sessions.contains_key(&key) {
            self.restore_earlier_files(key, message);
            self.restore_boot_time(key, message);
        }
        // The domains of a late file can have sessions in different processes. One without any rate may be another router's.
        if self.file_announcements.outdated_keys.contains(&key)
            && !self.sessions.entries[index].session.metadata.is_sampling_announced
            && let Some(process) = self.sessions.processes.get_mut(&key.process_id)
            && Announcement::from_session(&self.sessions.entries[index].session, process, key.domain, RATES_ID)
                != Some(Announcement::Rates(SamplingTable::default()))
        {
            process
                .sampling
                .copy_rates(&self.file_announcements.process_rates, |_| true);
        }
    }

    /// If the sequence of `message` has announced a boot time before it, takes that from the sessions which it precedes.
    fn restore_boot_time(&mut self, key: SessionKey, message: &ExportMessage) {
        let (sequence, export_ms) = (message.sequence, message.time.unix_ms);
        let states_boot_time = |segment: &Segment| {
            matches!(&segment.value, Announcement::Template(definition)
                if definition.is_options && definition.has_field(Target::BootTime))
                && segment.is_announced
                && (segment.is_followed_by(sequence, export_ms) || segment.contains_message(sequence, export_ms))
        };
        let get_boot_ms = |key: &SessionKey, session: &Session| {
            session
                .metadata
                .get_boot_ms(self.sessions.processes.get(&key.process_id)?)
        };
        let segments = (self.file_announcements.segments).range((key.domain, 0)..=(key.domain, u16::MAX));
        if get_boot_ms(&key, &self.sessions.entries[&key].session).is_some()
            || !segments.flat_map(|(_, segments)| segments).any(states_boot_time)
        {
            return;
        }
        let later_sessions = (self.sessions.iter_candidates(Exporter::Local, message)).filter(|(_, entry)| {
            (entry.session.sequence.get_newest()).is_some_and(|newest| {
                export_ms <= newest.time.unix_ms && newest.sequence.wrapping_sub(sequence).cast_signed() >= 0
            })
        });
        let mut times_ms =
            BTreeSet::from_iter(later_sessions.filter_map(|(key, entry)| get_boot_ms(key, &entry.session)));
        times_ms.retain(|&boot_ms| boot_ms <= export_ms);
        // Several boot times are those of several routers.
        if times_ms.len() == 1 {
            self.sessions.entries[&key].session.metadata.boot_ms = times_ms.pop_first();
        }
    }

    /// Gives the session `key` what other files have announced before `message`, which is its first one of this file.
    fn restore_earlier_files(&mut self, key: SessionKey, message: &ExportMessage) {
        let announcements = &mut self.file_announcements;
        let session = &mut self.sessions.entries[&key].session;
        if !announcements.process_rates.0.is_empty() {
            announcements.outdated_keys.insert(key);
        }
        if message.sequence == 0
            && let Some(rates) = announcements.find_rates_by_time(key.domain, message.time.unix_ms)
        {
            session.metadata.replace_presumed_rates(rates);
        }
        if let Some(segment) = announcements.find_unscaled_segment(message) {
            let has_late_sampling = announcements.has_late_sampling(key.domain, segment, message.time.unix_ms);
            // Records that this link has marked get the late rate when they are sent again.
            if (segment.is_adopted || !has_late_sampling) && session.sequence.measure_distance(message) != Some(0) {
                session.metadata.clear_rates();
                let table = &mut self.sessions.processes.entry(key.process_id).or_default().sampling;
                let replaced = std::mem::replace(table, announcements.process_rates.clone());
                table.copy_rates(&replaced, |scope| !scope.may_cover_domain(key.domain));
            }
            if segment.is_adopted && has_late_sampling {
                announcements.late_sampling_keys.insert(key);
            }
        }
        for (&(_, id), segments) in announcements
            .segments
            .range((message.domain, 0)..=(message.domain, u16::MAX))
        {
            let select_segments = |is_selected: fn(&Segment, u32, u64) -> bool| {
                let selected =
                    (segments.iter()).filter(|segment| is_selected(segment, message.sequence, message.time.unix_ms));
                Some(Vec::from_iter(selected)).filter(|selected| !selected.is_empty())
            };
            // Several segments with different values are those of several exporters.
            let found = select_segments(Segment::is_followed_by)
                .map(remove_superseded_segments)
                .or_else(|| select_segments(Segment::contains_message))
                .filter(|found| {
                    found
                        .iter()
                        .all(|segment| segment.is_announced && segment.value == found[0].value)
                });
            let Some(&[segment, ..]) = found.as_deref() else {
                continue;
            };
            match &segment.value {
                Announcement::Rates(rates) => {
                    session.metadata.sampling.clone_from(rates);
                    session.metadata.is_sampling_announced = true;
                }
                Announcement::Template(definition) => session.define_template(id, definition.clone()),
                // Its process has had any announcement since the session's last message.
                Announcement::ProcessRates(_) if session.sequence.measure_distance(message) == Some(0) => {
                    announcements.outdated_keys.insert(key);
                }
                Announcement::ProcessRates(_) if announcements.may_be_outdated(segment, message.time.unix_ms) => {}
                Announcement::ProcessRates(rates) => {
                    let table = &mut self.sessions.processes.entry(key.process_id).or_default().sampling;
                    let replaced = std::mem::replace(table, rates.clone());
                    table.copy_rates(&replaced, |scope| !scope.may_cover_domain(key.domain));
                }
            }
        }
    }

    /// Records what `message`, which the session `key` has just decoded, has announced and used.
    pub(super) fn add_announcements(
        &mut self,
        key: SessionKey,
        mut message: ExportMessage,
        has_new_rates: bool,
    ) -> Option<()> {
        let FileAnnouncements {
            segments,
            open_sessions,
            process_rates,
            outdated_keys,
            process_rates_ms,
            ..
        } = &mut self.file_announcements;
        let session = &self.sessions.entries.get(&key)?.session;
        let process = &self.sessions.processes[&key.process_id];
        if has_new_rates {
            let own_rates = &session.metadata.sampling;
            process_rates.copy_rates(own_rates, |scope| {
                process.sampling.0.get(&scope) == own_rates.0.get(&scope)
            });
            *process_rates_ms = message.time.unix_ms;
            let siblings = self
                .sessions
                .entries
                .keys()
                .filter(|other| other.process_id == key.process_id);
            outdated_keys
                .extend((open_sessions.as_ref()?.keys().chain(siblings)).filter(|_| !process_rates.0.is_empty()));
        }
        let summary = session.sequence.get_newest()?;
        let open = open_sessions.as_mut()?.entry(key).or_insert(OpenSegments {
            first: summary,
            last: summary,
            segments: BTreeMap::new(),
        });
        let mut announce_value = |open: &mut OpenSegments, id| {
            let value = Announcement::from_session(session, process, key.domain, id);
            if let Some(ended) = value.and_then(|value| open.add_announcement(id, summary, value)) {
                push_segment(segments.entry((key.domain, id)).or_default(), ended);
            }
        };
        let has_new_process_rates = outdated_keys.remove(&key)
            && !session.metadata.is_sampling_announced
            && process
                .sampling
                .0
                .keys()
                .any(|scope| scope.may_cover_domain(key.domain));
        if has_new_rates || has_new_process_rates {
            announce_value(open, RATES_ID);
        }
        let options = &self.settings.options;
        let stated_interval = options.find_sampling_interval(key.to_stream(options), message.time.unix_ms);
        let uses_rates = stated_interval.is_none() && session.pending_bytes == 0;
        let export_ms = message.time.unix_ms..message.time.unix_ms;
        while let Ok(Some((set_id, mut content))) = message.take_set() {
            while let (2 | 3, Some(&[high, low])) = (set_id, content.split_off(..2))
                && high > 0
                && TemplateDefinition::parse(&mut content, true, set_id == 3, options).is_ok()
            {
                announce_value(open, u16::from_be_bytes([high, low]));
            }
            let Some(template) = session.templates.get(&set_id).filter(|template| !template.is_options()) else {
                continue;
            };
            let has_own_rates = Sampling::TARGETS.iter().any(|&target| template.has_target(target));
            for id in [set_id]
                .into_iter()
                .chain((uses_rates && !has_own_rates).then_some(RATES_ID))
            {
                if let Some(segment) = open
                    .open_segment(session, process, key.domain, id)
                    .filter(|segment| !segment.is_announced)
                {
                    if segment.counted_ms.is_none() && segment.value == Announcement::Rates(SamplingTable::default()) {
                        self.interim_table.file_findings.unscaled_domains.push(DomainTemplates {
                            domain: key.domain,
                            export_ms: export_ms.start,
                            definitions: vec![template.definition.clone()],
                        });
                    }
                    let time_ms = session.profile.estimate_event_times(export_ms.clone());
                    segment.add_counted_times(time_ms.or(Some(export_ms.clone())));
                }
            }
        }
        open.last = summary;
        Some(())
    }

    /// Marks the records of the file that has ended, or notes them in its findings, if their rate is in doubt.
    fn check_unannounced_rates(&mut self, output: &mut dyn Output) {
        let late_sampling_keys = std::mem::take(&mut self.file_announcements.late_sampling_keys);
        let announcements = &self.file_announcements;
        for (key, open) in announcements.open_sessions.iter().flatten() {
            let segment = open.segments.get(&RATES_ID);
            if late_sampling_keys.contains(key)
                && let time_ms @ Some(_) = segment.and_then(|segment| segment.counted_ms.clone())
            {
                output.report_defect(&Defect {
                    kind: DefectKind::Loss(&SourceQuality::new_mark()),
                    cause: Warning::LateSampling.get_description(),
                    content: &[],
                    time_ms,
                });
            }
            if let Some(session) = self.sessions.entries.get(key).map(|entry| &entry.session)
                && segment.is_none_or(|segment| !segment.is_announced)
                && announcements.has_only_later_rates(key.domain, open.last)
            {
                let process = &self.sessions.processes[&key.process_id];
                let mut warnings = session.profile.iter_active_warnings(open.first.time.unix_ms);
                self.interim_table.file_findings.has_later_rates |= warnings
                    .any(|warning| warning == Warning::UnknownSampling)
                    && Announcement::from_session(session, process, key.domain, RATES_ID)
                        .is_some_and(|rates| rates.is_sampled());
            }
        }
    }

    /// Lists the rates that other domains have announced since a session's last message, for its next number.
    fn add_trailing_rates(&mut self, output: &mut dyn Output) {
        let announcements = &mut self.file_announcements;
        let process_rates = std::mem::take(&mut announcements.process_rates);
        for key in std::mem::take(&mut announcements.outdated_keys) {
            let Some(session) = self.sessions.entries.get(&key).map(|entry| &entry.session) else {
                continue;
            };
            let process = &self.sessions.processes[&key.process_id];
            if let Some(Announcement::ProcessRates(mut rates)) =
                Announcement::from_session(session, process, key.domain, RATES_ID)
                && let Some(mut next) = session.sequence.get_newest()
                && next.time.unix_ms <= announcements.process_rates_ms
            {
                rates.copy_rates(&process_rates, |scope| scope.may_cover_domain(key.domain));
                next.sequence = next.sequence.wrapping_add(std::mem::take(&mut next.counts.flow_count));
                (next.time.unix_ms, next.digest) = (announcements.process_rates_ms, <_>::default());
                let segment = Segment {
                    first: next,
                    last: next,
                    value: Announcement::ProcessRates(rates),
                    is_announced: true,
                    counted_ms: None,
                    is_adopted: false,
                };
                let segments = announcements.segments.entry((key.domain, RATES_ID)).or_default();
                if !segments.iter().any(|known| known.is_continued_by(&segment)) {
                    push_segment(segments, segment);
                    join_segments(segments, output);
                }
            }
        }
    }

    /// Joins the segments of the file that has ended with those of the other files.
    pub(super) fn join_announcements(&mut self, output: &mut dyn Output) {
        self.check_unannounced_rates(output);
        let FileAnnouncements {
            segments,
            open_sessions,
            ..
        } = &mut self.file_announcements;
        for (key, mut open) in open_sessions.take().unwrap_or_default() {
            if let Some(entry) = self.sessions.entries.get(&key) {
                for &id in entry.session.templates.keys().chain([&RATES_ID]) {
                    open.open_segment(
                        &entry.session,
                        &self.sessions.processes[&key.process_id],
                        key.domain,
                        id,
                    );
                }
            }
            for (id, segment) in open.segments {
                let segments = segments.entry((key.domain, id)).or_default();
                push_segment(
                    segments,
                    Segment {
                        last: open.last,
                        ..segment
                    },
                );
                join_segments(segments, output);
            }
        }
        self.add_trailing_rates(output);
        let segments = &mut self.file_announcements.segments;
        for (_, segments) in segments.iter_mut().filter(|((_, id), _)| *id == RATES_ID) {
            mark_wrongly_scaled_segments(segments, output);
        }
        let count_items = |segments: &Vec<Segment>| {
            segments
                .iter()
                .map(|segment| segment.value.count_items())
                .sum::<usize>()
        };
        let mut item_count: usize = segments.values().map(count_items).sum();
        let get_end_ms = |segments: &Vec<Segment>| segments.last().map(|segment| segment.last.time.unix_ms);
        while item_count > MAX_ITEM_COUNT
            && let Some((&oldest, _)) = segments.iter().min_by_key(|(_, segments)| get_end_ms(segments))
        {
            item_count -= segments.remove(&oldest).as_ref().map_or(0, count_items);
        }
    }
}
