//! Converts a flow record's values into one record for each half.

use crate::element::Target;
use crate::evidence::EvidenceBuffer;
use crate::flow_time::read_flow_times;
use crate::interim::{Continuity, InterimTable};
use crate::message::ExportTime;
use crate::metadata::{Metadata, Sampling};
use crate::template::{Template, Values};
use crate::{Defect, DefectKind, ExporterOptions, MeteringPoint, Observation, Output};
use anyhow::{Context, Result, bail, ensure};
use splitpath_record::time::{MAX_TIME_MS, MIN_TIME_MS};
use splitpath_record::{Direction, Endpoint, MAX_RECORD_DURATION_MS, Record, Role, protocol};
use std::net::IpAddr;

/// The byte and packet counters of the forward and the reverse half.
type CounterTargets = [[Target; 2]; 2];

const REVERSE_DELTAS: [Target; 2] = [Target::ReverseBytes, Target::ReversePackets];
const TOTALS: CounterTargets =
    [[Target::TotalBytes, Target::TotalPackets], [Target::ReverseTotalBytes, Target::ReverseTotalPackets]];
/// In order of preference. Exporters that send several kinds count the same packets in each.
const COUNTER_KINDS: [CounterTargets; 3] = [
    [[Target::Bytes, Target::Packets], REVERSE_DELTAS],
    [[Target::PostBytes, Target::PostPackets], REVERSE_DELTAS],
    TOTALS,
];

/// What all sessions share while a message is decoded.
pub(crate) struct FlowConverter<'a> {
    pub options: &'a ExporterOptions,
    pub interim_table: &'a mut InterimTable,
    pub evidence: &'a mut EvidenceBuffer,
    pub exporter_hash: u64,
    pub origin: Observation,
    pub output: &'a mut dyn Output,
}

impl FlowConverter<'_> {
    /// Emits the halves of the record `content`, or rejects it. `sampling` is `None` if it is unknown.
    #[inline]
    pub fn convert_record(
        &mut self,
        values: &Values,
        content: &[u8],
        time: ExportTime,
        metadata: &Metadata,
        sampling: Option<Sampling>,
    ) {
        if let Err(error) = self.emit_halves(values, time, metadata, sampling) {
            let sum_bytes = |halves: CounterTargets| {
                halves.iter().filter_map(|half| values.get_integer(half[0])).map(u128::from).sum()
            };
            let kind = DefectKind::RejectedRecord { byte_count: find_counters(values.template).map(sum_bytes) };
            self.output.report_defect(&Defect { kind, cause: &error.to_string(), content });
        }
    }

    #[inline]
    fn emit_halves(
        &mut self,
        values: &Values,
        time: ExportTime,
        metadata: &Metadata,
        sampling: Option<Sampling>,
    ) -> Result<()> {
        let counter_targets = find_counters(values.template)
            .context("the template has no byte counter; name one with --field bytes=ID")?;
        let counters = counter_targets.map(|half| half.map(|target| values.get_integer(target).unwrap_or(0)));
        let scale = sampling.unwrap_or(Sampling::from_interval(1));
        let max_count = scale.scale_count(counters.as_flattened().iter().fold(0, |max, &count| count.max(max)));
        ensure!(i64::try_from(max_count).is_ok(), "a counter of {max_count} exceeds 2^63 - 1");

        let times = read_flow_times(values, time, metadata.boot_ms);
        let (start_ms, end_ms) = (times.start_ms, times.end_ms);
        ensure!(
            MIN_TIME_MS <= start_ms
                && start_ms <= end_ms
                && end_ms < MAX_TIME_MS
                && end_ms - start_ms <= MAX_RECORD_DURATION_MS,
            "expected start <= end <= start + 31 days in the years 2000 to 2099, got {start_ms} and {end_ms} Unix ms"
        );
        let protocol = values.get_integer(Target::Protocol).context("the template has no protocol")?;
        let protocol = u8::try_from(protocol).context("the protocol exceeds 255")?;
        let endpoints = [
            read_endpoint(values, Target::SourceAddress, Target::SourcePort, protocol)?,
            read_endpoint(values, Target::DestinationAddress, Target::DestinationPort, protocol)?,
        ];
        let directions = match values.get_integer(Target::Direction) {
            Some(0) => [Direction::In, Direction::Out],
            Some(1) => [Direction::Out, Direction::In],
            _ => [Direction::Unknown; 2],
        };
        let roles = match values.get_integer(Target::BiflowDirection) {
            Some(1) => [Role::Client, Role::Server],
            Some(2) => [Role::Server, Role::Client],
            _ => [Role::Unknown; 2],
        };
        let continuity = Continuity {
            // A router meters a flow once for each interface that it enters.
            exporter_hash: self.exporter_hash.wrapping_add(values.get_integer(Target::IngressInterface).unwrap_or(0)),
            stated_start: times.stated_start,
            end_reason: values.get_integer(Target::EndReason),
            has_running_totals: self.options.has_running_totals || counter_targets == TOTALS,
        };
        let evidence = self.evidence.read_evidence(values, metadata);
        let observation = Observation {
            ingress_interface: values.get_integer(Target::IngressInterface).map(|index| index as u32),
            egress_interface: values.get_integer(Target::EgressInterface).map(|index| index as u32),
            ingress_vlan: values.get_integer(Target::IngressVlan).map(|id| id as u16),
            egress_vlan: values.get_integer(Target::EgressVlan).map(|id| id as u16),
            metering_point: match values.get_integer(Target::MeteringPoint) {
                Some(0) => Some(MeteringPoint::Ingress),
                Some(1) => Some(MeteringPoint::Egress),
                _ => None,
            },
            ..self.origin
        };
        let is_two_way = values.template.has_target(counter_targets[1][0]);
        for (half, flags_target) in [Target::TcpFlags, Target::ReverseTcpFlags].into_iter().enumerate() {
            let has_half = if is_two_way { counters[half] != [0; 2] } else { half == 0 };
            if !has_half {
                continue;
            }
            let mut record = Record {
                start_ms,
                end_ms,
                protocol,
                source: endpoints[half],
                destination: endpoints[1 - half],
                byte_count: counters[half][0],
                packet_count: counters[half][1],
                direction: directions[half],
                tcp_flags: values.get_integer(flags_target).filter(|_| protocol == protocol::TCP).unwrap_or(0) as u8,
                role: roles[half],
                is_bypassed: values.get_integer(Target::Inspected).is_some_and(|value| value != 1),
                is_estimate: !sampling.is_some_and(Sampling::is_exact),
                ..evidence
            };
            self.interim_table.convert_to_delta(&mut record, &continuity);
            record.byte_count = scale.scale_count(record.byte_count) as u64;
            record.packet_count = scale.scale_count(record.packet_count) as u64;
            self.output.emit_records(&[record], &[if half == 0 { observation } else { observation.to_reverse() }]);
        }
        Ok(())
    }
}

#[inline]
fn find_counters(template: &Template) -> Option<CounterTargets> {
    COUNTER_KINDS.into_iter().find(|halves| template.has_target(halves[0][0]))
}

#[inline]
fn read_endpoint(values: &Values, address_target: Target, port_target: Target, protocol: u8) -> Result<Endpoint> {
    let octets = values.get_bytes(address_target);
    let address = match (<[u8; 4]>::try_from(octets), <[u8; 16]>::try_from(octets)) {
        (Ok(octets), _) => IpAddr::from(octets),
        (_, Ok(octets)) => IpAddr::from(octets),
        _ => bail!("the template lacks a source or destination address"),
    };
    let port = values.get_integer(port_target).filter(|_| protocol::has_ports(protocol)).unwrap_or(0);
    Ok(Endpoint { address: address.into(), port: port.try_into().context("a port exceeds 65535")? })
}
