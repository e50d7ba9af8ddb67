//! Reads the protocol, the addresses and the ports.

use super::columns::FlowColumns;
use crate::counters::{CounterKind, is_from_fortigate};
use crate::element::Target;
use crate::message::is_padding;
use crate::values::{CHUNK_ROW_COUNT, ColumnValue, FieldValue, RowChunk, Values};
use splitpath_record::protocol;

const ADDRESS_TARGETS: [Target; 2] = [Target::SourceAddress, Target::DestinationAddress];
const PORT_TARGETS: [Target; 2] = [Target::SourcePort, Target::DestinationPort];

#[inline(always)]
pub(super) fn read_keys(chunk: &RowChunk, columns: &mut FlowColumns) {
    let records = &mut columns.records;
    let mut is_too_large = false;
    let mut is_complete = chunk.read_values(Target::Protocol, &mut records.protocols, |field: FieldValue| {
        is_too_large |= field.to_integer() > u8::MAX.into();
        u8::from_field(field)
    });
    for side in 0..2 {
        is_complete &= chunk.read_addresses(ADDRESS_TARGETS[side], &mut records.addresses[side]);
        chunk.read_or_zero(PORT_TARGETS[side], &mut records.ports[side], |field| {
            is_too_large |= field.to_integer() > u16::MAX.into();
            u16::from_field(field)
        });
    }
    if !is_complete || is_too_large || chunk.has_target(Target::TranslatedDestinationAddress) {
        translate_and_check_keys(chunk, columns);
    }
    let records = &mut columns.records;
    // A loop over the whole capacity compiles to a few vector instructions.
    for index in 0..CHUNK_ROW_COUNT {
        let match_count = protocol::WITH_PORTS.map(|protocol| u8::from(records.protocols[index] == protocol));
        let mask = u16::from(match_count[0] + match_count[1] + match_count[2]).wrapping_neg();
        records.ports[0][index] &= mask;
        records.ports[1][index] &= mask;
    }
}

#[inline(never)]
fn translate_and_check_keys(chunk: &RowChunk, columns: &mut FlowColumns) {
    let FlowColumns {
        records,
        counter_kinds,
        rejections,
        ..
    } = columns;
    let [has_source, has_destination] = ADDRESS_TARGETS.map(|target| chunk.has_target(target));
    for values in chunk.iter_rows() {
        let index = values.index;
        match values.get_integer(Target::Protocol) {
            None => rejections.reject_row(index, "the template has no protocol"),
            Some(256..) => rejections.reject_row(index, "the protocol exceeds 255"),
            Some(_) => {}
        }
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
        } else if !(has_source && has_destination) {
            rejections.reject_row(index, "the template lacks a source or destination address");
        }
        if ports[0] | ports[1] > u16::MAX.into() && protocol::has_ports(records.protocols[index]) {
            rejections.reject_row(index, "a port exceeds 65535");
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
