//! The datagrams with which simulated routers export the records of a live tap.

use crate::input::{OwnedRecord, RecordGroup};
use crate::random::choose_value;
use fastrand::Rng;
use splitpath_netflow::Exporter;
use splitpath_netflow::testing::TestExporter;

/// After the last record, the routers repeat their templates for longer than any run takes.
const IDLE_BURST_COUNT: usize = 120;
const IDLE_INTERVAL_MS: u64 = 2000;

pub(crate) struct Datagram {
    pub exporter: Exporter,
    pub content: Vec<u8>,
}

/// Datagrams that are sent at one time. Each receiver gets them in an order of its own.
pub(crate) struct Burst {
    pub sent_at_ms: u64,
    pub datagrams: Vec<Datagram>,
    /// The event time before which the later bursts have no on-time record.
    pub watermark_ms: u64,
}

/// Spreads `groups` over `duration_ms`. Each burst has the templates, and the first and the idle ones nothing else.
pub(crate) fn encode_bursts(random: &mut Rng, groups: &[RecordGroup], duration_ms: u64) -> Vec<Burst> {
    let create_router = |index| {
        let mut encoder = TestExporter::new(choose_value(random, &[9, 10, 10]), 0);
        encoder.sequence = choose_value(random, &[0, 1000, u32::MAX - 30]);
        (Exporter::Udp(([192, 0, 2, index], 4739).into()), encoder)
    };
    let mut routers: Vec<_> = (1..=3).map(create_router).collect();
    routers.truncate(random.usize(1..=3));
    let chunks = groups.chunks(choose_value(random, &[1, 1, 3]));
    let (last_index, mut watermark_ms, mut bursts) = (chunks.len() as u64, 0, Vec::new());
    let mut export_ms = groups
        .iter()
        .flat_map(|group| &group.records)
        .next()
        .map_or(0, |first| first.as_record().end_ms);
    for (groups, index) in [&[][..]]
        .into_iter()
        .chain(chunks)
        .chain([&[][..]; IDLE_BURST_COUNT])
        .zip(0u64..)
    {
        let end_times_ms = groups
            .iter()
            .flat_map(|group| &group.records)
            .map(|record| record.as_record().end_ms);
        export_ms = end_times_ms.fold(
            export_ms + if groups.is_empty() { IDLE_INTERVAL_MS } else { 0 },
            u64::max,
        );
        let mut datagrams = Vec::new();
        for (exporter, encoder) in &mut routers {
            encoder.export_seconds = export_ms.div_ceil(1000) as u32;
            datagrams.push(Datagram {
                exporter: *exporter,
                content: encoder.encode_record_templates(),
            });
        }
        for group in groups {
            let (exporter, encoder) = random.choice(&mut routers).expect("there is at least one router");
            let records: Vec<_> = group.records.iter().map(OwnedRecord::as_record).collect();
            datagrams.push(Datagram {
                exporter: *exporter,
                content: encoder.encode_records(&records),
            });
            watermark_ms = group.watermark_ms;
        }
        let sent_at_ms =
            duration_ms * last_index.min(index) / last_index + index.saturating_sub(last_index) * IDLE_INTERVAL_MS;
        bursts.push(Burst {
            sent_at_ms,
            datagrams,
            watermark_ms,
        });
    }
    bursts
}
