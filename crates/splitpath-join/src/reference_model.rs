//! A plain model of flows and labels that holds all records in memory and shares no code with the join.

use splitpath_classify::{Class, ClassIndex, Classifier, Features, ONE_SIDED_CLASS, OVERLOAD_CLASS, RuleSet};
use splitpath_record::protocol::TCP;
use splitpath_record::tcp_flags::{FIN, PSH, RST, SYN};
use splitpath_record::time::HOUR_MS;
use splitpath_record::{Direction, Endpoint, JoinSettings, Record, Role, TapId};
use splitpath_report::{Counters, FlowOutcome, SparseDimension, Totals, UNKNOWN_VALUE};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

type TapRecord<'a> = (TapId, Record<'a>);

/// Returns the totals of `records`, which are normalised, in any order, and need not be cut at intervals.
pub fn compute_totals(records: &[TapRecord], settings: &JoinSettings, rules: &Arc<RuleSet>) -> Totals {
    compute_scheduled_totals(records, settings, &[(0, rules.clone())].into())
}

/// Labels each head by the rules in force at its start. `schedule` has the rules from each time on, and from time 0.
///
/// Only the records of a time whose rules have a network table are also counted by the sparse dimensions.
pub fn compute_scheduled_totals(
    records: &[TapRecord],
    settings: &JoinSettings,
    schedule: &BTreeMap<u64, Arc<RuleSet>>,
) -> Totals {
    sum_records(records, settings, schedule, false)
}

/// Like `compute_totals`, and also counts by the sparse dimensions if `rules` have no network table.
pub fn compute_dimension_totals(records: &[TapRecord], settings: &JoinSettings, rules: &Arc<RuleSet>) -> Totals {
    sum_records(records, settings, &[(0, rules.clone())].into(), true)
}

fn sum_records(
    records: &[TapRecord],
    settings: &JoinSettings,
    schedule: &BTreeMap<u64, Arc<RuleSet>>,
    has_dimensions: bool,
) -> Totals {
    let mut totals = Totals::default();
    let mut model = FlowModel::new(settings, schedule);
    for flow in model.list_flows(records) {
        for (index, (&(tap, record), (class, outcomes))) in flow.iter().zip(model.label_records(&flow)).enumerate() {
            let counters = Counters {
                bytes: record.byte_count.into(),
                packets: record.packet_count.into(),
                flows: (index == 0).into(),
            };
            let (_, rules) = schedule
                .range(..=record.start_ms)
                .next_back()
                .expect("time 0 has rules");
            if has_dimensions || rules.get_networks().is_some() {
                let reverse_record = flow.iter().find(|(_, other)| other.source != record.source);
                let reverse_record = reverse_record.filter(|_| outcomes.contains(&FlowOutcome::Split));
                let remote_as = match (record.direction, rules.get_networks()) {
                    (Direction::In, Some(networks)) => networks.find_network(record.source.address),
                    (Direction::Out, Some(networks)) => networks.find_network(record.destination.address),
                    (Direction::In, None) => record.as_numbers[0],
                    (Direction::Out, None) => record.as_numbers[1],
                    (Direction::Unknown, _) => UNKNOWN_VALUE,
                };
                let values = [
                    (SparseDimension::Evidence, class.evidence as u32),
                    (
                        SparseDimension::ReverseLink,
                        reverse_record.map_or(UNKNOWN_VALUE, |&(tap, _)| u32::from(tap) + 1),
                    ),
                    (SparseDimension::RemoteAs, remote_as),
                ];
                let (key, label) = ((record.start_ms, tap, record.direction), class.label.as_str().into());
                for (dimension, value) in values.into_iter().filter(|&(_, value)| value != UNKNOWN_VALUE) {
                    totals.add_sparse_cells(dimension, key, &label, [(value, counters)]);
                }
            }
            let class = totals.intern_class(&class.label, &class.application);
            totals.add_traffic(record.start_ms, tap, record.direction, class, counters);
            outcomes
                .iter()
                .for_each(|&outcome| totals.add_outcome(record.start_ms, tap, outcome, counters));
        }
    }
    totals
}

/// Assembles and labels single flows.
pub struct FlowModel<'a> {
    settings: &'a JoinSettings,
    periods: BTreeMap<u64, (&'a RuleSet, Classifier)>,
}

impl<'a> FlowModel<'a> {
    /// `schedule` has the rules from each time on, and from time 0.
    pub fn new(settings: &'a JoinSettings, schedule: &'a BTreeMap<u64, Arc<RuleSet>>) -> Self {
        let periods = schedule
            .iter()
            .map(|(time_ms, rules)| (*time_ms, (&**rules, Classifier::new(rules.clone()))));
        Self {
            settings,
            periods: periods.collect(),
        }
    }

    /// Returns the records of each flow, cut at intervals and in order of start.
    pub fn list_flows<'b>(&self, records: &[TapRecord<'b>]) -> Vec<Vec<TapRecord<'b>>> {
        let mut records_by_key = BTreeMap::<_, Vec<TapRecord>>::new();
        for (tap, record) in records {
            let key = (
                record.protocol,
                record.source.min(record.destination),
                record.source.max(record.destination),
            );
            record.cut_at_intervals(|piece| records_by_key.entry(key).or_default().push((*tap, *piece)));
        }
        records_by_key
            .into_values()
            .flat_map(|records| assemble_flows(records, self.settings))
            .collect()
    }

    /// Returns the class and the outcomes of each record of `flow`.
    pub fn label_records(&mut self, flow: &[TapRecord]) -> Vec<(&'a Class, &'static [FlowOutcome])> {
        let head_start_ms = self.find_head_start_ms(flow);
        let labels = [flow[0].1.start_ms, head_start_ms].map(|start_ms| {
            let (_, (rules, classifier)) = self
                .periods
                .range_mut(..=start_ms)
                .next_back()
                .expect("time 0 has rules");
            let (class, outcomes) = label_head(flow, start_ms, self.settings, classifier);
            (&rules.classes()[usize::from(class)], outcomes)
        });
        flow.iter()
            .map(|(_, record)| labels[usize::from(record.start_ms / HOUR_MS >= head_start_ms / HOUR_MS)])
            .collect()
    }

    /// Returns the server of `flow` and its name, as the rules get them.
    pub fn identify_server<'b>(&self, flow: &[TapRecord<'b>]) -> (Endpoint, &'b [u8]) {
        let head_end_ms = self.find_head_start_ms(flow) + self.settings.join_window_ms;
        let head = Vec::from_iter(
            flow.iter()
                .map(|(_, record)| *record)
                .filter(|record| record.start_ms <= head_end_ms),
        );
        let server = find_server(&head);
        let (server_half, client_half): (Vec<Record>, Vec<Record>) =
            head.iter().partition(|record| record.source == server);
        (server, get_server_name(&client_half, &server_half))
    }

    /// Returns the time of the late join of `flow`, or else its start.
    fn find_head_start_ms(&self, flow: &[TapRecord]) -> u64 {
        let first = flow[0].1;
        let join_ms = flow
            .iter()
            .find(|(_, record)| record.source != first.source)
            .map(|(_, record)| record.start_ms);
        join_ms
            .filter(|&join_ms| join_ms > first.start_ms + self.settings.join_window_ms)
            .unwrap_or(first.start_ms)
    }
}

fn find_server(head: &[Record]) -> Endpoint {
    let declared_servers = head.iter().filter_map(|record| match record.role {
        Role::Server => Some(record.source),
        Role::Client => Some(record.destination),
        Role::Unknown => None,
    });
    // In a conflict both endpoints are declared.
    declared_servers
        .min()
        .unwrap_or(head[0].source.min(head[0].destination))
}

fn get_server_name<'a>(client_half: &[Record<'a>], server_half: &[Record<'a>]) -> &'a [u8] {
    get_first_non_empty([client_half, server_half].map(|half| get_evidence(half, |record| record.server_name)))
}

#[derive(Default)]
struct Side<'a> {
    end_ms: u64,
    tcp_flags: u8,
    is_past_handshake: bool,
    server_name: &'a [u8],
}

/// Divides the records of one key into flows.
fn assemble_flows<'a>(mut records: Vec<TapRecord<'a>>, settings: &JoinSettings) -> Vec<Vec<TapRecord<'a>>> {
    records.sort_by_key(|&(tap, record)| {
        (
            record.start_ms,
            record.server_name,
            tap,
            record.direction,
            record.source,
            record.get_remote_as(),
        )
    });
    let mut flows: Vec<Vec<TapRecord>> = Vec::new();
    let mut sides = BTreeMap::<Endpoint, Side>::new();
    for simultaneous in records.chunk_by(|left, right| left.1.start_ms == right.1.start_ms) {
        let continued_flow = flows.last_mut().filter(|flow| {
            !simultaneous
                .iter()
                .any(|(_, record)| begins_new_flow(record, flow[0].1.start_ms, &sides, settings))
        });
        if let Some(flow) = continued_flow {
            flow.extend(simultaneous);
        } else {
            flows.push(simultaneous.to_vec());
            sides.clear();
        }
        for (_, record) in simultaneous {
            let side = sides.entry(record.source).or_default();
            side.end_ms = side.end_ms.max(record.end_ms);
            side.tcp_flags |= record.tcp_flags;
            side.is_past_handshake |= is_past_handshake(record);
            side.server_name = get_first_non_empty([side.server_name, record.server_name]);
        }
    }
    flows
}

fn begins_new_flow(
    record: &Record,
    flow_start_ms: u64,
    sides: &BTreeMap<Endpoint, Side>,
    settings: &JoinSettings,
) -> bool {
    let flow_end_ms = sides.values().map(|side| side.end_ms).max().unwrap_or(flow_start_ms);
    let count_sides_with = |flags: u8| sides.values().filter(|side| side.tcp_flags & flags != 0).count();
    let timeout_ms = if sides.len() == 1 || count_sides_with(RST) > 0 || count_sides_with(FIN) == 2 {
        settings.join_window_ms
    } else if record.protocol != TCP && flow_end_ms - flow_start_ms < 1000 {
        settings.request_timeout_ms
    } else {
        settings.idle_timeout_ms
    };
    let has_ended = record.start_ms > flow_end_ms;
    let is_port_reuse = sides.get(&record.source).is_some_and(|side| {
        if (record.tcp_flags | side.tcp_flags) & (FIN | SYN | RST | PSH) != 0 {
            let is_side_restarted = record.start_ms > side.end_ms && side.is_past_handshake;
            record.tcp_flags & SYN != 0 && (is_side_restarted || has_ended && count_sides_with(FIN | RST) > 0)
        } else {
            has_ended
                && !record.server_name.is_empty()
                && !side.server_name.is_empty()
                && record.server_name != side.server_name
        }
    });
    record.start_ms > flow_end_ms + timeout_ms || is_port_reuse
}

/// `head_start_ms` is the flow's start, or the time of a late join.
fn label_head(
    flow: &[TapRecord],
    head_start_ms: u64,
    settings: &JoinSettings,
    classifier: &mut Classifier,
) -> (ClassIndex, &'static [FlowOutcome]) {
    let head_end_ms = head_start_ms + settings.join_window_ms;
    let (taps, head): (BTreeSet<TapId>, Vec<Record>) = flow
        .iter()
        .copied()
        .filter(|(_, record)| record.start_ms <= head_end_ms)
        .unzip();
    let first = head[0];
    let server = find_server(&head);
    let (server_half, client_half): (Vec<Record>, Vec<Record>) =
        head.iter().partition(|record| record.source == server);
    if is_bypassed(&server_half) || is_bypassed(&client_half) {
        return (OVERLOAD_CLASS, &[FlowOutcome::Bypassed]);
    }
    if server_half.is_empty() || client_half.is_empty() {
        return (ONE_SIDED_CLASS, &[FlowOutcome::OneSided]);
    }
    let get_volume = |record: &Record| match u128::from(record.byte_count) {
        _ if head_start_ms != first.start_ms => 0,
        bytes if record.end_ms <= head_end_ms => bytes,
        bytes => bytes * u128::from(head_end_ms - record.start_ms) / u128::from(record.end_ms - record.start_ms),
    };
    let class = classifier.classify(&Features {
        protocol: first.protocol,
        server,
        server_name: get_server_name(&client_half, &server_half),
        client_protocol: get_evidence(&client_half, |record| record.app_protocol),
        server_protocol: get_evidence(&server_half, |record| record.app_protocol),
        content_type: get_evidence(&server_half, |record| record.content_type),
        server_volume: server_half.iter().map(get_volume).sum(),
        total_volume: head.iter().map(get_volume).sum(),
    });
    (
        class,
        if taps.len() > 1 {
            &[FlowOutcome::Matched, FlowOutcome::Split]
        } else {
            &[FlowOutcome::Matched]
        },
    )
}

fn is_past_handshake(record: &Record) -> bool {
    let evidence = get_first_non_empty([record.app_protocol, record.server_name, record.content_type]);
    record.protocol != TCP || record.tcp_flags & (PSH | FIN | RST) != 0 || !evidence.is_empty()
}

fn is_bypassed(half: &[Record]) -> bool {
    let inspected = half
        .iter()
        .filter(|record| !record.is_bypassed && is_past_handshake(record));
    let first_inspected_ms = inspected.map(|record| record.start_ms).min().unwrap_or(u64::MAX);
    half.iter()
        .any(|record| record.is_bypassed && record.start_ms < first_inspected_ms)
}

/// Returns the earliest non-empty value of a field; the smallest, at equal starts.
fn get_evidence<'a>(half: &[Record<'a>], get_field: fn(&Record<'a>) -> &'a [u8]) -> &'a [u8] {
    let values = half.iter().map(|record| (record.start_ms, get_field(record)));
    values
        .filter(|(_, value)| !value.is_empty())
        .min()
        .unwrap_or_default()
        .1
}

fn get_first_non_empty<const N: usize>(values: [&[u8]; N]) -> &[u8] {
    values.into_iter().find(|value| !value.is_empty()).unwrap_or_default()
}
