//! One tap of a trace as an exporter's messages, in the order and at the times that an exporter sends them.

use crate::export_template::{ExportedFlow, list_fields};
use crate::{ExporterStyle, GeneratorSource, LatenessModel, Trace, TruthHandle};
use splitpath_netflow::testing::{FieldSpecifier, TestExporter, encode_set};
use splitpath_record::tcp_flags::{FIN, PSH, RST, SYN};
use splitpath_record::{Endpoint, Record, protocol};
use std::collections::{HashMap, VecDeque};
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
const IPV4_TEMPLATE_ID: u16 = 256;
const LINE_CARD_COUNT: u64 = 4;
const ACK: u8 = 16;

/// The encoded flows that are due in one tick.
#[derive(Default)]
struct DueFlows {
    /// The observation domain, the template's index and the length of each.
    headers: Vec<(u8, u8, u16)>,
    content: Vec<u8>,
}

/// Turns records into an exporter's flows, and holds each until it is due.
struct FlowCache {
    style: Option<ExporterStyle>,
    active_timeout_ms: u64,
    max_delay_ms: u64,
    lateness: LatenessModel,
    /// For IPv4 and IPv6.
    templates: [Vec<FieldSpecifier>; 2],
    /// The start of each half that a repeating router has cut, by source and destination.
    first_starts_ms: HashMap<(Endpoint, Endpoint), u64>,
    /// The event time of the first tick in `due_flows`.
    now_ms: u64,
    due_flows: VecDeque<DueFlows>,
}

impl FlowCache {
    /// `reply` is the server half, if the tap sees both.
    fn add_halves(&mut self, record: &Record, reply: Option<&Record>) {
        match reply {
            Some(reply) if self.style == Some(ExporterStyle::Probe) && reply.is_bypassed == record.is_bypassed => {
                let content_type = reply.content_type;
                self.add_flow(
                    Record {
                        content_type,
                        ..*record
                    },
                    *reply,
                );
            }
            _ => std::iter::once(record)
                .chain(reply)
                .for_each(|half| self.add_flow(*half, Record::default())),
        }
    }

    fn add_flow(&mut self, mut forward: Record, reverse: Record) {
        let is_cut =
            forward.end_ms + 1 - forward.start_ms >= self.active_timeout_ms && forward.tcp_flags & (FIN | RST) == 0;
        let mut arrival_ms = self.lateness.find_arrival_ms(&forward);
        if self.style.is_some() && forward.tcp_flags & PSH != 0 {
            forward.tcp_flags |= ACK;
        }
        if self.style == Some(ExporterStyle::RepeatingRouter) && protocol::has_ports(forward.protocol) {
            let key = (forward.source, forward.destination);
            if let Some(start_ms) = self.first_starts_ms.remove(&key) {
                forward.start_ms = start_ms;
                forward.tcp_flags |= if forward.protocol == protocol::TCP { SYN } else { 0 };
            }
            if is_cut {
                self.first_starts_ms.insert(key, forward.start_ms);
                // If the next record overtook this one, no collector could tell its true start.
                arrival_ms = None;
            }
        }
        let due_ms = arrival_ms.map_or(forward.end_ms, |time_ms| time_ms + self.max_delay_ms);
        let tick_index = (due_ms.saturating_sub(self.now_ms) / EXPORT_TICK_MS) as usize;
        if tick_index >= self.due_flows.len() {
            self.due_flows.resize_with(tick_index + 1, DueFlows::default);
        }
        // The two halves of a connection often enter by different line cards.
        let line_card = (u64::from(forward.source.port) + u64::from(forward.destination.port >> 2)) % LINE_CARD_COUNT;
        let template_index = usize::from(!forward.source.address.is_ipv4());
        let DueFlows { headers, content } = &mut self.due_flows[tick_index];
        let offset = content.len();
        let flow = ExportedFlow {
            forward,
            reverse,
            line_card,
            is_cut,
        };
        flow.append_fields(&self.templates[template_index], content);
        let domain = line_card % count_domains(self.style);
        headers.push((domain as u8, template_index as u8, (content.len() - offset) as u16));
    }
}

fn count_domains(style: Option<ExporterStyle>) -> u64 {
    if style == Some(ExporterStyle::Router) {
        LINE_CARD_COUNT
    } else {
        1
    }
}

struct ObservationDomain {
    encoder: TestExporter,
    /// For each template, the records of its unfinished message and their number.
    open_sets: [(Vec<u8>, usize); 2],
}

impl ObservationDomain {
    fn finish_message(&mut self, template_index: usize) -> Option<Vec<u8>> {
        let (content, record_count) = &mut self.open_sets[template_index];
        let set = (*record_count > 0).then(|| encode_set(IPV4_TEMPLATE_ID + template_index as u16, content))?;
        content.clear();
        Some(self.encoder.encode_message(&set, std::mem::take(record_count)))
    }
}

/// Exports each record when it ends, so that the halves of a connection are not adjacent.
pub struct TraceExporter {
    source: GeneratorSource,
    cache: FlowCache,
    domains: Vec<ObservationDomain>,
    start_ms: u64,
    is_source_finished: bool,
}

impl TraceExporter {
    /// `version` is 10 for IPFIX or 9 for NetFlow v9. The caller delays every tick by `lateness.tap_delay_ms`.
    pub fn new(trace: Arc<Trace>, tap_index: usize, version: u16, lateness: LatenessModel) -> Self {
        let start_ms = trace.settings.start_ms;
        let style = trace.settings.exporter_style;
        let create_domain = |domain| ObservationDomain {
            encoder: TestExporter {
                domain,
                ..TestExporter::new(version, start_ms)
            },
            open_sets: Default::default(),
        };
        Self {
            cache: FlowCache {
                style,
                active_timeout_ms: trace.settings.export_timeout_ms,
                max_delay_ms: Self::get_max_delay_ms(&trace),
                lateness,
                templates: [false, true].map(|is_ipv6| list_fields(style, version, is_ipv6)),
                first_starts_ms: HashMap::new(),
                now_ms: start_ms,
                due_flows: VecDeque::new(),
            },
            source: GeneratorSource::new(trace, tap_index),
            domains: (0..count_domains(style) as u32).map(create_domain).collect(),
            start_ms,
            is_source_finished: false,
        }
    }

    /// Returns the `--max-delay` with which only the records that the [`LatenessModel`] selects are late.
    pub fn get_max_delay_ms(trace: &Trace) -> u64 {
        const TRANSMISSION_MARGIN_MS: u64 = 5000;
        trace.settings.export_timeout_ms + TRANSMISSION_MARGIN_MS
    }

    pub fn get_truth_handle(&self) -> TruthHandle {
        self.source.get_truth_handle()
    }

    /// Returns the messages of the next [`EXPORT_TICK_MS`], or `None` once every record is exported.
    pub fn export_tick(&mut self) -> Option<Vec<Vec<u8>>> {
        let cache = &mut self.cache;
        if self.is_source_finished && cache.due_flows.is_empty() {
            return None;
        }
        let elapsed_ms = cache.now_ms - self.start_ms;
        if elapsed_ms.is_multiple_of(GENERATION_PERIOD_MS) {
            let limit_ms = cache.now_ms + GENERATION_PERIOD_MS;
            let progress = self
                .source
                .read_halves_until(limit_ms, usize::MAX, |record, reply| cache.add_halves(record, reply));
            self.is_source_finished = progress.is_finished;
        }
        let DueFlows { headers, content } = cache.due_flows.pop_front().unwrap_or_default();
        cache.now_ms += EXPORT_TICK_MS;
        let mut messages = Vec::new();
        for ObservationDomain { encoder, .. } in &mut self.domains {
            encoder.export_seconds = (cache.now_ms + cache.lateness.tap_delay_ms).div_ceil(1000) as u32;
            encoder.uptime_ms = elapsed_ms as u32;
            if elapsed_ms.is_multiple_of(TEMPLATE_PERIOD_MS) {
                let templates = (IPV4_TEMPLATE_ID..).zip(&cache.templates);
                let sets = Vec::from_iter(templates.flat_map(|(id, fields)| encoder.encode_template(id, 0, fields)));
                messages.push(encoder.encode_message(&sets, 0));
            }
        }
        let mut unread = &content[..];
        for (domain, template_index, length) in headers {
            let domain = &mut self.domains[usize::from(domain)];
            let flow = unread.split_off(..usize::from(length)).expect("it was appended");
            if domain.open_sets[usize::from(template_index)].0.len() + flow.len() > MAX_RECORD_BYTES_PER_MESSAGE {
                messages.extend(domain.finish_message(template_index.into()));
            }
            let (records, record_count) = &mut domain.open_sets[usize::from(template_index)];
            records.extend_from_slice(flow);
            *record_count += 1;
        }
        let is_last_tick = self.is_source_finished && cache.due_flows.is_empty();
        if is_last_tick || (elapsed_ms + EXPORT_TICK_MS).is_multiple_of(FLUSH_PERIOD_MS) {
            for domain in &mut self.domains {
                messages.extend(
                    [0, 1]
                        .into_iter()
                        .filter_map(|template_index| domain.finish_message(template_index)),
                );
            }
        }
        Some(messages)
    }
}
