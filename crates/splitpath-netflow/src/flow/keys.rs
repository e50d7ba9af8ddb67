//! Reads the protocol, the addresses and the ports.

use super::columns::FlowColumns;
use crate::counters::{CounterKind, is_from_fortigate};
use crate::element::Target;
use crate::message::is_padding;
use crate::values::{RowChunk, Values};
use splitpath_record::protocol;

const PORT_TARGETS: [Target; 2] = [Target::SourcePort, Target::DestinationPort];

pub(super) fn read_keys(chunk: &RowChunk, columns: &mut FlowColumns) {
    let FlowColumns {
        records,
        counter_kinds,
        rejections,
        ..
    } = columns;
    let row_count = chunk.row_count();
    // The bitwise OR of all values shows whether any is too large.
    let mut protocol_bits = 0;
    let has_protocol = chunk.read_column(Target::Protocol, &mut records.protocols, |field, protocol| {
        protocol_bits |= field.to_integer();
        *protocol = field.to_integer() as u8;
    });
    if !has_protocol {
        rejections.reject_all(row_count, "the template has no protocol");
    } else if protocol_bits > u8::MAX.into() {
        for values in chunk
            .iter_rows()
            .filter(|values| values.get_or_zero(Target::Protocol) > u8::MAX.into())
        {
            rejections.reject_row(values.index, "the protocol exceeds 255");
        }
    }
    let mut port_bits = 0;
    for (side, target) in [Target::SourceAddress, Target::DestinationAddress]
        .into_iter()
        .enumerate()
    {
        chunk.read_column(target, &mut records.addresses[side], |field, address| {
            *address = field.to_address()
        });
        let has_ports = chunk.read_column(PORT_TARGETS[side], &mut records.ports[side], |field, port| {
            port_bits |= field.to_integer();
            *port = field.to_integer() as u16;
        });
        if !has_ports {
            records.ports[side].fill(0);
        }
    }
    let has_source = chunk.has_target(Target::SourceAddress);
    let has_addresses = has_source && chunk.has_target(Target::DestinationAddress);
    if !has_addresses || chunk.has_target(Target::TranslatedDestinationAddress) || port_bits > u16::MAX.into() {
        for values in chunk.iter_rows() {
            let index = values.index;
            let mut ports = PORT_TARGETS.map(|target| values.get_or_zero(target));
            if let Some(address) = values.get_address(Target::TranslatedDestinationAddress)
                && has_source
                && is_translated(values, counter_kinds[index])
            {
                records.addresses[1][index] = address;
                ports[1] = values
                    .get_integer(Target::TranslatedDestinationPort)
                    .filter(|&port| port > 0)
                    .unwrap_or(ports[1]);
                records.ports[1][index] = ports[1] as u16;
            } else if !has_addresses {
                rejections.reject_row(index, "the template lacks a source or destination address");
            }
            if ports[0] | ports[1] > u16::MAX.into() && protocol::has_ports(records.protocols[index]) {
                rejections.reject_row(index, "a port exceeds 65535");
            }
        }
    }
    for index in 0..row_count {
        if !protocol::has_ports(records.protocols[index]) {
            records.ports.iter_mut().for_each(|ports| ports[index] = 0);
        }
    }
}

/// A NAT router meters packets as they arrive, so a request has the inside address and its reply the outside one. The
/// original source and the translated destination are the true endpoints in both directions.
///
/// FortiGate's replies already have the request's addresses. It leaves the side that it does not translate at zero.
fn is_translated(values: Values, counter_kind: CounterKind) -> bool {
    matches!(counter_kind, CounterKind::Delta | CounterKind::Total)
        && !is_padding(values.get_bytes(Target::TranslatedDestinationAddress))
        && !is_padding(values.get_bytes(Target::TranslatedSourceAddress))
        && !is_from_fortigate(values)
}
