//! A flow's head: the evidence from which its label is decided.

use crate::boundary::IS_PAST_HANDSHAKE;
use crate::head_volumes::prorate_bytes;
use crate::key::FlowKey;
use crate::label::{Label, Labeller};
use crate::summary::Summary;
use serde::{Deserialize, Serialize};
use splitpath_classify::{Features, MatchedFeatures, NameMatch};
use splitpath_record::{Endpoint, Role, TapId};

/// The result of a side's first record that was bypassed, or was inspected and past the handshake.
/// Among records with equal starts, the greatest value wins.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Inspection {
    #[default]
    Undecided,
    Bypassed,
    Inspected,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Half<'a> {
    is_present: bool,
    inspection: Inspection,
    app_protocol: &'a [u8],
    server_name: &'a [u8],
    content_type: &'a [u8],
    /// The match of `server_name`, if it is known from the slice being joined.
    #[serde(skip)]
    name_match: Option<NameMatch>,
}

/// What a flow's records have shown so far.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Head<'a> {
    #[serde(borrow)]
    halves: [Half<'a>; 2],
    /// Bit n is set if a `role` value points to side n as the server.
    declared_servers: u8,
    first_tap: Option<TapId>,
    is_split: bool,
}

impl<'a> Head<'a> {
    /// Adds the `simultaneous` records, which have equal starts that are later than those of all earlier calls.
    #[inline]
    pub fn add_records(&mut self, simultaneous: &[Summary<'a>]) {
        let earlier_halves = self.halves;
        for record in simultaneous {
            let attributes = &record.origin.attributes;
            let (earlier, half) = (&earlier_halves[record.side()], &mut self.halves[record.side()]);
            half.is_present = true;
            if earlier.inspection == Inspection::Undecided {
                half.inspection = half.inspection.max(match attributes.is_bypassed {
                    true => Inspection::Bypassed,
                    false if record.side_flags & IS_PAST_HANDSHAKE != 0 => Inspection::Inspected,
                    false => Inspection::Undecided,
                });
            }
            update_evidence(earlier.app_protocol, &mut half.app_protocol, attributes.app_protocol);
            update_evidence(earlier.content_type, &mut half.content_type, attributes.content_type);
            if record.has_server_name()
                && update_evidence(earlier.server_name, &mut half.server_name, record.get_server_name())
            {
                half.name_match = record.get_name_match();
            }
            self.declared_servers |= get_declared_server(attributes.role, record.side());
            self.is_split |= *self.first_tap.get_or_insert(record.origin.tap) != record.origin.tap;
        }
    }

    pub fn is_two_sided(&self) -> bool {
        self.halves.iter().all(|half| half.is_present)
    }

    /// Returns the label of a flow with this head and with `volumes` from each side.
    #[inline]
    pub fn decide_label(&self, key: FlowKey, volumes: [u128; 2], labeller: &mut Labeller) -> Label {
        if self.halves.iter().any(|half| half.inspection == Inspection::Bypassed) {
            return Label::BYPASSED;
        }
        if !self.is_two_sided() {
            return Label::ONE_SIDED;
        }
        let server_side = select_server_side(self.declared_servers);
        let (server, client) = (&self.halves[server_side], &self.halves[1 - server_side]);
        let named_half = if client.server_name.is_empty() { server } else { client };
        let features = Features {
            protocol: key.protocol(),
            server: key.get_endpoint(server_side),
            server_name: named_half.server_name,
            client_protocol: client.app_protocol,
            server_protocol: server.app_protocol,
            content_type: server.content_type,
            server_volume: volumes[server_side],
            total_volume: volumes[0] + volumes[1],
        };
        labeller.classify_flow(&features, named_half.name_match, self.is_split)
    }
}

/// Returns what `Head::decide_label` would for a head with exactly one record of the slice from each side.
#[inline(always)]
pub(crate) fn decide_pair_label(key: FlowKey, halves: [&Summary; 2], head_end_ms: u64, labeller: &Labeller) -> Label {
    let [first, second] = halves.map(|half| half.origin);
    if first.attributes.is_bypassed | second.attributes.is_bypassed {
        return Label::BYPASSED;
    }
    if labeller.is_shed() {
        return Label::SHED;
    }
    match select_pair_server_side(halves) {
        0 => classify_pair(key.get_endpoint(0), halves[0], halves[1], head_end_ms, labeller),
        _ => classify_reversed_pair(key, halves.map(|half| *half), head_end_ms, labeller),
    }
}

/// The server rarely has the higher port. With that case apart, the common one keeps both records in registers.
#[inline(never)]
fn classify_reversed_pair(
    key: FlowKey,
    [client, server]: [Summary; 2],
    head_end_ms: u64,
    labeller: &Labeller,
) -> Label {
    classify_pair(key.get_endpoint(1), &server, &client, head_end_ms, labeller)
}

#[inline(always)]
fn classify_pair(
    server_endpoint: Endpoint,
    server: &Summary,
    client: &Summary,
    head_end_ms: u64,
    labeller: &Labeller,
) -> Label {
    let name_match =
        std::hint::select_unpredictable(client.has_server_name(), client.get_name_match(), server.get_name_match());
    let server_volume = compute_volume(server, head_end_ms);
    let features = MatchedFeatures {
        server: server_endpoint,
        server_name: name_match.expect("the names of the slice are matched"),
        client_half: &client.origin.half_match,
        server_half: &server.origin.half_match,
        server_volume,
        total_volume: server_volume + compute_volume(client, head_end_ms),
    };
    labeller.classify_matched(&features, server.origin.tap != client.origin.tap)
}

#[inline(always)]
pub(crate) fn select_pair_server_side(halves: [&Summary; 2]) -> usize {
    let [first, second] = halves.map(|half| half.origin.attributes.role);
    select_server_side(get_declared_server(first, 0) | get_declared_server(second, 1))
}

/// Replaces `evidence` if it is empty, or if `value` is smaller and both come from simultaneous records, which is so if
/// the `earlier` evidence is empty. Returns whether it did.
#[inline(always)]
fn update_evidence<'a>(earlier: &[u8], evidence: &mut &'a [u8], value: &'a [u8]) -> bool {
    let is_replaced = evidence.is_empty() || earlier.is_empty() && !value.is_empty() && value < *evidence;
    if is_replaced {
        *evidence = value;
    }
    is_replaced
}

/// Returns a bit for the side that `role` points to as the server, in a record from `side`.
#[inline(always)]
fn get_declared_server(role: Role, side: usize) -> u8 {
    u8::from(role == Role::Server) << side | u8::from(role == Role::Client) << (1 - side)
}

/// The server is the one declared side. Without one, or in a conflict, it is the lower endpoint.
#[inline(always)]
fn select_server_side(declared_servers: u8) -> usize {
    usize::from(declared_servers == 0b10)
}

/// Returns the bytes of `record` up to `head_end_ms`, which is not before its start.
#[inline(always)]
pub(crate) fn compute_volume(record: &Summary, head_end_ms: u64) -> u128 {
    prorate_bytes(record.byte_count, record.start_ms, record.end_ms, head_end_ms)
}
