//! A flow's head: the evidence from which its label is decided.

use crate::boundary::IS_PAST_HANDSHAKE;
use crate::key::FlowKey;
use crate::key_join::Summary;
use crate::label::{Label, Labeller};
use serde::{Deserialize, Serialize};
use splitpath_classify::Features;
use splitpath_record::{Role, TapId};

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
            for (earlier, evidence, value) in [
                (earlier.app_protocol, &mut half.app_protocol, attributes.app_protocol),
                (earlier.server_name, &mut half.server_name, record.server_name),
                (earlier.content_type, &mut half.content_type, attributes.content_type),
            ] {
                if evidence.is_empty() || earlier.is_empty() && !value.is_empty() && value < *evidence {
                    *evidence = value;
                }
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
        let features = Features {
            protocol: key.protocol(),
            server: key.get_endpoint(server_side),
            server_name: if client.server_name.is_empty() { server.server_name } else { client.server_name },
            client_protocol: client.app_protocol,
            server_protocol: server.app_protocol,
            content_type: server.content_type,
            server_volume: volumes[server_side],
            total_volume: volumes[0] + volumes[1],
        };
        labeller.classify_flow(&features, self.is_split)
    }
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
    let byte_count = u128::from(record.byte_count);
    if record.end_ms <= head_end_ms {
        return byte_count;
    }
    byte_count * u128::from(head_end_ms - record.start_ms) / u128::from(record.end_ms - record.start_ms)
}
