//! One link of a seed: its routers, their messages and the ground truth.

use super::declaration::declare_exporters;
use super::export::{ExportedMessage, encode_messages};
use super::stream::StreamSettings;
use super::traffic::{IntervalBytes, add_true_bytes, generate_segments};
use super::{InputKind, InputSelection};
use crate::random::choose_value;
use fastrand::Rng;
use splitpath_record::LinkExporters;
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

pub(super) struct SimulatedLink {
    pub kind: InputKind,
    /// The tap has `--interface`. Otherwise all records count, without a direction.
    pub has_interfaces: bool,
    /// Files and pipes are sent with the name of their exporter.
    pub names_exporters: bool,
    /// The streams of one exporter are adjacent.
    pub streams: Vec<StreamSettings>,
    /// In the order of their export.
    pub messages: Vec<ExportedMessage>,
    pub truth: IntervalBytes,
    /// Empty unless the link is declared.
    pub exporters: Arc<LinkExporters>,
}

impl SimulatedLink {
    pub fn generate(random: &mut Rng, selection: InputSelection) -> Self {
        let is_healthy = random.u8(..3) == 0;
        let kind = InputKind {
            is_declared: selection == InputSelection::Declared,
            is_healthy,
        };
        let has_interfaces = random.u8(..4) > 0;
        let is_plain = !kind.is_declared && is_healthy || random.u8(..3) == 0;
        let has_v9 = random.u8(..4) == 0;
        let mut streams = Vec::new();
        for exporter_index in 1..=choose_value(random, &[1, 1, 2, 2, 3]) {
            let version = if has_v9 && random.bool() { 9 } else { 10 };
            let first_domain = choose_value(random, &[1, 1, 3, 5]);
            for domain in first_domain..first_domain + choose_value(random, &[1, 1, 1, 2]) {
                let mut stream =
                    StreamSettings::generate_plain(random, [192, 0, 2, exporter_index].into(), domain, version);
                if !is_plain {
                    stream.add_ambiguities(random, kind.is_declared, has_interfaces);
                }
                if !is_healthy {
                    stream.add_faults(random);
                }
                streams.push(stream);
            }
        }
        let mut truth = IntervalBytes::new();
        let mut messages = Vec::new();
        for (stream_index, stream) in streams.iter().enumerate() {
            let segments = generate_segments(random, stream, has_interfaces);
            (segments.iter()).for_each(|segment| add_true_bytes(&mut truth, segment, stream));
            messages.extend(encode_messages(stream_index, stream, &segments));
        }
        messages.sort_by_key(|message| message.time_ms);
        Self {
            kind,
            has_interfaces,
            names_exporters: kind.is_declared || random.bool(),
            exporters: declare_exporters(if kind.is_declared { &streams } else { &[] }).into(),
            streams,
            messages,
            truth,
        }
    }

    pub fn get_stream(&self, message_index: usize) -> &StreamSettings {
        &self.streams[self.messages[message_index].stream_index]
    }

    /// Returns the streams of each exporter.
    pub fn iter_exporters(&self) -> impl Iterator<Item = &[StreamSettings]> {
        self.streams.chunk_by(|left, right| left.address == right.address)
    }

    /// Returns the exporters whose messages a file can hold.
    pub fn list_ipfix_exporters(&self) -> Vec<IpAddr> {
        let exporters = self.iter_exporters().filter(|streams| streams[0].version == 10);
        exporters.map(|streams| streams[0].address).collect()
    }

    /// Whether two exporters have a domain with the same id.
    pub fn shares_domain_id(&self) -> bool {
        BTreeSet::from_iter(self.streams.iter().map(|stream| stream.domain)).len() < self.streams.len()
    }

    pub fn has_only_ipfix(&self) -> bool {
        self.streams.iter().all(|stream| stream.version == 10)
    }

    pub fn is_stateful(&self) -> bool {
        self.streams.iter().any(StreamSettings::is_stateful)
    }

    pub fn get_max_age_ms(&self) -> u64 {
        self.streams
            .iter()
            .map(StreamSettings::get_max_age_ms)
            .fold(0, u64::max)
    }
}
