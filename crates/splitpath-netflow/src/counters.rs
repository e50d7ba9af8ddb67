//! Chooses a flow record's byte and packet counters among the several kinds that it may have.

use crate::element::Target;
use crate::profile::ExporterProfile;
use crate::template::Template;
use crate::values::{CHUNK_ROW_COUNT, ColumnValue, RowChunk, Values};
use crate::warning::Warning;
use splitpath_record::RecordColumns;

/// Values of element 233 (firewallEvent).
const DELETED_EVENT: u64 = 2;
const UPDATED_EVENT: u64 = 5;
/// An application id with engine 20 continues with an enterprise number (RFC 6759), here Fortinet's.
const FORTINET_APPLICATION_PREFIX: &[u8] = b"\x14\x00\x00\x30\x44";
/// With a `reply_score` below this, an exporter has sent so many copies that a differing value is doubtful.
const MIN_TRUSTED_REPLY_SCORE: i8 = -16;

/// What a record's counters cover.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum CounterKind {
    /// The packets since the flow's previous record.
    #[default]
    Delta,
    /// The packets since the flow began.
    Total,
    /// A firewall's delta, which its `Teardown` includes again.
    Update,
    /// A firewall's total of a whole connection.
    Teardown,
}

/// Where the records of one template have their counters.
#[derive(Clone, Copy)]
pub(crate) struct CounterLayout {
    forward: [Target; 2],
    reverse: Option<[Target; 2]>,
    pub has_totals: bool,
    /// The template has elements 23/24 beside other counters, and does not say what they mean.
    pub has_post_counters: bool,
}

impl CounterLayout {
    /// Returns `None` if `template` has no byte counter.
    #[inline(always)]
    pub fn from_template(template: &Template, has_running_totals: bool) -> Option<Self> {
        use Target::*;
        let find_first = |candidates: &[Target]| candidates.iter().copied().find(|&target| template.has_target(target));
        // Exporters that send several kinds count the same packets in each. IP bytes come first, and deltas among them.
        let bytes = find_first(&[Bytes, PostBytes, TotalBytes, FrameBytes, InitiatorBytes])?;
        let [packets, reverse_bytes, reverse_packets] = match bytes {
            TotalBytes => [TotalPackets, ReverseTotalBytes, ReverseTotalPackets].map(|target| find_first(&[target])),
            _ => [
                find_first(if bytes == InitiatorBytes {
                    &[InitiatorPackets, Packets]
                } else {
                    &[Packets, PostPackets, InitiatorPackets]
                }),
                // Huawei sends element 232 alone, in one-way records.
                find_first(&[ReverseBytes, ReversePostBytes, ReverseFrameBytes])
                    .or(find_first(&[InitiatorBytes]).and(find_first(&[ResponderBytes]))),
                find_first(&[ReversePackets, ReversePostPackets, ResponderPackets]),
            ],
        };
        Some(Self {
            forward: [
                bytes,
                packets.unwrap_or(if bytes == TotalBytes { TotalPackets } else { Packets }),
            ],
            reverse: reverse_bytes.map(|reverse_bytes| [reverse_bytes, reverse_packets.unwrap_or(ResponderPackets)]),
            has_totals: has_running_totals || bytes == TotalBytes,
            has_post_counters: bytes == Bytes && reverse_bytes.is_none() && template.has_target(PostBytes),
        })
    }

    /// Returns whether the forward half is the one that opened the connection.
    #[inline(always)]
    pub fn is_forward_initiator(&self) -> bool {
        self.forward[0] == Target::InitiatorBytes
    }

    pub fn has_reverse_counters(&self) -> bool {
        self.reverse.is_some()
    }

    /// Stores the kind of each row's counters, and returns whether any can be other than a delta.
    #[inline(always)]
    pub fn read_kinds(&self, chunk: &RowChunk, kinds: &mut [CounterKind; CHUNK_ROW_COUNT]) -> bool {
        kinds.fill(if self.has_totals {
            CounterKind::Total
        } else {
            CounterKind::Delta
        });
        self.has_totals
            || self.is_forward_initiator()
                && chunk.read_column(Target::FirewallEvent, kinds, |field, kind| match field.to_integer() {
                    DELETED_EVENT => *kind = CounterKind::Teardown,
                    UPDATED_EVENT => *kind = CounterKind::Update,
                    _ => {}
                })
    }

    /// Sets the counters and estimate marks of both halves, and returns an upper bound of the counters.
    ///
    /// `is_collected` says that another collector has stored both post counters and replies as elements 23/24.
    #[inline(always)]
    pub fn read_counters(
        &self,
        chunk: &RowChunk,
        is_collected: bool,
        profile: &mut ExporterProfile,
        records: &mut RecordColumns,
    ) -> u64 {
        let mut bound = 0;
        for (side, counts) in [&mut records.byte_counts, &mut records.packet_counts]
            .into_iter()
            .enumerate()
        {
            let (forward_counts, reverse_counts) = counts.split_at_mut(CHUNK_ROW_COUNT);
            bound |= read_counts(chunk, self.forward[side], forward_counts);
            match self.reverse {
                Some(targets) => bound |= read_counts(chunk, targets[side], reverse_counts),
                None if is_collected => reverse_counts[..chunk.row_count()].fill(0),
                None => {}
            }
        }
        records.is_estimate[..CHUNK_ROW_COUNT]
            .fill(matches!(self.forward[0], Target::InitiatorBytes | Target::FrameBytes));
        records.is_estimate[CHUNK_ROW_COUNT..].fill(matches!(
            self.reverse,
            Some([Target::ResponderBytes | Target::ReverseFrameBytes, _])
        ));
        if self.has_post_counters {
            bound |= read_post_counters(chunk, is_collected, profile, records);
        }
        bound
    }
}

/// Returns whether a row has other bytes in element 23 than in element 1. They are its reply, or the same packets.
pub(crate) fn has_unequal_post_bytes(values: Values) -> bool {
    let [bytes, post_bytes] = [Target::Bytes, Target::PostBytes].map(|target| values.get_or_zero(target));
    bytes > 0 && post_bytes > 0 && bytes != post_bytes && !is_from_fortigate(values)
}

/// Returns the bitwise OR of the counts.
#[inline(always)]
fn read_counts(chunk: &RowChunk, target: Target, counts: &mut [u64]) -> u64 {
    chunk.read_or_zero(target, counts, u64::from_field);
    chunk.merge_bits(|index| counts[..CHUNK_ROW_COUNT][index])
}

/// Returns the bitwise OR of the counts that may apply.
#[inline(never)]
fn read_post_counters(
    chunk: &RowChunk,
    is_collected: bool,
    profile: &mut ExporterProfile,
    records: &mut RecordColumns,
) -> u64 {
    let mut bits = 0;
    for values in chunk.iter_rows() {
        let post_counters = [Target::PostBytes, Target::PostPackets].map(|target| values.get_or_zero(target));
        if post_counters[0] > 0 && !is_from_fortigate(values) {
            bits |= post_counters[0] | post_counters[1];
            // An egress template can have its counters only there.
            let is_egress_only =
                records.byte_counts[values.index] == 0 && values.get_or_zero(Target::MeteringPoint) == 1;
            interpret_post_counters(
                records,
                values.index,
                post_counters,
                is_collected && !is_egress_only,
                profile,
            );
        }
    }
    bits
}

pub(crate) fn is_from_fortigate(values: Values) -> bool {
    values
        .get_bytes(Target::ApplicationId)
        .starts_with(FORTINET_APPLICATION_PREFIX)
}

/// The standard defines elements 23/24 as the same packets after the exporter's processing. nProbe puts the reply
/// there.
fn interpret_post_counters(
    records: &mut RecordColumns,
    index: usize,
    post_counters: [u64; 2],
    is_collected: bool,
    profile: &mut ExporterProfile,
) {
    let byte_count = records.byte_counts[index];
    let packet_count = records.packet_counts[index];
    let is_equal = post_counters == [byte_count, packet_count] || post_counters == [byte_count, 0];
    let score = profile.reply_score;
    profile.reply_score = score.saturating_add(if is_equal { -1 } else { 8 });
    // A reply can equal its request, so equal values follow the exporter's other records.
    let resembles_reply = !is_equal || score > 0;
    let mut set_counters = |index: usize| [records.byte_counts[index], records.packet_counts[index]] = post_counters;
    if is_collected && resembles_reply {
        set_counters(CHUNK_ROW_COUNT + index);
    }
    // These bytes are no copy. Leaving them out would also leave no bytes to mark as an estimate.
    if !is_collected && byte_count == 0 {
        set_counters(index);
    }
    if is_collected != resembles_reply || is_collected && score < MIN_TRUSTED_REPLY_SCORE {
        records.is_estimate[index] = true;
        records.is_estimate[CHUNK_ROW_COUNT + index] = true;
        profile.raise_warning(Warning::AmbiguousPostCounters);
    }
}
