//! Exporter semantics: converts the information elements of flow records into runs of valid records, one per half.
//!
//! Messages of every version, and the rows of other collectors, all pass through here.

use crate::continuation::Continuation;
use crate::counters::{CounterKind, CounterLayout, FlowCounters, is_from_fortigate};
use crate::element::Target;
use crate::evidence::{ApplicationNames, read_evidence};
use crate::flow_time::read_flow_times;
use crate::interim::InterimTable;
use crate::message::{ExportTime, is_padding};
use crate::profile::ExporterProfile;
use crate::sampling::Sampling;
use crate::template::{Template, Values};
use crate::{Defect, DefectKind, ExporterOptions, MeteringPoint, Observation, Output};
use anyhow::{Context, Result, ensure};
use splitpath_record::tcp_flags::SYN;
use splitpath_record::{Address, Direction, Endpoint, Record, Role, protocol};
use std::net::IpAddr;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const ACK: u8 = 16;
/// A run of this many records stays in the L1 cache.
const MAX_RUN_LENGTH: usize = 64;

/// Where the flows of one exporter's observation domain go.
pub(crate) struct FlowDestination<'a> {
    pub options: &'a ExporterOptions,
    pub interim_table: &'a mut InterimTable,
    pub exporter: Option<Address>,
    pub domain: u32,
    pub output: &'a mut dyn Output,
}

/// What applies to all records of a set.
pub(crate) struct SetContext<'a> {
    pub time: ExportTime,
    /// The exporter's address according to its options.
    pub stated_exporter: Option<IpAddr>,
    pub boot_ms: Option<u64>,
    pub active_timeout_ms: Option<u64>,
    pub application_names: &'a ApplicationNames,
    /// The records come from another collector, which has converted their times and merged the flags of both halves.
    pub is_collected: bool,
}

/// How the counters of a record become the traffic's.
#[derive(Clone, Copy)]
pub(crate) struct Scale {
    pub sampling: Sampling,
    /// The result is an estimate even without sampling.
    pub is_estimate: bool,
}

/// Converts the records of one set. `finish` emits the last run.
pub(crate) struct FlowConverter<'a, 'b> {
    destination: &'a mut FlowDestination<'b>,
    pub profile: &'a mut ExporterProfile,
    context: SetContext<'a>,
    counter_layout: Option<CounterLayout>,
    /// Excludes the port, so that a flow's records continue when its exporter reconnects.
    exporter_hash: u64,
    /// Space for lower-case copies of evidence.
    free_text: &'a mut [u8],
    records: Vec<Record<'a>>,
    observations: Vec<Observation>,
}

impl<'a, 'b> FlowConverter<'a, 'b> {
    /// `text_buffer` is as long as the set.
    pub fn new(
        destination: &'a mut FlowDestination<'b>,
        profile: &'a mut ExporterProfile,
        context: SetContext<'a>,
        template: &Template,
        text_buffer: &'a mut [u8],
    ) -> Self {
        let capacity = (text_buffer.len() / template.min_record_length).min(MAX_RUN_LENGTH) + 1;
        Self {
            counter_layout: CounterLayout::from_template(template, destination.options.has_running_totals),
            exporter_hash: xxh3_64_with_seed(&destination.exporter.unwrap_or_default().0, destination.domain.into()),
            destination,
            profile,
            context,
            free_text: text_buffer,
            records: Vec::with_capacity(capacity),
            observations: Vec::with_capacity(capacity),
        }
    }

    /// Adds the halves of the current record of `values` to the run. An invalid record adds none.
    #[inline]
    pub fn convert_record(&mut self, values: &Values<'a>, scale: Scale) -> Result<()> {
        let Some(layout) = &self.counter_layout else {
            // The creation or denial of a connection or translation carries no traffic.
            let is_event =
                [Target::FirewallEvent, Target::NatEvent].iter().any(|&event| values.template.has_target(event));
            ensure!(is_event, "the template has no byte counter; name one with --field bytes=ID");
            return Ok(());
        };
        let SetContext { time, boot_ms, active_timeout_ms, application_names, is_collected, .. } = self.context;
        let counters = layout.read_counters(values, is_collected, self.profile);
        let max_count =
            scale.sampling.scale_count(counters.halves.as_flattened().iter().fold(0, |max, &count| count.max(max)));
        ensure!(i64::try_from(max_count).is_ok(), "a counter of {max_count} exceeds 2^63 - 1");
        let times = read_flow_times(values, time, boot_ms);
        let (start_ms, end_ms) = (times.start_ms, times.end_ms);
        ensure!(
            times.is_valid(),
            "expected start <= end in the years 2000 to 2099, got {start_ms} and {end_ms} Unix ms"
        );
        let protocol = values.get_integer(Target::Protocol).context("the template has no protocol")?;
        let protocol = u8::try_from(protocol).context("the protocol exceeds 255")?;
        let destination_target = select_destination_target(values, &counters);
        let endpoints = [
            read_endpoint(values, Target::SourceAddress, Target::SourcePort, protocol)?,
            read_endpoint(values, destination_target, Target::DestinationPort, protocol)?,
        ];
        let directions = match values.get_integer(Target::Direction) {
            Some(0) => [Direction::In, Direction::Out],
            Some(1) => [Direction::Out, Direction::In],
            _ => [Direction::Unknown; 2],
        };
        let (tcp_flags, roles) = read_flags_and_roles(values, protocol, layout, &counters, is_collected);
        let continuation = Continuation {
            values,
            exporter_hash: self.exporter_hash,
            stated_start: times.stated_start,
            has_jitter: is_collected || values.template.has_target(Target::StartDelta),
            counter_kind: counters.kind,
            active_timeout_ms,
        };
        let evidence = read_evidence(values, application_names, &mut self.free_text);
        let observation = self.read_observation(values);
        for half in 0..1 + usize::from(counters.is_two_way) {
            if counters.is_two_way && counters.halves[half] == [0; 2] {
                continue;
            }
            let record = self.records.push_mut(Record {
                start_ms,
                end_ms,
                protocol,
                source: endpoints[half],
                destination: endpoints[1 - half],
                byte_count: counters.halves[half][0],
                packet_count: counters.halves[half][1],
                direction: directions[half],
                tcp_flags: tcp_flags[half],
                role: roles[half],
                is_bypassed: values.get_integer(Target::Inspected).is_some_and(|value| value != 1),
                is_estimate: scale.is_estimate || !scale.sampling.is_exact() || counters.is_estimate[half],
                ..evidence
            });
            continuation.convert_to_delta(record, self.destination.interim_table, self.profile);
            record.byte_count = scale.sampling.scale_count(record.byte_count) as u64;
            record.packet_count = scale.sampling.scale_count(record.packet_count) as u64;
            // A teardown can follow the last packet by an hour, and would then count as another flow.
            if counters.kind == CounterKind::Teardown && record.byte_count | record.packet_count == 0 {
                self.records.pop();
            } else {
                self.observations.push(if half == 0 { observation } else { observation.to_reverse() });
            }
        }
        if self.records.len() >= MAX_RUN_LENGTH {
            self.emit_run();
        }
        Ok(())
    }

    #[inline(always)]
    fn read_observation(&self, values: &Values) -> Observation {
        Observation {
            exporter: self.destination.exporter.or_else(|| {
                values.get_address(Target::ExporterAddress).or(self.context.stated_exporter).map(Address::from)
            }),
            domain: self.destination.domain,
            ingress_interface: values.get_integer(Target::IngressInterface).map(|index| index as u32),
            egress_interface: values.get_integer(Target::EgressInterface).map(|index| index as u32),
            ingress_vlan: values.get_integer(Target::IngressVlan).map(|id| id as u16),
            egress_vlan: values.get_integer(Target::EgressVlan).map(|id| id as u16),
            metering_point: match values.get_integer(Target::MeteringPoint) {
                Some(0) => Some(MeteringPoint::Ingress),
                Some(1) => Some(MeteringPoint::Egress),
                _ => None,
            },
        }
    }

    /// Reports the current record of `values`, for which `convert_record` returned `error`.
    #[cold]
    pub fn reject_record(&mut self, values: &Values, scale: Scale, error: &anyhow::Error) {
        let byte_count = self.counter_layout.map(|layout| {
            let halves = layout.read_counters(values, self.context.is_collected, self.profile).halves;
            halves.iter().map(|half| scale.sampling.scale_count(half[0])).sum()
        });
        let (times, export_ms) =
            (read_flow_times(values, self.context.time, self.context.boot_ms), self.context.time.unix_ms);
        self.destination.output.report_defect(&Defect {
            kind: DefectKind::RejectedRecord { byte_count },
            cause: &error.to_string(),
            content: values.get_record_content(),
            time_ms: (times.is_valid().then_some(times.start_ms..times.end_ms))
                .or_else(|| self.profile.estimate_event_times(export_ms..export_ms)),
        });
    }

    fn emit_run(&mut self) {
        if !self.records.is_empty() {
            self.profile.add_records(&self.records, self.context.time.unix_ms);
            self.destination.output.emit_records(&self.records, &self.observations);
            self.records.clear();
            self.observations.clear();
        }
    }

    pub fn finish(mut self) {
        self.emit_run();
        for warning in self.profile.new_warnings.drain(..) {
            let defect =
                Defect { kind: DefectKind::Warning, cause: warning.get_description(), content: &[], time_ms: None };
            self.destination.output.report_defect(&defect);
        }
    }
}

/// A NAT router meters packets as they arrive, so a request has the inside address and its reply the outside one. The
/// original source and the translated destination are the true endpoints in both directions.
///
/// FortiGate's replies already have the request's addresses. It leaves the side that it does not translate at zero.
#[inline(always)]
fn select_destination_target(values: &Values, counters: &FlowCounters) -> Target {
    let is_translated = values.template.has_target(Target::TranslatedDestinationAddress)
        && matches!(counters.kind, CounterKind::Delta | CounterKind::Total)
        && !is_padding(values.get_bytes(Target::TranslatedDestinationAddress))
        && !is_padding(values.get_bytes(Target::TranslatedSourceAddress))
        && !is_from_fortigate(values);
    if is_translated { Target::TranslatedDestinationAddress } else { Target::DestinationAddress }
}

#[inline(always)]
fn read_endpoint(values: &Values, address_target: Target, port_target: Target, protocol: u8) -> Result<Endpoint> {
    let address =
        values.get_address(address_target).context("the template lacks a source or destination address")?.into();
    let mut port = values.get_integer(port_target);
    if address_target == Target::TranslatedDestinationAddress {
        port = values.get_integer(Target::TranslatedDestinationPort).filter(|&port| port > 0).or(port);
    }
    let port = port.filter(|_| protocol::has_ports(protocol)).unwrap_or(0);
    Ok(Endpoint { address, port: port.try_into().context("a port exceeds 65535")? })
}

/// Returns the TCP flags and the roles of the forward and the reverse half.
#[inline(always)]
fn read_flags_and_roles(
    values: &Values,
    protocol: u8,
    layout: &CounterLayout,
    counters: &FlowCounters,
    has_merged_flags: bool,
) -> ([u8; 2], [Role; 2]) {
    let mask = if protocol == protocol::TCP { u8::MAX } else { 0 };
    let initial_flags = values.get_integer(Target::InitialTcpFlags).unwrap_or(0) as u8 & mask;
    let mut forward_flags = values.get_integer(Target::TcpFlags).unwrap_or(0) as u8 & mask | initial_flags;
    let mut reverse_flags = values.get_integer(Target::ReverseTcpFlags).unwrap_or(0) as u8 & mask;
    if has_merged_flags {
        reverse_flags = forward_flags;
        forward_flags = if counters.halves[0] == [0; 2] { 0 } else { forward_flags };
    }
    // Only a client's first packet has SYN without ACK.
    let is_opening = |flags: u8| flags & (SYN | ACK) == SYN;
    let roles = match values.get_integer(Target::BiflowDirection) {
        Some(1) => [Role::Client, Role::Server],
        Some(2) => [Role::Server, Role::Client],
        _ if layout.is_forward_initiator() | is_opening(initial_flags) | is_opening(forward_flags) => {
            [Role::Client, Role::Server]
        }
        _ if is_opening(reverse_flags) => [Role::Server, Role::Client],
        _ => [Role::Unknown; 2],
    };
    ([forward_flags, reverse_flags], roles)
}
