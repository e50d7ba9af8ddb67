//! Information elements, and what each one means for a record.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// The field length in an IPFIX template that means "stated in each record".
pub(crate) const VARIABLE_LENGTH: u16 = u16::MAX;

const CISCO: u32 = 9;
const IXIA: u32 = 3054;
const NETSCALER: u32 = 5951;
const YAF: u32 = 6871;
const PROCERA: u32 = 15397;
/// RFC 5103: the same element for the opposite direction.
const REVERSE: u32 = 29305;
const NPROBE: u32 = 35632;

/// `enterprise` is 0 for standard elements and for all of NetFlow v9.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Element {
    pub enterprise: u32,
    pub id: u16,
}

/// The meaning of a field. The variants that are not skipped can be assigned with `--field`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[value(rename_all = "snake_case")]
#[rustfmt::skip]
pub(crate) enum Target {
    ServerName,
    ContentType,
    AppProtocol,
    #[value(name = "src_ip")] SourceAddress,
    #[value(name = "dst_ip")] DestinationAddress,
    /// An HTTP host after a 6-byte tag. The last target whose value is bytes; the others are integers.
    #[value(skip)] TaggedServerName,
    #[value(name = "src_port")] SourcePort,
    #[value(name = "dst_port")] DestinationPort,
    Protocol,
    Bytes,
    Packets,
    ReverseBytes,
    ReversePackets,
    /// 0 is `in` and 1 is `out`.
    Direction,
    /// 1 is true; 0 and 2 are false.
    Inspected,
    #[value(skip)] TcpFlags,
    #[value(skip)] ReverseTcpFlags,
    /// Counters after the exporter's own processing, used if there are no others.
    #[value(skip)] PostBytes,
    #[value(skip)] PostPackets,
    /// Counters since the flow began, used if there are no deltas.
    #[value(skip)] TotalBytes,
    #[value(skip)] TotalPackets,
    #[value(skip)] ReverseTotalBytes,
    #[value(skip)] ReverseTotalPackets,
    #[value(skip)] StartSeconds,
    #[value(skip)] EndSeconds,
    #[value(skip)] StartMilliseconds,
    #[value(skip)] EndMilliseconds,
    #[value(skip)] StartNtp,
    #[value(skip)] EndNtp,
    #[value(skip)] StartUptime,
    #[value(skip)] EndUptime,
    /// Microseconds before the export time.
    #[value(skip)] StartDelta,
    #[value(skip)] EndDelta,
    #[value(skip)] DurationMilliseconds,
    #[value(skip)] BootTime,
    #[value(skip)] EndReason,
    #[value(skip)] BiflowDirection,
    #[value(skip)] IngressInterface,
    #[value(skip)] SamplerId,
    #[value(skip)] SamplingInterval,
    #[value(skip)] SampledPackets,
    #[value(skip)] SkippedPackets,
    #[value(skip)] SamplingPopulation,
    #[value(skip)] ApplicationId,
    /// The well-known port of the detected protocol.
    #[value(skip)] ApplicationPort,
    Ignore,
    #[value(skip)] EgressInterface,
    #[value(skip)] IngressVlan,
    #[value(skip)] EgressVlan,
    #[value(skip)] MeteringPoint,
}

impl Target {
    pub const COUNT: usize = Self::MeteringPoint as usize + 1;
    pub const BYTE_STRING_COUNT: usize = Self::TaggedServerName as usize + 1;

    /// Returns whether a field of `length` bytes can hold this value. Any other field is skipped.
    pub fn accepts_length(self, length: u16) -> bool {
        match self {
            Self::ServerName | Self::ContentType | Self::AppProtocol | Self::TaggedServerName | Self::ApplicationId => {
                true
            }
            Self::SourceAddress | Self::DestinationAddress => matches!(length, 4 | 16),
            Self::StartNtp | Self::EndNtp => length == 8,
            _ => matches!(length, 1..=8),
        }
    }
}

impl Element {
    /// Element 61 (flowDirection) has no default target, because few exporters set it to the link's direction.
    pub fn get_default_target(self) -> Target {
        use Target::*;
        match (self.enterprise, self.id) {
            (0, 8 | 27) => SourceAddress,
            (0, 12 | 28) => DestinationAddress,
            (0, 7 | 180 | 182) => SourcePort,
            (0, 11 | 181 | 183) => DestinationPort,
            (0, 4) => Protocol,
            (0, 1 | 231) | (PROCERA, 3) => Bytes,
            (0, 2 | 298) => Packets,
            (REVERSE, 1) | (0, 232) | (PROCERA, 4) => ReverseBytes,
            (REVERSE, 2) | (0, 299) => ReversePackets,
            (0, 23) => PostBytes,
            (0, 24) => PostPackets,
            (0, 85) => TotalBytes,
            (0, 86) => TotalPackets,
            (REVERSE, 85) => ReverseTotalBytes,
            (REVERSE, 86) => ReverseTotalPackets,
            (0, 6) | (YAF, 14 | 15) => TcpFlags,
            (REVERSE, 6) | (YAF, 16398 | 16399) => ReverseTcpFlags,
            (0, 150) => StartSeconds,
            (0, 151) => EndSeconds,
            (0, 152) => StartMilliseconds,
            (0, 153) => EndMilliseconds,
            (0, 154 | 156) => StartNtp,
            (0, 155 | 157) => EndNtp,
            (0, 22) => StartUptime,
            (0, 21) => EndUptime,
            (0, 158) => StartDelta,
            (0, 159) => EndDelta,
            (0, 161) => DurationMilliseconds,
            (0, 160) => BootTime,
            (0, 136) => EndReason,
            (0, 239) => BiflowDirection,
            (0, 10) => IngressInterface,
            (0, 14) => EgressInterface,
            (0, 58 | 243) => IngressVlan,
            (0, 59 | 254) => EgressVlan,
            (0, 61) => MeteringPoint,
            (0, 48 | 302) => SamplerId,
            (0, 34 | 50) => SamplingInterval,
            (0, 305 | 309) => SampledPackets,
            (0, 306) => SkippedPackets,
            (0, 310) => SamplingPopulation,
            (0, 95) => ApplicationId,
            (0, 96) | (PROCERA, 1) => AppProtocol,
            (YAF, 33) => ApplicationPort,
            (NPROBE, 187 | 188) | (0, 57659 | 57660) | (YAF, 294) | (PROCERA, 18) => ServerName,
            (IXIA, 183 | 201) | (NETSCALER, 142 | 267) => ServerName,
            (CISCO, 12235) | (0, 45003) => TaggedServerName,
            (NPROBE, 184) | (0, 57656) | (PROCERA, 21) | (NETSCALER, 183) => ContentType,
            _ => Ignore,
        }
    }
}
