//! A busy export gives the same result whether its messages are decoded singly or in runs.

use crate::fixture::{LiveFixture, START_MS, create_record};
use crate::simulated_host::ManualClockHost;
use crate::tap_host::{TapHost, save_synced_input};
use fastrand::Rng;
use splitpath_netflow::testing::{TestExporter, encode_set};
use splitpath_record::time::{DAY_MS, INTERVAL_MS};
use splitpath_record::{ExportStream, Record, SequenceSet};
use splitpath_runtime::{Limits, set_thread_limits};
use std::collections::BTreeMap;
use std::net::Ipv6Addr;
use std::time::Duration;
use tokio::time::advance;

const SEED_COUNT: u64 = 24;
const FLOW_COUNT: usize = 300;
const SAMPLER_TEMPLATE_ID: u16 = 400;

/// One observation domain, with the running total of each flow.
struct TestDomain {
    exporter: TestExporter,
    totals: [u64; FLOW_COUNT],
}

impl TestDomain {
    fn encode_flows(&mut self, random: &mut Rng) -> Vec<u8> {
        let export_ms = u64::from(self.exporter.export_seconds) * 1000;
        let records = Vec::from_iter((0..random.usize(1..20)).map(|_| {
            let (flow_index, delta) = (random.usize(..FLOW_COUNT), random.u64(100..100_000));
            self.totals[flow_index] += delta;
            let mut record = Record {
                start_ms: export_ms - random.u64(..900),
                end_ms: export_ms,
                byte_count: delta,
                server_name: [&b""[..], b"example.org"][flow_index % 2],
                ..create_record(flow_index as u64)
            };
            if self.exporter.has_totals {
                (record.start_ms, record.byte_count) = (START_MS - 5000, self.totals[flow_index]);
            }
            if flow_index % 3 == 0 {
                let address = std::net::IpAddr::from(Ipv6Addr::LOCALHOST).into();
                (record.source.address, record.destination.address) = (address, address);
            }
            record
        }));
        self.exporter.encode_records(&records)
    }

    /// Returns a message with one record of a sampler that is never announced, so that the record waits.
    fn encode_sampled_flow(&mut self, byte_count: u64) -> Vec<u8> {
        let time = (u64::from(self.exporter.export_seconds) * 1000).to_be_bytes();
        let content = [
            &[10, 0, 0, 1, 10, 0, 0, 2, 17, 7][..],
            &time,
            &time,
            &byte_count.to_be_bytes(),
        ]
        .concat();
        self.exporter
            .encode_message(&encode_set(SAMPLER_TEMPLATE_ID, &content), 1)
    }

    fn encode_sampler_template(&mut self) -> Vec<u8> {
        let fields = [(8, 4), (12, 4), (4, 1), (48, 1), (152, 8), (153, 8), (1, 8)].map(|(id, length)| (0, id, length));
        let template = self.exporter.encode_template(SAMPLER_TEMPLATE_ID, 0, &fields);
        self.exporter.encode_message(&template, 0)
    }
}

/// Returns the datagrams of three domains across the end of an interval. Odd seeds have faults.
fn generate_export(seed: u64) -> Vec<Vec<u8>> {
    let mut random = Rng::with_seed(seed);
    let mut domains = [0, 1, 2].map(|domain| TestDomain {
        exporter: TestExporter {
            domain,
            has_totals: domain == 2,
            ..TestExporter::new([10, 10, 9][seed as usize % 3], START_MS - 2000)
        },
        totals: [0; _],
    });
    let mut messages = Vec::new();
    for domain in &mut domains {
        messages.extend([
            domain.exporter.encode_record_templates(),
            domain.encode_sampler_template(),
        ]);
    }
    for index in 0..1500 {
        let domain = &mut domains[random.usize(..3)];
        domain.exporter.export_seconds = (START_MS / 1000) as u32 - 2 + index / 300;
        domain.exporter.uptime_ms = index / 300 * 1000;
        let is_sampled = domain.exporter.domain == 1;
        match random.u32(..300) + (seed as u32 + 1) % 2 * 5 {
            0 => drop(domain.encode_flows(&mut random)),
            1 => messages.push(messages[messages.len() - random.usize(1..6)].clone()),
            2 => messages.extend([(); 2].map(|()| domain.encode_flows(&mut random)).into_iter().rev()),
            3 if is_sampled => messages.push(domain.encode_sampled_flow(random.u64(100..100_000))),
            4 if is_sampled => messages.push(domain.exporter.encode_sampling_interval(random.u32(1..10))),
            5 => messages.push(domain.exporter.encode_record_templates()),
            _ => messages.push(domain.encode_flows(&mut random)),
        }
    }
    messages
}

/// Appends `messages` in drains of `drain_length`. With `max_record_count`, the source restarts after each such batch.
async fn save_export(messages: &[Vec<u8>], drain_length: usize, max_record_count: Option<usize>) -> LiveFixture {
    let mut fixture = LiveFixture::new();
    fixture.options.max_spool_bytes = 1 << 30;
    let mut tap = TapHost::start(&ManualClockHost::new(0), &fixture);
    tap.take_over(&fixture);
    (messages.chunks(drain_length)).for_each(|drain| tap.receive_messages(0, drain));
    while let Some(count) = max_record_count
        && fixture.save_read(&mut tap.source, count).record_count > 0
    {
        tap.take_over(&fixture);
    }
    while fixture.save_read(&mut tap.source, usize::MAX).record_count > 0 {}
    advance(Duration::from_secs(700)).await;
    assert!(tap.host.sync_input(&mut tap.writer));
    save_synced_input(&mut fixture, &mut tap.source);
    fixture
}

/// Returns the saved sequence numbers of each stream, and the intervals of their records.
pub fn list_proven_numbers(fixture: &LiveFixture) -> BTreeMap<ExportStream, [SequenceSet; 2]> {
    let mut streams = BTreeMap::<_, [SequenceSet; 2]>::new();
    for range in &fixture.evidence.ranges {
        let [numbers, intervals] = streams.entry(range.stream).or_default();
        numbers.insert_range(range.sequence.start.into()..range.sequence.end.into());
        let time_ms = range.record_time_ms.clone().unwrap_or_default();
        intervals.insert_range(time_ms.start / INTERVAL_MS..time_ms.end.div_ceil(INTERVAL_MS));
    }
    streams
}

pub fn assert_same_result(actual: &LiveFixture, expected: &LiveFixture, description: &str) {
    assert!(actual.saved_byte_counts == expected.saved_byte_counts, "{description}");
    assert_eq!(
        list_proven_numbers(actual),
        list_proven_numbers(expected),
        "{description}"
    );
    let summarize_intervals = |fixture: &LiveFixture| {
        let intervals = fixture.intervals.iter();
        Vec::from_iter(intervals.map(|(&number, (byte_count, quality))| (number, *byte_count, quality.has_loss())))
    };
    assert_eq!(
        summarize_intervals(actual),
        summarize_intervals(expected),
        "{description}"
    );
}

#[tokio::test(start_paused = true)]
async fn records_and_ranges_depend_neither_on_drains_nor_on_restarts() {
    for seed in 0..SEED_COUNT {
        let messages = generate_export(seed);
        let expected = save_export(&messages, 1, None).await;
        assert!(seed % 2 == 1 || !expected.quality.has_loss(), "seed {seed}");
        for (drain_length, max_record_count) in [(7, None), (usize::MAX, None), (200, Some(1500))] {
            let actual = save_export(&messages, drain_length, max_record_count).await;
            assert_same_result(&actual, &expected, &format!("seed {seed}, drains of {drain_length}"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn run_whose_pieces_exceed_a_batch_continues_after_a_restart() {
    set_thread_limits(Limits::DEFAULT.scale_down(16));
    let mut exporter = TestExporter::new(10, START_MS);
    let mut messages = vec![exporter.encode_record_templates()];
    messages.extend((1..=60).map(|index| {
        exporter.encode_records(&[0, 1].map(|offset| Record {
            start_ms: START_MS - DAY_MS,
            byte_count: 1_000_000 * index + offset,
            ..create_record(2 * index + offset)
        }))
    }));
    let expected = save_export(&messages, 1, None).await;
    let actual = save_export(&messages, usize::MAX, Some(usize::MAX)).await;
    assert_same_result(&actual, &expected, "records of one day");
    assert!(!actual.quality.has_loss(), "{:?}", actual.quality);
}
