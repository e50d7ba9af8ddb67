//! The profiles with which an operator tells the truth about a link's exporters.

use super::stream::{
    CounterStyle, EXPORT_MS, EXPORT_PERIOD_MS, MeterStyle, NumberingStyle, StreamSettings, TRAFFIC_MS,
};
use splitpath_record::{CounterKind, ExporterProfile, LinkExporters, Meter, Numbering};
use std::collections::BTreeSet;

/// Returns one profile for each of `streams`. Some messages precede them, unless their numbers need a profile.
pub(super) fn declare_exporters(streams: &[StreamSettings]) -> LinkExporters {
    let changes_ms = (streams.iter()).filter_map(|stream| Some(stream.rate_change.as_ref()?.time_ms));
    let has_standard_numbers = (streams.iter()).all(|stream| stream.numbering == NumberingStyle::EarlierRecords);
    let first_ms = if has_standard_numbers {
        TRAFFIC_MS.start
    } else {
        EXPORT_MS.start
    };
    let mut exporters = LinkExporters::default();
    for start_ms in BTreeSet::from_iter(changes_ms.chain([first_ms])) {
        let profiles = (streams.iter().enumerate())
            .map(|(index, stream)| (format!("stream-{index}"), describe_stream(stream, start_ms)));
        exporters.profiles.set_value(start_ms..u64::MAX, profiles.collect());
    }
    exporters
}

fn describe_stream(stream: &StreamSettings, time_ms: u64) -> ExporterProfile {
    let meter = match stream.meters {
        MeterStyle::IngressAndEgress if stream.meter_pause_ms.is_empty() && stream.has_end_reasons => Meter::Either,
        _ => Meter::Ingress,
    };
    ExporterProfile {
        addresses: [stream.address].into(),
        domains: [stream.domain].into(),
        numbering: Some(match stream.numbering {
            NumberingStyle::EarlierRecords => Numbering::Standard,
            NumberingStyle::OwnRecords => Numbering::OwnRecords,
            NumberingStyle::Messages => Numbering::Messages,
        }),
        active_timeout_ms: Some(stream.active_timeout_ms),
        export_delay_ms: Some(EXPORT_PERIOD_MS),
        sampling_interval: Some(stream.get_sampling_interval(time_ms)),
        counters: Some(match stream.counters {
            CounterStyle::TotalsInDeltaElements => CounterKind::Totals,
            _ => CounterKind::Deltas,
        }),
        meters: [[Some(meter); 2]; 2],
        ..ExporterProfile::default()
    }
}
