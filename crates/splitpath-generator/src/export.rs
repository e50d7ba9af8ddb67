//! One tap of a trace as an exporter's messages, in the order and at the times that an exporter sends them.

use crate::{GeneratorSource, Lateness, Trace, TruthHandle};
use splitpath_netflow::testing::TestExporter;
use splitpath_record::Record;
use std::collections::VecDeque;
use std::sync::Arc;

/// The period of event time that one call of [`TraceExporter::export_tick`] covers.
pub const EXPORT_TICK_MS: u64 = 2;
/// The generator has a fixed cost per call, so it runs for many ticks at once.
const GENERATION_PERIOD_MS: u64 = 20;
const TEMPLATE_PERIOD_MS: u64 = 10_000;
/// A message that is not full is sent after this time.
const FLUSH_PERIOD_MS: u64 = 500;
/// With the headers, a message fits an MTU of 1,500 bytes.
const MAX_RECORD_BYTES_PER_MESSAGE: usize = 1400;
/// A record's encoded size without its addresses and evidence.
const FIXED_RECORD_BYTES: usize = 43;

/// Records with their evidence.
#[derive(Default)]
struct RecordQueue {
    records: Vec<(Record<'static>, [u8; 3])>,
    text: Vec<u8>,
    encoded_bytes: usize,
}

impl RecordQueue {
    fn push_record(&mut self, record: &Record) {
        let evidence = [record.app_protocol, record.server_name, record.content_type];
        evidence.iter().for_each(|value| self.text.extend_from_slice(value));
        let without_evidence = Record {
            app_protocol: b"",
            server_name: b"",
            content_type: b"",
            ..*record
        };
        self.records
            .push((without_evidence, evidence.map(|value| value.len() as u8)));
        self.encoded_bytes += compute_encoded_bytes(record);
    }

    fn list_records(&self) -> Vec<Record<'_>> {
        let mut text = &self.text[..];
        Vec::from_iter(self.records.iter().map(|(record, lengths)| {
            let [app_protocol, server_name, content_type] =
                lengths.map(|length| text.split_off(..usize::from(length)).expect("it was appended"));
            Record {
                app_protocol,
                server_name,
                content_type,
                ..*record
            }
        }))
    }
}

fn compute_encoded_bytes(record: &Record) -> usize {
    let text_bytes = record.app_protocol.len() + record.server_name.len() + record.content_type.len();
    FIXED_RECORD_BYTES + 2 * record.source.address.as_octets().len() + text_bytes
}

/// Exports each record when it ends, so that the halves of a connection are not adjacent.
pub struct TraceExporter {
    source: GeneratorSource,
    encoder: TestExporter,
    lateness: Option<Lateness>,
    start_ms: u64,
    /// From the start of the trace.
    elapsed_ms: u64,
    is_source_finished: bool,
    /// The records that are due in each tick from `elapsed_ms` on.
    due_records: VecDeque<RecordQueue>,
    /// The unfinished messages of the IPv4 and the IPv6 template.
    open_messages: [RecordQueue; 2],
}

impl TraceExporter {
    /// `version` is 10 for IPFIX or 9 for NetFlow v9.
    pub fn new(trace: Arc<Trace>, tap_index: usize, version: u16, lateness: Option<Lateness>) -> Self {
        let (start_ms, max_delay_ms) = (trace.settings.start_ms, Self::get_max_delay_ms(&trace));
        Self {
            source: GeneratorSource::new(trace, tap_index),
            encoder: TestExporter::new(version, start_ms),
            lateness: lateness.map(|lateness| Lateness {
                delay_ms: max_delay_ms + lateness.delay_ms,
                ..lateness
            }),
            start_ms,
            elapsed_ms: 0,
            is_source_finished: false,
            due_records: VecDeque::new(),
            open_messages: Default::default(),
        }
    }

    /// Returns the `--max-delay` with which only the records that [`Lateness`] selects are late.
    pub fn get_max_delay_ms(trace: &Trace) -> u64 {
        const TRANSMISSION_MARGIN_MS: u64 = 5000;
        trace.settings.export_timeout_ms + TRANSMISSION_MARGIN_MS
    }

    pub fn get_truth_handle(&self) -> TruthHandle {
        self.source.get_truth_handle()
    }

    /// Returns the messages of the next [`EXPORT_TICK_MS`], or `None` once every record is exported.
    pub fn export_tick(&mut self) -> Option<Vec<Vec<u8>>> {
        let has_open_message = self.open_messages.iter().any(|message| message.encoded_bytes > 0);
        if self.is_source_finished && self.due_records.is_empty() && !has_open_message {
            return None;
        }
        if self.elapsed_ms.is_multiple_of(GENERATION_PERIOD_MS) {
            self.schedule_records();
        }
        let export_ms = self.start_ms + self.elapsed_ms + EXPORT_TICK_MS;
        self.encoder.export_seconds = export_ms.div_ceil(1000) as u32;
        self.encoder.uptime_ms = self.elapsed_ms as u32;
        let is_template_due = self.elapsed_ms.is_multiple_of(TEMPLATE_PERIOD_MS);
        let mut messages = Vec::from_iter(is_template_due.then(|| self.encoder.encode_record_templates()));
        let mut finish_message =
            |queue: &mut RecordQueue| messages.push(self.encoder.encode_records(&std::mem::take(queue).list_records()));
        for record in self.due_records.pop_front().unwrap_or_default().list_records() {
            let message = &mut self.open_messages[usize::from(!record.source.address.is_ipv4())];
            if message.encoded_bytes + compute_encoded_bytes(&record) > MAX_RECORD_BYTES_PER_MESSAGE {
                finish_message(message);
            }
            message.push_record(&record);
        }
        self.elapsed_ms += EXPORT_TICK_MS;
        if self.elapsed_ms.is_multiple_of(FLUSH_PERIOD_MS) {
            self.open_messages
                .iter_mut()
                .filter(|message| message.encoded_bytes > 0)
                .for_each(finish_message);
        }
        Some(messages)
    }

    fn schedule_records(&mut self) {
        let now_ms = self.start_ms + self.elapsed_ms;
        let progress = self
            .source
            .read_until(now_ms + GENERATION_PERIOD_MS, usize::MAX, |record| {
                let lateness = self.lateness.filter(|lateness| lateness.selects_record(record));
                let due_ms = lateness.map_or(record.end_ms, |lateness| record.start_ms + lateness.delay_ms);
                let tick_index = ((due_ms - now_ms) / EXPORT_TICK_MS) as usize;
                if tick_index >= self.due_records.len() {
                    self.due_records.resize_with(tick_index + 1, RecordQueue::default);
                }
                self.due_records[tick_index].push_record(record);
            });
        self.is_source_finished = progress.is_finished;
    }
}
