//! Chooses a flow record's byte and packet counters among the several kinds that it may have.

use crate::element::{Target, TargetSet};
use crate::profile::ExporterProfile;
use crate::values::Values;
use crate::warning::Warning;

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

/// The counters of one record.
pub(crate) struct FlowCounters {
    /// The bytes and packets of the forward and the reverse half.
    pub halves: [[u64; 2]; 2],
    pub is_estimate: [bool; 2],
    /// A half without bytes and packets does not exist.
    pub is_two_way: bool,
    pub kind: CounterKind,
}

/// Where the records of one template have their counters.
#[derive(Clone, Copy)]
pub(crate) struct CounterLayout {
    forward: [Target; 2],
    reverse: Option<[Target; 2]>,
    pub has_totals: bool,
    /// The template has elements 23/24 beside other counters, and does not say what they mean.
    has_post_counters: bool,
}

impl CounterLayout {
    /// Returns `None` if `targets` has no byte counter.
    #[inline(always)]
    pub fn from_targets(targets: TargetSet, has_running_totals: bool) -> Option<Self> {
        use Target::*;
        let find_first = |candidates: &[Target]| candidates.iter().copied().find(|&target| targets.contains(target));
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
                find_first(&[ReverseBytes]).or(find_first(&[InitiatorBytes]).and(find_first(&[ResponderBytes]))),
                find_first(&[ReversePackets, ResponderPackets]),
            ],
        };
        Some(Self {
            forward: [
                bytes,
                packets.unwrap_or(if bytes == TotalBytes { TotalPackets } else { Packets }),
            ],
            reverse: reverse_bytes.map(|reverse_bytes| [reverse_bytes, reverse_packets.unwrap_or(ResponderPackets)]),
            has_totals: has_running_totals || bytes == TotalBytes,
            has_post_counters: bytes == Bytes && reverse_bytes.is_none() && targets.contains(PostBytes),
        })
    }

    /// Returns whether the forward half is the one that opened the connection.
    #[inline(always)]
    pub fn is_forward_initiator(&self) -> bool {
        self.forward[0] == Target::InitiatorBytes
    }

    /// `is_collected` says that another collector has stored both post counters and replies as elements 23/24.
    #[inline(always)]
    pub fn read_counters(&self, values: Values, is_collected: bool, profile: &mut ExporterProfile) -> FlowCounters {
        let is_firewall_total = self.is_forward_initiator() && !self.has_totals;
        let mut counters = FlowCounters {
            halves: [
                read_pair(values, self.forward),
                self.reverse.map_or([0; 2], |targets| read_pair(values, targets)),
            ],
            is_estimate: [
                matches!(self.forward[0], Target::InitiatorBytes | Target::FrameBytes),
                matches!(self.reverse, Some([Target::ResponderBytes, _])),
            ],
            is_two_way: is_collected || self.reverse.is_some(),
            kind: match is_firewall_total
                .then(|| values.get_integer(Target::FirewallEvent))
                .flatten()
            {
                Some(DELETED_EVENT) => CounterKind::Teardown,
                Some(UPDATED_EVENT) => CounterKind::Update,
                _ if self.has_totals => CounterKind::Total,
                _ => CounterKind::Delta,
            },
        };
        if self.has_post_counters {
            interpret_post_counters(&mut counters, values, is_collected, profile);
        }
        counters
    }
}

#[inline(always)]
fn read_pair(values: Values, [bytes, packets]: [Target; 2]) -> [u64; 2] {
    [
        values.get_integer(bytes).unwrap_or(0),
        values.get_integer(packets).unwrap_or(0),
    ]
}

pub(crate) fn is_from_fortigate(values: Values) -> bool {
    values
        .get_bytes(Target::ApplicationId)
        .starts_with(FORTINET_APPLICATION_PREFIX)
}

/// The standard defines elements 23/24 as the same packets after the exporter's processing. nProbe puts the reply
/// there.
fn interpret_post_counters(
    counters: &mut FlowCounters,
    values: Values,
    is_collected: bool,
    profile: &mut ExporterProfile,
) {
    let post_counters = read_pair(values, [Target::PostBytes, Target::PostPackets]);
    if post_counters[0] == 0 || is_from_fortigate(values) {
        return;
    }
    let [byte_count, packet_count] = counters.halves[0];
    let is_equal = post_counters == [byte_count, packet_count] || post_counters == [byte_count, 0];
    let score = profile.reply_score;
    profile.reply_score = score.saturating_add(if is_equal { -1 } else { 8 });
    // A reply can equal its request, so equal values follow the exporter's other records.
    let resembles_reply = !is_equal || score > 0;
    if is_collected && resembles_reply {
        counters.halves[1] = post_counters;
    }
    // These bytes are no copy. Leaving them out would also leave no bytes to mark as an estimate.
    if !is_collected && byte_count == 0 {
        counters.halves[0] = post_counters;
    }
    if is_collected != resembles_reply || is_collected && score < MIN_TRUSTED_REPLY_SCORE {
        counters.is_estimate = [true; 2];
        profile.raise_warning(Warning::AmbiguousPostCounters);
    }
}
