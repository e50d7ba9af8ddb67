//! Takeovers at every position of an export with sampling and running totals, also inside a message.

use crate::fixture::{LiveFixture, START_MS, create_record};
use crate::simulated_host::ManualClockHost;
use crate::tap_host::TapHost;
use splitpath_netflow::testing::TestExporter;
use splitpath_record::Record;
use splitpath_runtime::{Limits, set_thread_limits};
use std::ops::Range;

const SAMPLING_INTERVAL: u64 = 10;
/// The sampling interval and the templates come only once, before the records.
const ANNOUNCEMENT_COUNT: usize = 2;
/// A message with this many records needs at least three batches.
const FLOW_COUNT: u64 = 700;

/// The messages of one exporter, and the distinct byte counts that its records must get.
struct SampledExport {
    messages: Vec<Vec<u8>>,
    byte_counts: Vec<u64>,
    next_sequence: u32,
}

impl SampledExport {
    /// Each message has one record for each of its `flow_indexes`.
    fn new(version: u16, has_totals: bool, flow_indexes: impl IntoIterator<Item = Range<u64>>) -> Self {
        let mut exporter = TestExporter {
            has_totals,
            ..TestExporter::new(version, START_MS)
        };
        let mut messages = vec![
            exporter.encode_sampling_interval(SAMPLING_INTERVAL as u32),
            exporter.encode_record_templates(),
        ];
        let mut totals = [0; FLOW_COUNT as usize];
        let mut byte_counts = Vec::new();
        for flow_indexes in flow_indexes {
            exporter.export_seconds += 1;
            exporter.uptime_ms += 1000;
            let records = Vec::from_iter(flow_indexes.map(|flow_index| {
                let delta = byte_counts.len() as u64 + 1;
                byte_counts.push(delta * SAMPLING_INTERVAL);
                totals[flow_index as usize] += delta;
                Record {
                    byte_count: if has_totals { totals[flow_index as usize] } else { delta },
                    end_ms: u64::from(exporter.export_seconds) * 1000,
                    ..create_record(flow_index)
                }
            }));
            messages.push(exporter.encode_records(&records));
        }
        Self {
            messages,
            byte_counts,
            next_sequence: exporter.sequence,
        }
    }
}

/// Two standbys receive `copies`, and take turns at saving `batch_counts` batches. The next one saves the rest.
async fn save_in_turns(copies: [&[Vec<u8>]; 2], batch_counts: &[usize], max_record_count: usize) -> LiveFixture {
    set_thread_limits(Limits::DEFAULT.scale_down(Limits::MAX_DIVISOR));
    let mut fixture = LiveFixture::new();
    fixture.options.is_standby = true;
    let mut taps = [0, 1].map(|index| TapHost::start(&ManualClockHost::new(index), &fixture));
    for (tap, copy) in taps.iter_mut().zip(copies) {
        assert!(tap.host.sync_input(&mut tap.writer));
        tap.receive_messages(0, copy);
    }
    for (turn, &batch_count) in batch_counts.iter().enumerate() {
        taps[turn % 2].take_over(&fixture);
        (0..batch_count).for_each(|_| _ = fixture.save_batch(&mut taps[turn % 2].source, max_record_count));
    }
    let last_tap = &mut taps[batch_counts.len() % 2];
    last_tap.take_over(&fixture);
    while fixture.save_read(&mut last_tap.source, usize::MAX).record_count > 0 {}
    for _ in 0..2 {
        last_tap.save_after(&mut fixture, 300).await;
    }
    fixture
}

#[tokio::test(start_paused = true)]
async fn rest_of_a_message_gets_the_saved_sampling_rate_and_templates() {
    let export = SampledExport::new(10, false, [0..5, 0..FLOW_COUNT]);
    for first_index in 0..=ANNOUNCEMENT_COUNT {
        for batch_counts in [&[1][..], &[1, 1], &[1, 1, 1]] {
            let copies = [&export.messages, &export.messages[first_index..]];
            let fixture = save_in_turns(copies, batch_counts, 50).await;
            assert!(
                fixture.saved_byte_counts == export.byte_counts,
                "from {first_index}, {batch_counts:?}"
            );
            assert!(!fixture.quality.has_loss(), "{:?}", fixture.quality);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rest_of_a_message_whose_totals_have_unknown_predecessors_is_reported() {
    let export = SampledExport::new(10, true, [0..FLOW_COUNT, 0..FLOW_COUNT]);
    let copies = [&export.messages, &export.messages[ANNOUNCEMENT_COUNT + 1..]];
    let mut split_count = 0;
    for batch_count in 1..10 {
        let mut fixture = save_in_turns(copies, &[batch_count], usize::MAX).await;
        fixture.saved_byte_counts.retain(|&byte_count| byte_count > 0);
        let lost_count = (export.byte_counts.len() - fixture.saved_byte_counts.len()) as u64;
        assert!(
            export.byte_counts.starts_with(&fixture.saved_byte_counts),
            "{batch_count} batches"
        );
        assert_eq!(fixture.quality.lost_records, lost_count);
        split_count += usize::from((1..FLOW_COUNT).contains(&lost_count));
    }
    assert!(split_count > 0);
}

/// A standby whose copy is complete is exact. With any other copy, the result is exact or marked.
#[tokio::test(start_paused = true)]
async fn takeover_after_any_batch_is_exact_or_marked() {
    for seed in 0..std::env::var("SPLITPATH_SEED_COUNT").map_or(60, |text| text.parse().unwrap()) {
        let mut random = fastrand::Rng::with_seed(seed);
        let has_totals = random.bool();
        let version = random.u16(9..=10);
        let flow_indexes = Vec::from_iter((0..random.usize(2..14)).map(|_| {
            random.u64(..4)..if random.u8(..5) == 0 {
                FLOW_COUNT
            } else {
                random.u64(4..8)
            }
        }));
        let export = SampledExport::new(version, has_totals, flow_indexes);
        let mut copies = [export.messages.clone(), export.messages.clone()];
        let index = random.usize(ANNOUNCEMENT_COUNT..export.messages.len() - 1);
        let mut is_complete = true;
        match random.u8(..6) {
            0 => drop(copies[1].drain(..random.usize(..=ANNOUNCEMENT_COUNT))),
            1 => {
                copies[1].drain(..=index);
                is_complete = false;
            }
            2 => {
                copies[random.usize(..2)].remove(index);
                is_complete = false;
            }
            3 | 4 => copies[random.usize(..2)].swap(index, index + 1),
            _ => {}
        }
        // A running total needs all its predecessors, in their order.
        is_complete &= !has_totals || copies[0] == copies[1];
        let later_counts = Vec::from_iter((0..random.usize(..3)).map(|_| random.usize(1..4)));
        let max_record_count = random.choice([1, 1, 150]).unwrap();
        for batch_count in 1..=export.messages.len() + 2 {
            let batch_counts = [&[batch_count], &later_counts[..]].concat();
            let fixture = save_in_turns([&copies[0], &copies[1]], &batch_counts, max_record_count).await;
            let [actual, expected] =
                [&fixture.saved_byte_counts, &export.byte_counts].map(|counts| counts.iter().sum::<u64>());
            let context = format!(
                "seed {seed}, {batch_counts:?}: {actual} of {expected} bytes, {:?}",
                fixture.quality
            );
            let is_proven = fixture.list_saved_numbers()
                == [Range {
                    start: 0,
                    end: export.next_sequence,
                }];
            assert!(
                is_proven || !is_complete,
                "{context}, {:?}",
                fixture.list_saved_numbers()
            );
            assert!(!is_proven || actual == expected || has_totals, "{context}");
            if is_complete {
                assert!(
                    fixture.saved_byte_counts == export.byte_counts && !fixture.quality.has_loss(),
                    "{context}"
                );
            } else {
                assert!(actual == expected || fixture.quality.has_loss(), "{context}");
            }
        }
    }
}
