//! What a standby knows of an export that began before it started.

use crate::fixture::{LiveFixture, START_MS, create_record};
use crate::simulated_host::ManualClockHost;
use crate::tap_host::TapHost;
use splitpath_netflow::LinkOptions;
use splitpath_netflow::testing::{TestExporter, create_flow, encode_set};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{Record, Source};

/// Returns a cluster in which the first of two standbys has saved `messages`.
async fn save_on_first_host(messages: &[Vec<u8>], cluster_version: u8) -> (LiveFixture, TapHost) {
    let mut fixture = LiveFixture::new();
    fixture.options.is_standby = true;
    let [mut active, standby] = [0, 1].map(|index| TapHost::start(&ManualClockHost::new(index), &fixture));
    active.source.set_cluster_version(cluster_version);
    active.source.resume_from(&[], 0).unwrap();
    active.receive_messages(0, messages);
    active.save_after(&mut fixture, 1).await;
    (fixture, standby)
}

/// Returns a sampling interval of 1,000, the templates, and records of 1 to 20 bytes.
fn encode_sampled_export() -> Vec<Vec<u8>> {
    let mut exporter = TestExporter::new(10, START_MS);
    let mut messages = vec![
        exporter.encode_sampling_interval(1000),
        exporter.encode_record_templates(),
    ];
    messages.extend((1..=20).map(|byte_count| exporter.encode_records(&[create_record(byte_count)])));
    messages
}

#[tokio::test(start_paused = true)]
async fn new_standby_gets_templates_and_sampling_from_the_position() {
    let messages = encode_sampled_export();
    for (cluster_version, quiet_seconds) in [(4, 0), (5, 0), (5, 600)] {
        let (mut fixture, mut standby) = save_on_first_host(&messages[..12], cluster_version).await;
        standby.receive_messages(0, &messages[10..12]);
        standby.take_over(&fixture);
        standby.save_after(&mut fixture, quiet_seconds).await;
        standby.receive_messages(0, &messages[12..15]);
        standby.save_after(&mut fixture, 1).await;
        // A restart decodes the takeover again.
        standby = TapHost::start(&standby.host, &fixture);
        standby.take_over(&fixture);
        standby.receive_messages(0, &messages[15..]);
        standby.save_after(&mut fixture, 30).await;
        assert_eq!(
            fixture.saved_byte_counts,
            Vec::from_iter((1..=20).map(|count| count * 1000))
        );
        assert!(!fixture.quality.has_loss(), "{:?}", fixture.quality);
    }
}

#[tokio::test(start_paused = true)]
async fn position_of_version_2_marks_the_takeover_of_a_new_standby() {
    let messages = encode_sampled_export();
    for first_index in [0, 1] {
        let (mut fixture, mut standby) = save_on_first_host(&messages[..12], 4).await;
        fixture.position = splitpath_source::testing::convert_position_to_version_2(&fixture.position);
        standby.receive_messages(0, &messages[first_index..]);
        standby.take_over(&fixture);
        standby.save_after(&mut fixture, 30).await;
        assert_eq!(fixture.saved_byte_counts.len(), 20);
        assert_eq!(fixture.quality.has_loss(), first_index > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn running_total_with_an_unknown_predecessor_is_reported_and_not_counted() {
    let mut exporter = TestExporter {
        has_totals: true,
        ..TestExporter::new(10, START_MS)
    };
    let mut messages = vec![exporter.encode_record_templates()];
    for minute in 1..=4 {
        exporter.export_seconds += 60;
        for flow_index in 0..3 {
            let total = Record {
                byte_count: minute * 100,
                end_ms: START_MS + minute * 60_000,
                ..create_record(flow_index)
            };
            messages.push(exporter.encode_records(&[total]));
        }
    }
    // The standby starts, or restarts, just before the last saved message.
    for (early_count, lost_count) in [(0, 2), (4, 3)] {
        let (mut fixture, mut standby) = save_on_first_host(&messages[..7], 5).await;
        standby.receive_messages(0, &messages[..early_count]);
        standby.receive_messages(0, &messages[6..]);
        standby.take_over(&fixture);
        standby.save_after(&mut fixture, 30).await;
        assert_eq!(
            fixture.saved_byte_counts,
            [vec![0; lost_count], vec![100; 12 - lost_count]].concat()
        );
        assert_eq!(fixture.quality.lost_records, lost_count as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn standby_follows_running_totals_with_the_saved_template() {
    let mut exporter = TestExporter {
        has_totals: true,
        ..TestExporter::new(10, START_MS)
    };
    let mut fixture = LiveFixture::new();
    fixture.options.is_standby = true;
    let mut taps = [0, 1].map(|index| TapHost::start(&ManualClockHost::new(index), &fixture));
    taps[0].take_over(&fixture);
    taps[0].receive_messages(0, &[exporter.encode_record_templates()]);
    for minute in 1..=4 {
        exporter.export_seconds += 60;
        let total = Record {
            byte_count: minute * 100,
            end_ms: START_MS + minute * 60_000,
            ..create_record(0)
        };
        let messages = [exporter.encode_records(&[total])];
        taps.iter_mut().for_each(|tap| tap.receive_messages(0, &messages));
        if minute < 4 {
            taps[0].save_after(&mut fixture, 60).await;
            taps[1].source.follow_position(&fixture.position).unwrap();
        }
    }
    taps[1].take_over(&fixture);
    taps[1].save_after(&mut fixture, 30).await;
    assert_eq!(fixture.saved_byte_counts, [100; 4]);
    assert!(!fixture.quality.has_loss(), "{:?}", fixture.quality);
}

#[tokio::test(start_paused = true)]
async fn takeover_between_copies_with_other_sequence_numbers_is_marked() {
    for (version, offset) in [(9, -3), (9, 3), (10, -3), (10, 3)] {
        let [active_messages, standby_messages] = [0, offset].map(|offset| {
            let mut exporter = TestExporter::new(version, START_MS);
            exporter.sequence = 1000u32.wrapping_add_signed(offset);
            let mut messages = vec![exporter.encode_record_templates()];
            messages.extend((0..30).map(|byte_count| exporter.encode_records(&[create_record(byte_count)])));
            messages
        });
        let (mut fixture, mut standby) = save_on_first_host(&active_messages[..15], 5).await;
        standby.receive_messages(0, &standby_messages);
        standby.take_over(&fixture);
        standby.save_after(&mut fixture, 1).await;
        assert_eq!(fixture.quality.listening_gaps, 1, "version {version}, offset {offset}");
    }
}

#[tokio::test(start_paused = true)]
async fn position_of_a_router_with_16_line_cards_is_small() {
    let mut messages = Vec::new();
    for domain in 0..16 {
        let mut exporter = TestExporter {
            domain,
            ..TestExporter::new(10, START_MS)
        };
        messages.extend([
            exporter.encode_sampling_interval(1000),
            exporter.encode_record_templates(),
        ]);
        messages.extend((0..10).map(|byte_count| exporter.encode_records(&[create_record(byte_count)])));
    }
    let (fixture, _) = save_on_first_host(&messages, 5).await;
    assert!(fixture.position.len() < 2048, "{} bytes", fixture.position.len());
}

#[tokio::test(start_paused = true)]
async fn new_standby_counts_the_same_copy_of_packets_that_are_metered_twice() {
    let mut exporter = TestExporter::new(10, START_MS);
    let fields = [
        (8, 4),
        (12, 4),
        (10, 4),
        (14, 4),
        (1, 4),
        (150, 4),
        (151, 4),
        (4, 1),
        (61, 1),
    ];
    let template = exporter.encode_template(256, 0, &fields.map(|(id, length)| (0, id, length)));
    let mut messages = Vec::new();
    for byte_count in 1..=10 {
        let words = [
            byte_count,
            1,
            11,
            12,
            byte_count,
            exporter.export_seconds,
            exporter.export_seconds,
        ];
        for metering_point in [0, 1] {
            let content = [words.map(u32::to_be_bytes).as_flattened(), &[47, metering_point]].concat();
            messages.push(exporter.encode_message(&[template.clone(), encode_set(256, &content)].concat(), 1));
        }
    }
    let mut fixture = LiveFixture::new();
    fixture.options.is_standby = true;
    fixture.options.decode.link = LinkOptions::new("link", &["11".parse().unwrap()]).unwrap();
    // The standby's first message is an egress copy, and the last saved one an ingress copy.
    for (host_index, indexes) in [(0, 0..9), (1, 5..20)] {
        let mut tap = TapHost::start(&ManualClockHost::new(host_index), &fixture);
        tap.receive_messages(0, &messages[indexes]);
        tap.take_over(&fixture);
        tap.save_after(&mut fixture, 1).await;
    }
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(1..=10));
}

#[tokio::test(start_paused = true)]
async fn takeover_beyond_pair_limit_is_marked_unless_the_checkpoint_has_all_choices() {
    for checkpoint_pair_count in [0, 1050, 1100] {
        let mut exporter = TestExporter::new(10, START_MS);
        let fields = [
            (8, 4),
            (12, 4),
            (10, 4),
            (14, 4),
            (1, 4),
            (150, 4),
            (151, 4),
            (4, 1),
            (61, 1),
        ];
        let template = exporter.encode_template(256, 0, &fields.map(|(id, length)| (0, id, length)));
        let mut encode_copy = |pair: u32, metering_point: u8| {
            let words = [
                pair + 2,
                1,
                11,
                100 + pair,
                1,
                exporter.export_seconds,
                exporter.export_seconds,
            ];
            let content = [words.map(u32::to_be_bytes).as_flattened(), &[47, metering_point]].concat();
            exporter.encode_message(&[template.clone(), encode_set(256, &content)].concat(), 1)
        };
        let mut fixture = LiveFixture::new();
        fixture.options.is_standby = true;
        fixture.options.decode.link = LinkOptions::new("link", &["11".parse().unwrap()]).unwrap();
        let [mut active, mut standby] = [0, 1].map(|index| TapHost::start(&ManualClockHost::new(index), &fixture));
        active.take_over(&fixture);
        let messages = Vec::from_iter((0..1100).flat_map(|pair| [0, 1].map(|point| encode_copy(pair, point))));
        let (early_messages, late_messages) = messages.split_at(2 * checkpoint_pair_count);
        active.receive_messages(0, early_messages);
        active.save_after(&mut fixture, 1).await;
        let checkpoint = active.source.encode_checkpoint(false).unwrap();
        active.receive_messages(0, late_messages);
        active.save_after(&mut fixture, 1).await;
        standby.receive_messages(0, &[messages[2199].clone(), encode_copy(1070, 1)]);
        standby.take_over(&fixture);
        standby.source.restore_checkpoint(&checkpoint);
        standby.save_after(&mut fixture, 1).await;
        let is_current = checkpoint_pair_count == 1100;
        assert_eq!(fixture.quality.has_loss(), !is_current);
        assert_eq!(fixture.saved_byte_counts.len() == 1100, is_current);
    }
}

#[tokio::test(start_paused = true)]
async fn starts_that_are_first_repeated_across_a_takeover_are_marked() {
    const FLOW_COUNT: u32 = 1100;
    let mut exporter = TestExporter::new(10, START_MS);
    let mut messages = vec![exporter.encode_record_templates()];
    let mut saved_count = 0;
    // The active timeout is one interval. From the fourth record on, each flow repeats the start of its third.
    for (start_interval, end_interval) in [(0, 1), (1, 2), (2, 3), (2, 4), (2, 5)] {
        let time_ms = START_MS + start_interval * INTERVAL_MS..START_MS + end_interval * INTERVAL_MS;
        exporter.export_seconds = (time_ms.end / 1000) as u32;
        let records = Vec::from_iter((0..FLOW_COUNT).map(|index| create_flow(index, time_ms.clone())));
        messages.extend(records.chunks(100).map(|records| exporter.encode_records(records)));
        if end_interval == 3 {
            saved_count = messages.len();
        }
    }
    let (mut fixture, mut standby) = save_on_first_host(&messages[..saved_count], 5).await;
    standby.receive_messages(0, &messages[saved_count - 1..]);
    standby.take_over(&fixture);
    standby.save_after(&mut fixture, 30).await;
    let wrong_intervals = (0..5).map(|index| &fixture.intervals[&(START_MS / INTERVAL_MS + index)]);
    let wrong_intervals =
        Vec::from_iter(wrong_intervals.filter(|(byte_count, _)| *byte_count != 100 * u64::from(FLOW_COUNT)));
    assert!(!wrong_intervals.is_empty());
    assert!(
        wrong_intervals.iter().all(|(_, quality)| quality.estimated_bytes > 0),
        "{wrong_intervals:?}"
    );
}
