//! Reads the TCP flags, and tells the client from the server.

use crate::counters::CounterLayout;
use crate::element::Target;
use crate::values::{CHUNK_ROW_COUNT, ColumnValue, RowChunk};
use splitpath_record::tcp_flags::SYN;
use splitpath_record::{RecordColumns, Role, protocol};
use std::hint::select_unpredictable;

const ACK: u8 = 16;
/// Values of element 239 (biflowDirection).
const INITIATOR: u8 = 1;
const REVERSE_INITIATOR: u8 = 2;

/// Returns the flags of all fields of `target` together.
#[inline(always)]
fn read_flags(chunk: &RowChunk, target: Target) -> [u8; CHUNK_ROW_COUNT] {
    let mut flags = [0; _];
    if chunk.template.locations[target as usize].is_repeated {
        merge_flags(chunk, target, &mut flags);
    } else {
        chunk.read_values(target, &mut flags, u8::from_field);
    }
    flags
}

#[inline(never)]
fn merge_flags(chunk: &RowChunk, target: Target, flags: &mut [u8]) {
    for values in chunk.iter_rows() {
        flags[values.index] = values
            .iter_fields(target)
            .fold(0, |flags, field| flags | u8::from_field(field));
    }
}

/// Sets both halves. With `has_merged_flags`, another collector has stored the flags of both halves in one field.
#[inline(always)]
pub(super) fn read_flags_and_roles(
    chunk: &RowChunk,
    layout: &CounterLayout,
    has_merged_flags: bool,
    records: &mut RecordColumns,
) {
    let mut forward_flags = read_flags(chunk, Target::TcpFlags);
    let mut reverse_flags = read_flags(chunk, Target::ReverseTcpFlags);
    let mut initial_flags = [0; CHUNK_ROW_COUNT];
    chunk.read_values(Target::InitialTcpFlags, &mut initial_flags, u8::from_field);
    let initiators = chunk.read_codes(Target::BiflowDirection, 0);
    if has_merged_flags {
        reverse_flags = forward_flags;
        for (index, flags) in forward_flags[..chunk.row_count()].iter_mut().enumerate() {
            *flags *= u8::from(records.byte_counts[index] | records.packet_counts[index] != 0);
        }
    }
    // Only a client's first packet has SYN without ACK.
    let is_opening = |flags: u8| flags & (SYN | ACK) == SYN;
    let is_forward_initiator = layout.is_forward_initiator();
    // A loop over the whole capacity compiles to a few vector instructions.
    for index in 0..CHUNK_ROW_COUNT {
        let mask = u8::from(records.protocols[index] == protocol::TCP).wrapping_neg();
        let initial = initial_flags[index] & mask;
        let forward = forward_flags[index] & mask | initial;
        let reverse = reverse_flags[index] & mask;
        let is_client = (initiators[index] == INITIATOR)
            | (initiators[index] != REVERSE_INITIATOR)
                & (is_forward_initiator | is_opening(initial) | is_opening(forward));
        let may_be_server = (initiators[index] == REVERSE_INITIATOR) | is_opening(reverse);
        let select_role = |client_role, server_role| {
            select_unpredictable(
                is_client,
                client_role,
                select_unpredictable(may_be_server, server_role, Role::Unknown),
            )
        };
        records.tcp_flags[index] = forward;
        records.tcp_flags[CHUNK_ROW_COUNT + index] = reverse;
        records.roles[index] = select_role(Role::Client, Role::Server);
        records.roles[CHUNK_ROW_COUNT + index] = select_role(Role::Server, Role::Client);
    }
}
