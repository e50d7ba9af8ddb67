//! Compares a link's statement with its ground truth.

use super::backend::Statement;
use super::driver::Observations;
use super::link::SimulatedLink;
use super::stream::MINUTE_MS;
use super::stream::{EXPORT_MS, StreamSettings, TRAFFIC_MS};
use splitpath_record::time::{INTERVAL_MS, format_time};
use std::collections::BTreeSet;
use std::ops::Range;

/// `--until` closes the streams that end within this time of the link's last message.
const CLOSING_TOLERANCE_MS: u64 = 10 * MINUTE_MS;

/// Why the messages cannot show that an interval is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BlindSpot {
    /// The first delivered message after a restart has the number that the last one before it leads to.
    RestartAtExpectedNumber,
    /// The interval precedes the first delivered message of an undeclared stream, or that stream has none.
    LateOrMissingStream,
    /// An undeclared stream has delivered no announcement of its sampling rate.
    UnannouncedRate,
    /// Two undeclared exporters have one domain id, and their files or pipes have no name.
    SharedDomainId,
}

#[derive(Default)]
pub(super) struct Verdict {
    pub failures: Vec<String>,
    pub blind_spots: BTreeSet<BlindSpot>,
    pub measured_count: u64,
    pub partial_count: u64,
}

struct StatementCheck<'a> {
    link: &'a SimulatedLink,
    observations: &'a Observations,
}

pub(super) fn check_statement(statement: &Statement, link: &SimulatedLink, observations: &Observations) -> Verdict {
    let check = StatementCheck { link, observations };
    let mut verdict = Verdict::default();
    if link.kind.is_healthy {
        let refusals = observations.refusals.iter();
        (verdict.failures).extend(refusals.map(|refusal| format!("healthy input is refused: {refusal}")));
    }
    for start_ms in check.find_checked_ms().step_by(INTERVAL_MS as usize) {
        let sample = statement.get(&start_ms);
        let actual = sample.map_or([0; 3], |sample| sample.bytes);
        let expected = link.truth.get(&start_ms).copied().unwrap_or_default();
        let is_partial = sample.is_some_and(|sample| sample.is_partial);
        let is_measured = sample.is_some() && !is_partial;
        verdict.measured_count += u64::from(is_measured);
        verdict.partial_count += u64::from(is_partial);
        let failure = if is_measured && actual != expected {
            let blind_spot = check.find_blind_spot(start_ms).filter(|_| !link.kind.is_healthy);
            verdict.blind_spots.extend(blind_spot);
            blind_spot.is_none().then_some("a measured interval is wrong")
        } else if !link.kind.is_healthy || !observations.refusals.is_empty() {
            None
        } else if actual != expected {
            Some("healthy input is not exact")
        } else if sample.is_some_and(|sample| sample.has_only_tap_marks) {
            Some("a tap marks healthy input")
        } else {
            is_partial.then_some("healthy input is partial")
        };
        (verdict.failures).extend(failure.map(|failure| describe_interval(failure, start_ms, actual, expected)));
    }
    verdict
}

fn describe_interval(failure: &str, start_ms: u64, actual: [u64; 3], expected: [u64; 3]) -> String {
    format!(
        "{failure}: {} has {actual:?} bytes, expected {expected:?}",
        format_time(start_ms)
    )
}

impl StatementCheck<'_> {
    /// Returns the intervals with traffic whose records cannot be in a message that `--until` has given up.
    fn find_checked_ms(&self) -> Range<u64> {
        let last_index = self.observations.delivered_indexes[0].last();
        let last_ms = last_index.map_or(EXPORT_MS.start, |&index| self.link.messages[index].time_ms);
        let end_ms = last_ms - CLOSING_TOLERANCE_MS - self.link.get_max_age_ms();
        TRAFFIC_MS.start..TRAFFIC_MS.end.min(end_ms / INTERVAL_MS * INTERVAL_MS)
    }

    fn find_blind_spot(&self, start_ms: u64) -> Option<BlindSpot> {
        let link = self.link;
        let streams = link.streams.iter().enumerate();
        let mut blind_spots = Vec::new();
        for (stream_index, stream) in streams {
            for delivered in &self.observations.delivered_indexes {
                blind_spots.extend(self.find_stream_blind_spot(start_ms, stream_index, stream, delivered));
            }
        }
        blind_spots.extend((link.shares_domain_id() && !link.names_exporters).then_some(BlindSpot::SharedDomainId));
        let applies = |blind_spot: &_| !link.kind.is_declared || *blind_spot == BlindSpot::RestartAtExpectedNumber;
        blind_spots.into_iter().filter(applies).min()
    }

    fn find_stream_blind_spot(
        &self,
        start_ms: u64,
        stream_index: usize,
        stream: &StreamSettings,
        delivered: &BTreeSet<usize>,
    ) -> Option<BlindSpot> {
        let all_messages = delivered.iter().map(|&index| &self.link.messages[index]);
        let messages = Vec::from_iter(all_messages.filter(|message| message.stream_index == stream_index));
        let has_records_between = |first_ms: u64, last_ms: u64| {
            first_ms < start_ms + INTERVAL_MS + stream.get_max_age_ms() && start_ms < last_ms
        };
        // Messages with a clock that is far behind are not between the others.
        let mut dated = messages.clone();
        dated.retain(|message| stream.get_clock_offset_ms(message.time_ms) == stream.get_step_ms(message.time_ms));
        let hides_restart = dated.array_windows().any(|[last, first]| {
            stream.find_past_restart(last.time_ms).is_none()
                && stream.find_past_restart(first.time_ms).is_some()
                && last.sequences[1] == first.sequences[0]
                && has_records_between(last.time_ms, first.time_ms)
        });
        let is_whole_history = std::ptr::eq(delivered, &self.observations.delivered_indexes[0]);
        let has_announcement = stream.announces_sampling && messages.iter().any(|message| message.is_refresh);
        // NetFlow v9 has the uptime.
        if hides_restart && stream.version == 10 {
            Some(BlindSpot::RestartAtExpectedNumber)
        } else if is_whole_history && has_records_between(0, messages.first().map_or(u64::MAX, |first| first.time_ms)) {
            Some(BlindSpot::LateOrMissingStream)
        } else {
            (is_whole_history && stream.is_sampled() && !has_announcement).then_some(BlindSpot::UnannouncedRate)
        }
    }
}

/// Describes each interval that two orders of the same files mark differently.
pub(super) fn compare_marks(first: &Statement, second: &Statement) -> Vec<String> {
    let compare_samples = |start_ms| {
        let samples = [first.get(&start_ms)?, second.get(&start_ms)?];
        let [first_proof, second_proof] = samples.map(|sample| sample.is_partial && !sample.has_only_tap_marks);
        let subject = if first_proof != second_proof {
            "the proof"
        } else {
            "a tap's mark"
        };
        (samples[0].is_partial != samples[1].is_partial)
            .then(|| format!("the order changes {subject}: {}", format_time(start_ms)))
    };
    TRAFFIC_MS
        .step_by(INTERVAL_MS as usize)
        .filter_map(compare_samples)
        .collect()
}
