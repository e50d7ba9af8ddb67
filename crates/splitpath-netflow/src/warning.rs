//! The conditions of an exporter that need an operator, each with its remedy.

use serde::{Deserialize, Serialize};
use splitpath_record::AlarmKind;

/// Stored profiles hold the variant indexes, so new variants go last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Warning {
    LongRecords,
    UnknownDuration,
    UnknownSampling,
    AmbiguousPostCounters,
    UnconfirmedTemplate,
    LateSampling,
    ContradictedSampling,
    ImplausibleSampling,
    UnsupportedSampling,
    WrongClock,
    SharedTransport,
    UnknownBootTime,
    /// 0.4.0 lacks this variant.
    UnknownApplication,
}

impl Warning {
    pub fn get_alarm_kind(self) -> AlarmKind {
        match self {
            Self::LongRecords | Self::UnknownDuration => AlarmKind::LongRecords,
            _ => AlarmKind::AmbiguousInput,
        }
    }

    pub fn get_description(self) -> &'static str {
        match self {
            Self::LongRecords => {
                "over a tenth of the bytes are in records longer than 5 minutes, which flattens the 5-minute rates; \
                 set the exporter's active timeout to 60 s"
            }
            Self::UnknownDuration => {
                "interim records without a known predecessor may repeat their flow's first start, so their times are \
                 estimates; set the exporter's active timeout to 60 s, and export it as element 36"
            }
            Self::UnknownSampling => {
                "records may be sampled at a rate that the exporter has not sent, so their bytes are estimates; \
                 export the sampler options, or give --sampling-interval"
            }
            Self::AmbiguousPostCounters => {
                "elements 23/24 (nfdump's out_bytes) are either the reply, as for nProbe, or a copy of elements 1/2, as \
                 for FortiGate, so these records are estimates; give --field reverse_bytes=23 --field \
                 reverse_packets=24 for a reply, or --field ignore=23 for a copy. Withdraw their partial intervals \
                 before you send them again"
            }
            Self::LateSampling => {
                "a sampling rate was announced after records had been counted as unsampled, so their intervals are \
                 partial; give --sampling-interval, or export the sampler options every minute"
            }
            Self::ContradictedSampling => {
                "the announced sampling rate differs from --sampling-interval, which is applied, so the bytes are \
                 estimates; correct or remove the option"
            }
            Self::ImplausibleSampling => {
                "the announced sampling interval exceeds 65,536, and is read in little-endian order where that explains \
                 it, so the bytes are estimates; give the true one as --sampling-interval"
            }
            Self::UnsupportedSampling => {
                "the exporter announces flow sampling, hash-based selection or a filter, so the bytes are unscaled \
                 estimates; use packet sampling, or give --sampling-interval"
            }
            Self::WrongClock => {
                "its export times differ from the tap's clock by over a minute, so its bytes may be in the wrong \
                 intervals; synchronise both clocks, and set the exporter's to UTC"
            }
            Self::SharedTransport => {
                "several exporters send from one address and port, as behind a relay, and only their sequence numbers \
                 and uptimes tell them apart, which --interface cannot use; make the relay keep their source addresses"
            }
            Self::UnknownBootTime => {
                "records state their times as uptime, and the exporter has sent no boot time, so they end at their \
                 export, as estimates; export element 160, or absolute times"
            }
            Self::UnknownApplication => {
                "records have application ids whose names the exporter has not sent, so rules with a protocol cannot \
                 label them; export the application table every minute"
            }
            Self::UnconfirmedTemplate => {
                "the exporter seems to have restarted and has not sent its templates again, so its bytes are \
                 estimates; shorten its template refresh interval"
            }
        }
    }
}
