//! Decodes consecutive messages of a session together, so that what depends only on the session, the template and the
//! export time is done once for all of them.

use super::message_ranges::MessageStart;
use super::{PendingSet, Session, SessionContext};
use crate::Exporter;
use crate::element::Target;
use crate::message::{ExportMessage, MAX_SET_BYTES};
use crate::sequence::{MessageSummary, RecordCounts, digest_content};
use crate::template::FieldSpan;
use crate::values::SetContent;
use bytes::Bytes;
use std::ops::Range;

/// Bounds the search for a session's run.
const MAX_RUN_COUNT: usize = 16;
const INITIAL_MESSAGE_CAPACITY: usize = 64;

/// Steady messages whose numbers the collector has taken. `ExportProgress::decode_run` must take each run
/// before any other input.
///
/// A message is steady if it has only flow records of confirmed templates, and follows one of the same export time, while
/// its session has no open gap and no waiting data.
pub struct MessageRuns<'a> {
    pub runs: Vec<MessageRun<'a>>,
    free_row_count: u32,
}

/// The steady messages of one session.
pub struct MessageRun<'a> {
    pub(crate) session_index: usize,
    pub exporter: Exporter,
    /// That of the last message.
    pub(crate) received_ms: u64,
    pub(crate) messages: Vec<RunMessage<'a>>,
    sets: Vec<RunSet<'a>>,
    /// Those of all `sets`, each with offsets in its own set.
    field_spans: Vec<FieldSpan>,
    /// By address family. With one template for each, the records of a flow keep their order when sets are sorted by template.
    template_ids: [Option<u16>; 2],
}

pub(crate) struct RunMessage<'a> {
    pub bytes: &'a [u8],
    flow_count: u32,
    /// See `SequenceTracker::find_common_number`.
    common_number: u32,
}

#[derive(Clone, Copy)]
struct RunSet<'a> {
    template_id: u16,
    message_index: usize,
    /// Without padding.
    rows: &'a [u8],
    /// The start and the end of its part of `MessageRun::field_spans`.
    span_indexes: [usize; 2],
}

impl<'a> MessageRuns<'a> {
    pub fn new(max_row_count: u32) -> Self {
        Self {
            runs: Vec::new(),
            free_row_count: max_row_count,
        }
    }

    pub fn count_messages(&self) -> usize {
        self.runs.iter().map(|run| run.messages.len()).sum()
    }

    /// Returns false, and leaves `session` unchanged, if `message` is not steady or exceeds a limit.
    #[inline]
    pub(crate) fn append_message(
        &mut self,
        (session_index, session): (usize, &mut Session),
        (exporter, bytes, received_ms): (Exporter, &'a [u8], u64),
        message: &ExportMessage<'a>,
    ) -> bool {
        if !session.is_steady_at(message) {
            return false;
        }
        let found_index = self.runs.iter().position(|run| run.session_index == session_index);
        let run_index = found_index.unwrap_or(self.runs.len());
        if found_index.is_none() {
            if run_index == MAX_RUN_COUNT {
                return false;
            }
            self.runs.push(MessageRun {
                session_index,
                exporter,
                received_ms,
                messages: Vec::with_capacity(INITIAL_MESSAGE_CAPACITY),
                sets: Vec::with_capacity(INITIAL_MESSAGE_CAPACITY),
                field_spans: Vec::new(),
                template_ids: [None; 2],
            });
        }
        let run = &mut self.runs[run_index];
        let set_count = run.sets.len();
        let step = (run.append_sets(session, message))
            .filter(|flow_count| (1..=self.free_row_count).contains(flow_count))
            .map(|flow_count| summarize_message(message, flow_count))
            .and_then(|summary| Some((summary, session.sequence.find_common_number(summary)?)));
        let Some((summary, common_number)) = step else {
            run.sets.truncate(set_count);
            self.runs.pop_if(|run| run.messages.is_empty());
            return false;
        };
        if matches!(exporter, Exporter::Udp(_)) {
            session.record_datagram(bytes, message);
        }
        session.sequence.insert_message(summary, received_ms);
        self.free_row_count -= summary.counts.flow_count;
        run.received_ms = received_ms;
        run.messages.push(RunMessage {
            bytes,
            flow_count: summary.counts.flow_count,
            common_number,
        });
        true
    }
}

impl<'a> MessageRun<'a> {
    /// Returns the number of rows of `message`, or `None` if one of its sets cannot be a part of this run.
    #[inline]
    fn append_sets(&mut self, session: &Session, message: &ExportMessage<'a>) -> Option<u32> {
        let (mut rest, mut flow_count) = (ExportMessage { ..*message }, 0);
        while let Some((template_id, content)) = rest.take_set().ok()? {
            let template = (session.templates.get(&template_id)).filter(|template| !template.is_options())?;
            let is_ipv6 = template.locations[Target::SourceAddress as usize].length == 16;
            let first_span_index = self.field_spans.len();
            let (row_count, length) = template.measure_rows(content, &mut self.field_spans);
            if *self.template_ids[usize::from(is_ipv6)].get_or_insert(template_id) != template_id
                || content.len() - length >= template.min_record_length
            {
                return None;
            }
            flow_count += row_count;
            self.sets.push(RunSet {
                template_id,
                message_index: self.messages.len(),
                rows: &content[..length],
                span_indexes: [first_span_index, self.field_spans.len()],
            });
        }
        Some(flow_count)
    }

    pub(crate) fn parse_message(&self, index: usize) -> ExportMessage<'a> {
        ExportMessage::parse(self.messages[index].bytes).expect("a steady message has a valid header")
    }

    fn compute_summary(&self, index: usize) -> MessageSummary {
        let message = self.parse_message(index);
        MessageSummary {
            digest: digest_content(&message),
            ..summarize_message(&message, self.messages[index].flow_count)
        }
    }

    /// Returns the field spans in the concatenation of the sets at `indexes`.
    fn join_field_spans(&self, indexes: Range<usize>) -> Vec<FieldSpan> {
        let sets = &self.sets[indexes];
        let get_spans = |set: &RunSet| &self.field_spans[set.span_indexes[0]..set.span_indexes[1]];
        let mut joined = Vec::with_capacity(sets.iter().map(|set| get_spans(set).len()).sum());
        let mut offset = 0;
        for set in sets {
            joined.extend((get_spans(set).iter()).map(|&[start, end]| [start + offset as u16, end + offset as u16]));
            offset += set.rows.len();
        }
        joined
    }

    /// Sorts the sets by template. A single message keeps its order, in which another tap may complete it.
    pub(crate) fn sort_sets(&mut self) {
        if self.messages.len() > 1 && self.template_ids.iter().all(Option::is_some) {
            self.sets.sort_by_key(|set| set.template_id);
        }
    }

    /// Returns the end of the sets from `start` that one call of `Session::decode_run_sets` can take, if there are any.
    pub(crate) fn find_group_end(&self, start: usize) -> Option<usize> {
        let (template_id, mut length) = (self.sets.get(start)?.template_id, 0);
        let group = self.sets[start..].iter().take_while(|set| {
            length += set.rows.len();
            set.template_id == template_id && length <= MAX_SET_BYTES
        });
        Some(start + group.count())
    }
}

/// Returns a summary without a digest.
fn summarize_message(message: &ExportMessage, flow_count: u32) -> MessageSummary {
    MessageSummary {
        sequence: message.sequence,
        counts: RecordCounts {
            flow_count,
            ..RecordCounts::default()
        },
        time: message.time,
        digest: <_>::default(),
    }
}

impl Session {
    #[inline]
    fn is_steady_at(&self, message: &ExportMessage) -> bool {
        message.version != 5
            && self.has_flow_records
            && self.pending_sets.is_empty()
            && self.unconfirmed_ids.is_empty()
            && self.sequence.get_oldest_gap_ms().is_none()
            && self.sequence.is_ahead(message.sequence)
            && (self.sequence.get_newest()).is_some_and(|newest| newest.time == message.time)
    }

    /// Decodes the sets of `run` at `indexes`, and leaves in each of them only the rows that have to wait.
    pub fn decode_run_sets(&mut self, run: &mut MessageRun, indexes: Range<usize>, context: &mut SessionContext) {
        let template_id = run.sets[indexes.start].template_id;
        let message = run.parse_message(run.sets[indexes.end - 1].message_index);
        self.apply_ignored_elements(context);
        self.use_template(template_id, &message, context);
        let mut field_spans = Some(run.join_field_spans(indexes.clone()));
        let mut sets = &mut run.sets[indexes];
        while !sets.is_empty() {
            let parts = Vec::from_iter(sets.iter().map(|set| set.rows));
            let field_spans = field_spans.take();
            let content = SetContent {
                parts: &parts,
                field_spans: field_spans.as_deref(),
            };
            let counts = &mut RecordCounts::default();
            let mut offset =
                (self.decode_rows(template_id, content, message.time, context, counts)).unwrap_or(usize::MAX);
            // As in separate messages, a row that waits does not hold back the later sets.
            while let Some(set) = sets.split_off_first_mut() {
                let decoded_length = offset.min(set.rows.len());
                (set.rows, offset) = (&set.rows[decoded_length..], offset - decoded_length);
                if !set.rows.is_empty() {
                    break;
                }
            }
        }
    }

    /// Follows `decode_run_sets` for all sets of `run`. Its messages get one range, unless a row waits.
    pub fn finish_run(&mut self, run: &MessageRun, context: &mut SessionContext) {
        let last_index = run.messages.len() - 1;
        let last = run.compute_summary(last_index);
        self.sequence.update_messages(|newest| newest.digest = last.digest);
        self.profile.report_new_warnings(context.destination.output);
        let describe_start = |index: usize| MessageStart {
            common_number: Some(run.messages[index].common_number),
            first_digest: digest_content(&run.parse_message(index)),
            clock_step_silence_ms: None,
            has_first_flows: false,
        };
        if run.sets.iter().all(|set| set.rows.is_empty()) {
            return self.finish_message(last, describe_start(0), 0, context);
        }
        for index in 0..=last_index {
            let set_count = self.pending_sets.len();
            for set in run.sets.iter().filter(|set| set.message_index == index) {
                let content = Bytes::copy_from_slice(set.rows);
                self.queue_set(PendingSet::new(set.template_id, content, last.time, run.received_ms));
            }
            let waiting_count = self.pending_sets.len() - set_count;
            self.finish_message(
                run.compute_summary(index),
                describe_start(index),
                waiting_count,
                context,
            );
        }
    }
}
