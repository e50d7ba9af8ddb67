//! Checks the taps' side of a history, and derives the batches that the reports must contain.

use crate::{Event, Promise, ResumePoint, SentBatch, TimedEvent, Violations};
use splitpath_record::{NodeId, StreamId};
use std::collections::BTreeMap;

/// Each tap's saved batches in order, with the time at which they were sent.
pub(crate) type SavedBatches<'a> = BTreeMap<&'a str, Vec<(u64, &'a SentBatch)>>;

#[derive(Default)]
struct StreamHistory<'a> {
    opening: Option<(&'a str, ResumePoint)>,
    batches: Vec<(u64, &'a SentBatch)>,
    synced_until: BTreeMap<NodeId, u64>,
    saved_count: usize,
}

pub(crate) fn check_batches<'a>(events: &'a [TimedEvent], violations: &mut Violations) -> SavedBatches<'a> {
    let streams = collect_streams(events, violations);
    let mut saved_batches = SavedBatches::new();
    let mut previous: Option<(StreamId, &StreamHistory)> = None;
    for (&stream_id, stream) in &streams {
        let Some((tap, resume_point)) = stream.opening else {
            violations.add_violation(
                Promise::Saving,
                format!("stream {stream_id} is used, but was never opened"),
            );
            continue;
        };
        let batches = saved_batches.entry(tap).or_default();
        let saved_end = batches.last().map_or(ResumePoint::new(0, &[]), |(_, batch)| batch.end);
        if resume_point != saved_end {
            // A seal may include batches whose acknowledgements their writer never received.
            let previous = previous.filter(|(previous_id, _)| previous_id.tap == stream_id.tap);
            let unconfirmed = previous
                .and_then(|(_, stream)| stream.batches.get(stream.saved_count..))
                .unwrap_or_default();
            match unconfirmed.iter().position(|(_, batch)| batch.end == resume_point) {
                Some(index) => batches.extend(&unconfirmed[..=index]),
                None => violations.add_violation(
                    Promise::Saving,
                    format!(
                        "stream {stream_id} resumes at {resume_point:?}, but the tap had saved up to {saved_end:?}"
                    ),
                ),
            }
        }
        batches.extend(stream.batches.iter().take(stream.saved_count));
        previous = Some((stream_id, stream));
    }
    saved_batches
}

fn collect_streams<'a>(events: &'a [TimedEvent], violations: &mut Violations) -> BTreeMap<StreamId, StreamHistory<'a>> {
    let mut streams: BTreeMap<StreamId, StreamHistory> = BTreeMap::new();
    let mut add_violation = |description| violations.add_violation(Promise::Saving, description);
    for TimedEvent { time_ms, event } in events {
        match event {
            Event::StreamOpened {
                tap,
                stream,
                resume_point,
            } => {
                let history = streams.entry(*stream).or_default();
                // A run may continue the stream of the previous one, if that saved all its batches.
                let is_continued = history.saved_count == history.batches.len()
                    && history
                        .batches
                        .last()
                        .is_some_and(|(_, batch)| batch.end == *resume_point);
                if history.opening.is_none() {
                    history.opening = Some((tap, *resume_point));
                } else if !is_continued {
                    add_violation(format!("stream {stream} has two writers"));
                }
            }
            Event::BatchSent {
                stream,
                sequence,
                batch,
            } => {
                let batches = &mut streams.entry(*stream).or_default().batches;
                if *sequence != batches.len() as u64 {
                    add_violation(format!(
                        "stream {stream} sends batch {sequence} after {} batches",
                        batches.len()
                    ));
                }
                batches.push((*time_ms, batch));
            }
            Event::Acknowledged {
                stream,
                node,
                synced_until,
            } => {
                streams
                    .entry(*stream)
                    .or_default()
                    .synced_until
                    .insert(*node, *synced_until);
            }
            Event::BatchSaved { stream, sequence } => {
                let history = streams.entry(*stream).or_default();
                let copy_count = history.synced_until.values().filter(|until| *until > sequence).count();
                if copy_count < 2 {
                    add_violation(format!(
                        "batch {sequence} of stream {stream} was dropped with {copy_count} copies"
                    ));
                }
                history.saved_count = *sequence as usize + 1;
            }
            Event::RetirementRequested { .. } | Event::MoveRequested { .. } | Event::ReportsRead { .. } => {}
        }
    }
    streams
}
