//! Exporter semantics: converts the information elements of flow records into runs of valid records, one per half.
//!
//! Messages of every version, and the rows of other collectors, all pass through here.

use crate::continuation::{HalfLookup, InterimRules};
use crate::counters::{CounterKind, CounterLayout, FlowCounters, is_from_fortigate};
use crate::element::{Target, TargetSet};
use crate::evidence::{ApplicationNames, read_evidence};
use crate::flow_time::read_flow_times;
use crate::interim::InterimTable;
use crate::message::{ExportTime, is_padding};
use crate::profile::ExporterProfile;
use crate::sampling::Sampling;
use crate::values::{SetLayout, Values};
use crate::{Defect, DefectKind, ExporterOptions, MeteringPoint, Observation, Output};
use anyhow::{Context, Result, ensure};
use splitpath_record::tcp_flags::SYN;
use splitpath_record::{Address, Direction, Endpoint, Record, Role, protocol};
use std::cell::Cell;
use std::hint::select_unpredictable;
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

/// A record of the run that waits for the interim table.
struct PendingLookup {
    record_index: usize,
    lookup: HalfLookup,
    sampling: Sampling,
}

/// The records that are converted but not yet emitted.
#[derive(Default)]
struct RecordRun<'a> {
    records: Vec<Record<'a>>,
    /// For each record, its `Values::first_span_index` and whether it is the reverse half.
    origins: Vec<(u32, bool)>,
    observations: Vec<Observation>,
    lookups: Vec<PendingLookup>,
}

thread_local! {
    /// Keeps the allocations between sets.
    static EMPTY_RUN: Cell<RecordRun<'static>> = Cell::default();
}

/// Converts the records of one set. `finish` emits the last run.
///
/// A look-up in the interim table waits twice for memory. So a run takes three passes, and each prefetches for the next:
/// the fields from which keys are computed, then the other fields, then the look-ups.
pub(crate) struct FlowConverter<'a, 'b> {
    destination: &'a mut FlowDestination<'b>,
    pub profile: &'a mut ExporterProfile,
    context: SetContext<'a>,
    rules: InterimRules<'a>,
    set: SetLayout<'a>,
    /// Space for lower-case copies of evidence.
    free_text: &'a mut [u8],
    run: RecordRun<'a>,
}

impl<'a, 'b> FlowConverter<'a, 'b> {
    #[inline]
    pub fn new(
        destination: &'a mut FlowDestination<'b>,
        profile: &'a mut ExporterProfile,
        context: SetContext<'a>,
        set: SetLayout<'a>,
        free_text: &'a mut [u8],
    ) -> Self {
        let rules = InterimRules {
            template: set.template,
            // Excludes the port, so that a flow's records continue when its exporter reconnects.
            exporter_hash: xxh3_64_with_seed(&destination.exporter.unwrap_or_default().0, destination.domain.into()),
            has_jitter: context.is_collected || set.template.has_target(Target::StartDelta),
            active_timeout_ms: context.active_timeout_ms,
        };
        Self { destination, profile, context, rules, set, free_text, run: EMPTY_RUN.take() }
    }

    #[inline(always)]
    pub fn find_counter_layout(&self, targets: TargetSet) -> Option<CounterLayout> {
        CounterLayout::from_targets(targets, self.destination.options.has_running_totals)
    }

    /// Adds the halves of `values` to the run. An invalid record adds none.
    #[inline(always)]
    pub fn convert_record(&mut self, values: Values, layout: Option<CounterLayout>, scale: Scale) -> Result<()> {
        let Some(layout) = &layout else {
            // The creation or denial of a connection or translation carries no traffic.
            let is_event = [Target::FirewallEvent, Target::NatEvent].iter().any(|&event| values.has_target(event));
            ensure!(is_event, "the template has no byte counter; name one with --field bytes=ID");
            return Ok(());
        };
        let SetContext { time, boot_ms, is_collected, .. } = self.context;
        let counters = layout.read_counters(values, is_collected, self.profile);
        let max_count =
            scale.sampling.scale_count(counters.halves.as_flattened().iter().fold(0, |max, &count| count.max(max)));
        // The messages take copies, so that the values need no address on the path without an error.
        ensure!(i64::try_from(max_count).is_ok(), "a counter of {} exceeds 2^63 - 1", { max_count });
        let times = read_flow_times(values, time, boot_ms);
        let (start_ms, end_ms) = (times.start_ms, times.end_ms);
        ensure!(
            times.is_valid(),
            "expected start <= end in the years 2000 to 2099, got {} and {} Unix ms",
            { start_ms },
            { end_ms }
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
        let is_bypassed = values.get_integer(Target::Inspected).unwrap_or(1) != 1;
        let create_half = |half: usize| Record {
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
            is_bypassed,
            is_estimate: scale.is_estimate | !scale.sampling.is_exact() | counters.is_estimate[half],
            ..Record::default()
        };
        if !counters.is_two_way || counters.halves[0] != [0; 2] {
            self.push_half(values, create_half(0), false, times.stated_start, counters.kind, scale.sampling);
        }
        if counters.is_two_way && counters.halves[1] != [0; 2] {
            self.push_half(values, create_half(1), true, times.stated_start, counters.kind, scale.sampling);
        }
        if self.run.records.len() >= MAX_RUN_LENGTH {
            self.emit_run();
        }
        Ok(())
    }

    #[inline(always)]
    fn push_half(
        &mut self,
        values: Values,
        mut record: Record<'a>,
        is_reverse: bool,
        stated_start: Option<u64>,
        kind: CounterKind,
        sampling: Sampling,
    ) {
        if kind == CounterKind::Delta {
            scale_counters(&mut record, sampling);
        }
        let record_index = self.run.records.len();
        // Unlike `push`, this builds the record in the vector and not on the stack.
        self.run.records.extend(std::iter::once_with(|| record));
        self.run.origins.push((values.first_span_index as u32, is_reverse));
        if let Some(lookup) =
            self.rules.prepare_lookup(values, &record, stated_start, kind, self.destination.interim_table)
        {
            self.run.lookups.push(PendingLookup { record_index, lookup, sampling });
        }
    }

    /// Adds the evidence and the observations to the run.
    #[inline(never)]
    fn complete_records(&mut self) {
        let (mut records, mut observations) =
            (std::mem::take(&mut self.run.records), std::mem::take(&mut self.run.observations));
        for (index, (record, &(first_span_index, is_reverse))) in records.iter_mut().zip(&self.run.origins).enumerate()
        {
            if let Some(pending) = self.run.lookups.get(index) {
                pending.lookup.prefetch_entry(self.destination.interim_table);
            }
            let values = self.set.get_values(first_span_index as usize);
            read_evidence(values, self.context.application_names, &mut self.free_text, record);
            let observation = observations.push_mut(self.read_observation(values));
            if is_reverse {
                *observation = observation.to_reverse();
            }
        }
        (self.run.records, self.run.observations) = (records, observations);
    }

    #[inline(never)]
    fn apply_lookups(&mut self) {
        let RecordRun { records, observations, lookups, .. } = &mut self.run;
        let (rules, table, mut removed_count) = (self.rules, &mut *self.destination.interim_table, 0);
        for PendingLookup { record_index, lookup, sampling } in &*lookups {
            let index = record_index - removed_count;
            let record = &mut records[index];
            rules.convert_to_delta(lookup, record, table, self.profile);
            if lookup.counter_kind == CounterKind::Delta {
                continue;
            }
            scale_counters(record, *sampling);
            // A teardown can follow the last packet by an hour, and would then count as another flow.
            if lookup.counter_kind == CounterKind::Teardown && record.byte_count | record.packet_count == 0 {
                records.remove(index);
                observations.remove(index);
                removed_count += 1;
            }
        }
    }

    #[inline(always)]
    fn read_observation(&self, values: Values) -> Observation {
        Observation {
            exporter: match self.destination.exporter {
                None => values.get_address(Target::ExporterAddress).or(self.context.stated_exporter.map(Address::from)),
                address => address,
            },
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

    /// Reports `values`, for which `convert_record` returned `error`.
    #[cold]
    pub fn reject_record(&mut self, values: Values, scale: Scale, error: &anyhow::Error) {
        let byte_count = self.find_counter_layout(values.targets).map(|layout| {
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
        self.complete_records();
        self.apply_lookups();
        let RecordRun { records, origins, observations, lookups } = &mut self.run;
        if !records.is_empty() {
            self.profile.add_records(records, self.context.time.unix_ms);
            self.destination.output.emit_records(records, observations);
        }
        records.clear();
        origins.clear();
        observations.clear();
        lookups.clear();
    }

    #[inline]
    pub fn finish(mut self) {
        self.emit_run();
        let RecordRun { records, origins, observations, lookups } = self.run;
        // Collecting the empty vector changes its lifetime and keeps its allocation.
        let records = records.into_iter().map(|_| Record::default()).collect();
        EMPTY_RUN.set(RecordRun { records, origins, observations, lookups });
        for warning in self.profile.new_warnings.drain(..) {
            let defect =
                Defect { kind: DefectKind::Warning, cause: warning.get_description(), content: &[], time_ms: None };
            self.destination.output.report_defect(&defect);
        }
    }
}

#[inline(always)]
fn scale_counters(record: &mut Record, sampling: Sampling) {
    record.byte_count = sampling.scale_count(record.byte_count) as u64;
    record.packet_count = sampling.scale_count(record.packet_count) as u64;
}

/// A NAT router meters packets as they arrive, so a request has the inside address and its reply the outside one. The
/// original source and the translated destination are the true endpoints in both directions.
///
/// FortiGate's replies already have the request's addresses. It leaves the side that it does not translate at zero.
#[inline(always)]
fn select_destination_target(values: Values, counters: &FlowCounters) -> Target {
    let is_translated = values.has_target(Target::TranslatedDestinationAddress)
        && matches!(counters.kind, CounterKind::Delta | CounterKind::Total)
        && !is_padding(values.get_bytes(Target::TranslatedDestinationAddress))
        && !is_padding(values.get_bytes(Target::TranslatedSourceAddress))
        && !is_from_fortigate(values);
    if is_translated { Target::TranslatedDestinationAddress } else { Target::DestinationAddress }
}

#[inline(always)]
fn read_endpoint(values: Values, address_target: Target, port_target: Target, protocol: u8) -> Result<Endpoint> {
    let address = values.get_address(address_target).context("the template lacks a source or destination address")?;
    let mut port = values.get_integer(port_target);
    if address_target == Target::TranslatedDestinationAddress {
        port = values.get_integer(Target::TranslatedDestinationPort).filter(|&port| port > 0).or(port);
    }
    let port = select_unpredictable(protocol::has_ports(protocol), port.unwrap_or(0), 0);
    Ok(Endpoint { address, port: port.try_into().context("a port exceeds 65535")? })
}

/// Returns the TCP flags and the roles of the forward and the reverse half.
#[inline(always)]
fn read_flags_and_roles(
    values: Values,
    protocol: u8,
    layout: &CounterLayout,
    counters: &FlowCounters,
    has_merged_flags: bool,
) -> ([u8; 2], [Role; 2]) {
    let mask = select_unpredictable(protocol == protocol::TCP, u8::MAX, 0);
    let initial_flags = values.get_flags(Target::InitialTcpFlags) & mask;
    let mut forward_flags = values.get_flags(Target::TcpFlags) & mask | initial_flags;
    let mut reverse_flags = values.get_flags(Target::ReverseTcpFlags) & mask;
    if has_merged_flags {
        reverse_flags = forward_flags;
        forward_flags = if counters.halves[0] == [0; 2] { 0 } else { forward_flags };
    }
    // Only a client's first packet has SYN without ACK.
    let is_opening = |flags: u8| flags & (SYN | ACK) == SYN;
    // Indexed by element 239 (biflowDirection).
    const ROLES: &[[Role; 2]; 4] =
        &[[Role::Unknown; 2], [Role::Client, Role::Server], [Role::Server, Role::Client], [Role::Unknown; 2]];
    let is_forward_client = layout.is_forward_initiator() | is_opening(initial_flags) | is_opening(forward_flags);
    let inferred = select_unpredictable(is_forward_client, 1, 2 * u64::from(is_opening(reverse_flags)));
    let stated = values.get_or_zero(Target::BiflowDirection);
    let roles = ROLES[select_unpredictable(stated.wrapping_sub(1) < 2, stated, inferred) as usize % ROLES.len()];
    ([forward_flags, reverse_flags], roles)
}
