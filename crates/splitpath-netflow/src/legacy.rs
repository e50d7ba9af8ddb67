//! Frozen types of earlier state formats, and the conversion of format 1.
//!
//! The types that are imported here have kept their encoding. A change to one of them must first copy it here.

use crate::element::Element;
use crate::exporter::Exporter;
use crate::half_map::HalfKey;
use crate::interim::{DeltaState, InterimTable, OpenHalf, TotalState};
use crate::message::ExportTime;
use crate::sampling::{Sampling, SamplingQuery, SamplingScope};
use crate::sequence::{MessageSummary, RecordCounts};
use crate::session::PendingSet;
use crate::session_table::SessionTable;
use crate::template::TemplateDefinition;
use crate::{CollectorSettings, ExporterOptions};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitpath_record::SequenceSet;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct TranslationDetectorV4([u32; 2], [[bool; 2]; 2], bool, u64, Option<Range<u64>>, bool);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PresumedRatesV4(Vec<(SamplingQuery, Sampling, bool, Range<u64>)>, SequenceSet);

#[derive(Serialize, Deserialize)]
#[rustfmt::skip]
enum TargetV1 {
    ServerName, ContentType, AppProtocol, SourceAddress, DestinationAddress, TaggedServerName, SourcePort,
    DestinationPort, Protocol, Bytes, Packets, ReverseBytes, ReversePackets, Direction, Inspected, TcpFlags,
    ReverseTcpFlags, PostBytes, PostPackets, TotalBytes, TotalPackets, ReverseTotalBytes, ReverseTotalPackets,
    StartSeconds, EndSeconds, StartMilliseconds, EndMilliseconds, StartNtp, EndNtp, StartUptime, EndUptime, StartDelta,
    EndDelta, DurationMilliseconds, BootTime, EndReason, BiflowDirection, IngressInterface, SamplerId, SamplingInterval,
    SampledPackets, SkippedPackets, SamplingPopulation, ApplicationId, ApplicationPort, Ignore, EgressInterface,
    IngressVlan, EgressVlan, MeteringPoint, InitiatorBytes, InitiatorPackets, ResponderBytes, ResponderPackets,
    FrameBytes, InitialTcpFlags, FirewallEvent, NatEvent, EventTime, TranslatedSourceAddress,
    TranslatedDestinationAddress, TranslatedDestinationPort, OtherKey, ActiveTimeoutSeconds, SamplingAlgorithm,
    SamplingSize, SamplingProbability, SampledTime, SkippedTime, ProcessScope, MeterScope, ExporterAddress, DomainScope,
    TemplateScope, DroppedPackets, IgnoredPackets, IgnoredBytes, UnsentRecords, UnsentPackets, UnsentBytes,
}

#[derive(Serialize, Deserialize)]
struct FieldMappingV1 {
    target: TargetV1,
    element: Element,
}

#[derive(Serialize, Deserialize)]
struct TemplateFieldV1 {
    target: TargetV1,
    length: u16,
}

/// `Target` begins with the variants of `TargetV1`, so the types that hold them have the same encoding.
fn convert_targets<T: DeserializeOwned>(stored: &impl Serialize) -> T {
    let encoded = postcard::to_vec(stored).expect("a frozen type is serializable");
    postcard::from_bytes(&encoded).expect("the current type has the same encoding")
}

/// The settings as spool format 1 stores them.
#[derive(Serialize, Deserialize)]
pub struct CollectorSettingsV1 {
    field_mappings: Vec<FieldMappingV1>,
    sampling_interval: Option<NonZeroU32>,
    has_running_totals: bool,
    template_timeout_ms: u64,
}

impl From<CollectorSettingsV1> for CollectorSettings {
    fn from(stored: CollectorSettingsV1) -> Self {
        let CollectorSettingsV1 {
            field_mappings,
            sampling_interval,
            has_running_totals,
            template_timeout_ms,
        } = stored;
        let options = ExporterOptions {
            field_mappings: convert_targets(&field_mappings),
            sampling_interval,
            has_running_totals,
            ..ExporterOptions::default()
        };
        Self {
            options,
            template_timeout_ms,
        }
    }
}

#[derive(Deserialize)]
struct CollectorV1 {
    settings: CollectorSettingsV1,
    /// By transport session, version and domain.
    sessions: BTreeMap<(Exporter, u16, u32), SessionV1>,
    generations: [GenerationV1; 2],
    rotated_at_ms: u64,
    evicted_until_ms: u64,
}

/// The state of an entry is its running totals, if it has any.
type GenerationV1 = Vec<(HalfKey, OpenHalf<Option<[u64; 2]>>)>;

#[derive(Deserialize)]
struct SessionV1 {
    previous_message: Option<(u32, RecordCountsV1)>,
    recent_hashes: [u64; 16],
    last_received_ms: u64,
    _pending_bytes: usize,
    templates: BTreeMap<u16, TemplateV1>,
    boot_ms: Option<u64>,
    latest_sampling: Option<Sampling>,
    sampling_by_sampler: BTreeMap<u64, Sampling>,
    sampling_by_interface: BTreeMap<u64, Sampling>,
    is_sampling_announced: bool,
    application_names: BTreeMap<u64, Vec<u8>>,
    pending_sets: Vec<PendingSetV1>,
    has_sampling_timed_out: bool,
    _has_new_definitions: bool,
}

#[derive(Deserialize)]
struct RecordCountsV1 {
    flow_count: u32,
    options_count: u32,
    is_incomplete: bool,
}

#[derive(Deserialize)]
struct TemplateV1 {
    fields: Vec<TemplateFieldV1>,
    _target_mask: u64,
    _min_record_length: usize,
    is_options: bool,
}

pub(crate) fn decode_state(encoded: &[u8]) -> anyhow::Result<(CollectorSettings, SessionTable, InterimTable)> {
    let stored: CollectorV1 = postcard::from_bytes(encoded)?;
    let mut sessions = SessionTable::default();
    for ((exporter, version, domain), session) in stored.sessions {
        insert_session(&mut sessions, exporter, version, domain, session);
    }
    let mut table = InterimTable {
        evicted_until_ms: stored.evicted_until_ms,
        ..InterimTable::default()
    };
    for generation in stored.generations.into_iter().rev() {
        table.deltas.rotate_generations(stored.rotated_at_ms, |_| false, |_| {});
        table
            .converted_totals
            .rotate_generations(stored.rotated_at_ms, |_| false, |_| {});
        for (
            key,
            OpenHalf {
                stated_start,
                end_ms,
                state: totals,
            },
        ) in generation
        {
            if let Some(counted) = totals {
                let state = TotalState {
                    counted,
                    ..TotalState::default()
                };
                table.converted_totals.insert_half(
                    key,
                    OpenHalf {
                        stated_start,
                        end_ms,
                        state,
                    },
                );
            } else {
                table.deltas.insert_half(
                    key,
                    OpenHalf {
                        stated_start,
                        end_ms,
                        state: DeltaState::default(),
                    },
                );
            }
        }
    }
    Ok((stored.settings.into(), sessions, table))
}

#[derive(Deserialize)]
struct PendingSetV1 {
    template_id: u16,
    content: Bytes,
    time: ExportTime,
    received_ms: u64,
}

impl From<PendingSetV1> for PendingSet {
    fn from(set: PendingSetV1) -> Self {
        Self::new(set.template_id, set.content, set.time, set.received_ms)
    }
}

fn insert_session(table: &mut SessionTable, exporter: Exporter, version: u16, domain: u32, stored: SessionV1) {
    let (key, session) = table.insert_session(exporter, version, domain, 0, |_| true);
    if let Some((sequence, counts)) = stored.previous_message {
        let counts = RecordCounts {
            flow_count: counts.flow_count,
            options_count: counts.options_count,
            is_incomplete: counts.is_incomplete,
            template_count: 0,
        };
        let time = ExportTime {
            unix_ms: stored.last_received_ms,
            uptime_ms: None,
        };
        session.sequence.insert_message(
            MessageSummary {
                sequence,
                counts,
                time,
                digest: <_>::default(),
            },
            stored.last_received_ms,
        );
    }
    session.recent_hashes = stored.recent_hashes.into();
    session.profile.last_received_ms = stored.last_received_ms;
    for (id, TemplateV1 { fields, is_options, .. }) in stored.templates {
        session.templates.insert(
            id,
            TemplateDefinition {
                fields: convert_targets(&fields),
                is_options,
                is_converted: true,
            }
            .into(),
        );
    }
    stored
        .pending_sets
        .into_iter()
        .for_each(|set| session.queue_set(set.into()));
    session.has_wait_timed_out = stored.has_sampling_timed_out;
    (session.metadata.boot_ms, session.metadata.is_sampling_announced) = (stored.boot_ms, stored.is_sampling_announced);
    let samplers = stored
        .sampling_by_sampler
        .iter()
        .map(|(&id, &sampling)| (SamplingScope::Sampler(id), sampling));
    let interfaces = (stored.sampling_by_interface.iter().filter(|(index, _)| **index > 0))
        .map(|(&index, &sampling)| (SamplingScope::Interface(index), sampling));
    let rates = &mut session.metadata.sampling.0;
    rates.extend(samplers.clone().chain(interfaces));
    // Otherwise the latest rate is a copy of a scoped one.
    if rates.is_empty() {
        rates.extend(stored.latest_sampling.map(|sampling| (SamplingScope::All, sampling)));
    }
    let process = table.processes.entry(key.process_id).or_default();
    process.sampling.0.extend(samplers);
    process.application_names.extend(
        stored
            .application_names
            .iter()
            .map(|(&id, name)| (id, name.to_ascii_lowercase())),
    );
}
