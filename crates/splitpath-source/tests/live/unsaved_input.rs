//! A tap discards no unsaved input without a mark.

use crate::fixture::{LiveFixture, START_MS, create_record};
use crate::simulated_host::ManualClockHost;
use crate::tap_host::{TapHost, create_sender};
use splitpath_netflow::LinkOptions;
use splitpath_netflow::testing::TestExporter;
use splitpath_record::{AlarmKind, Source};
use splitpath_runtime::memory::DiskFaults;
use splitpath_source::{FileOptions, FileSource, SharedPositionSource, SourceKind};
use std::path::PathBuf;
use std::time::Duration;
use tokio::time::advance;

/// Returns the templates, and then one record per second with the byte counts `1..=record_count`.
fn encode_export(record_count: u64) -> Vec<Vec<u8>> {
    let mut exporter = TestExporter::new(10, START_MS);
    let mut messages = vec![exporter.encode_record_templates()];
    for byte_count in 1..=record_count {
        exporter.export_seconds += 1;
        messages.push(exporter.encode_records(&[create_record(byte_count)]));
    }
    messages
}

fn start_pair() -> (LiveFixture, [TapHost; 2]) {
    let mut fixture = LiveFixture::new();
    fixture.options.is_standby = true;
    let mut taps = [0, 1].map(|index| TapHost::start(&ManualClockHost::new(index), &fixture));
    taps[0].take_over(&fixture);
    (fixture, taps)
}

fn has_lost_input_alarm(source: &dyn Source) -> bool {
    source
        .get_diagnostics()
        .alarms
        .iter()
        .any(|(kind, _)| *kind == AlarmKind::LostInput)
}

#[tokio::test(start_paused = true)]
async fn standby_reports_messages_that_never_reached_the_active_tap() {
    let messages = encode_export(60);
    for (delivered_indexes, expected_count) in [(0..61, 0), (0..10, 1), (10..61, 1), (0..0, 1)] {
        let (mut fixture, [mut active, mut standby]) = start_pair();
        let mut losses = Vec::new();
        for (index, message) in messages.chunks(1).enumerate() {
            standby.receive_messages(0, message);
            if delivered_indexes.contains(&index) {
                active.receive_messages(0, message);
            }
            active.save_after(&mut fixture, 1).await;
            losses.extend(standby.source.follow_position(&fixture.position).unwrap());
        }
        assert_eq!(losses.len(), expected_count, "{delivered_indexes:?}");
        assert!(
            losses
                .iter()
                .all(|loss| loss.quality.has_loss() && loss.time_ms.contains(&START_MS))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn returning_tap_sends_what_its_successor_missed_and_lifts_the_mark_if_it_has_all() {
    assert!(!return_after_outage(0..0).await.has_marks());
    for lost_indexes in [20..21, 30..31, 49..50] {
        assert!(return_after_outage(lost_indexes).await.has_marks());
    }
}

/// Only the first tap receives the messages 20 to 49, except for `lost_indexes`.
async fn return_after_outage(lost_indexes: std::ops::Range<u64>) -> LiveFixture {
    let is_received = |index: &u64| !lost_indexes.contains(index);
    let messages = encode_export(90);
    let (mut fixture, [mut first, mut second]) = start_pair();
    first.receive_messages(0, &messages[..20]);
    second.receive_messages(0, &messages[..20]);
    first.save_after(&mut fixture, 1).await;
    for index in (20..50).filter(is_received) {
        first.receive_messages(0, &messages[index as usize..][..1]);
    }
    advance(Duration::from_secs(60)).await;
    second = TapHost::start(&second.host, &fixture);
    second.take_over(&fixture);
    first = TapHost::start(&first.host, &fixture);
    for indexes in [50..50, 50..70] {
        first.receive_messages(0, &messages[indexes.clone()]);
        second.receive_messages(0, &messages[indexes]);
        second.save_after(&mut fixture, 5).await;
        assert!(first.source.follow_position(&fixture.position).unwrap().is_empty());
        assert!(has_lost_input_alarm(&first.source));
    }
    assert_eq!(fixture.quality.lost_records, 30);
    for tap in [&mut first, &mut second] {
        tap.receive_messages(0, &messages[70..]);
        tap.take_over(&fixture);
        tap.save_after(&mut fixture, 30).await;
        assert_eq!(fixture.saved_byte_counts, Vec::from_iter((1..=90).filter(is_received)));
    }
    fixture
}

#[tokio::test(start_paused = true)]
async fn datagrams_that_waited_in_the_socket_of_a_new_standby_count_once() {
    let messages = encode_export(60);
    let (mut fixture, [mut first, _]) = start_pair();
    let second_host = ManualClockHost::new(2);
    first.save_after(&mut fixture, 1).await;
    first.receive_messages(0, &messages[..30]);
    advance(Duration::from_secs(10)).await;
    let mut second = TapHost::start(&second_host, &fixture);
    second.receive_messages(0, &messages);
    for tap in [&mut second, &mut first] {
        tap.take_over(&fixture);
        tap.save_after(&mut fixture, 1).await;
    }
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(1..=60));
}

#[tokio::test(start_paused = true)]
async fn final_watermark_marks_the_listening_gap_that_a_stopped_standby_left_open() {
    let mut fixture = LiveFixture::new();
    fixture.options.is_standby = true;
    let host = ManualClockHost::new(0);
    for messages in [encode_export(5), Vec::new()] {
        let mut tap = TapHost::start(&host, &fixture);
        tap.receive_messages(0, &messages);
        tap.writer.finish_input().unwrap();
        fixture.save_all(fixture.resume_source(SharedPositionSource::new(SourceKind::Spool, tap.source)));
    }
    assert_eq!(fixture.quality.listening_gaps, 0);
    for until_ms in [START_MS + 600_000, START_MS + 900_000] {
        let options = FileOptions {
            until_ms: Some(until_ms),
            ..FileOptions::default()
        };
        let files = FileSource::open(Vec::<PathBuf>::new(), options).unwrap();
        fixture.save_all(fixture.resume_source(SharedPositionSource::new(SourceKind::Files, files)));
        assert_eq!(fixture.quality.listening_gaps, 1);
    }
}

#[test]
fn input_of_an_omitted_link_is_kept_until_that_link_has_saved_it() {
    let host = ManualClockHost::new(0);
    let mut exporter = TestExporter::new(10, START_MS);
    let mut fixtures = [(); 2].map(|()| LiveFixture::new());
    let mut options = fixtures[0].options.clone();
    let mappings = ["0", "1=b"].map(|text| text.parse().unwrap());
    for (run_index, link_count) in (0..).zip([2, 1, 1, 2, 1]) {
        options.decode.link = LinkOptions::new("link", &mappings[..link_count]).unwrap();
        let (source, mut writer) = host.open_spool(&options);
        assert_eq!(has_lost_input_alarm(&source), matches!(run_index, 1 | 2));
        writer.append_message(create_sender(0, 9000), &exporter.encode_interface_template());
        writer.append_message(
            create_sender(0, 9000),
            &exporter.encode_interface_record(&create_record(run_index), [0, 1]),
        );
        writer.finish_input().unwrap();
        // The cluster is unreachable during the first run.
        for (link, fixture) in options
            .decode
            .link
            .split_by_link()
            .into_iter()
            .zip(&mut fixtures)
            .filter(|_| run_index > 0)
        {
            fixture.save_all(fixture.resume_source(source.create_link_source(link)));
        }
    }
    assert_eq!(
        fixtures.map(|fixture| fixture.saved_byte_counts),
        [vec![0, 1, 2, 3, 4], vec![0, 3]]
    );
    let files = host.disk.list_files();
    assert_eq!(
        files
            .iter()
            .filter(|(path, _)| path.extension() == Some("spool".as_ref()))
            .count(),
        1
    );
}

#[tokio::test(start_paused = true)]
async fn snapshot_waits_for_space_on_a_full_disk() {
    let mut fixture = LiveFixture::new();
    let host = ManualClockHost::new(0);
    TapHost::start(&host, &fixture).receive_messages(0, &encode_export(100));
    let mut tap = TapHost::start(&host, &fixture);
    let segment_bytes = host.get_segment_bytes();
    host.disk.set_faults(DiskFaults {
        capacity_bytes: Some(segment_bytes),
        ..DiskFaults::default()
    });
    tap.take_over(&fixture);
    fixture.save_until(&mut tap.source, |fixture| fixture.saved_byte_counts.len() == 100);
    assert_eq!(host.get_segment_bytes(), segment_bytes);
    host.disk.set_faults(DiskFaults::default());
    tap.save_after(&mut fixture, 5).await;
    assert!(host.get_segment_bytes() < segment_bytes / 10);
}

#[tokio::test(start_paused = true)]
async fn listening_gap_is_lifted_only_if_the_sequence_continues() {
    let messages = encode_export(20);
    for (next_index, is_marked) in [(10, false), (11, true)] {
        let (mut fixture, [mut tap, _]) = start_pair();
        tap.receive_messages(0, &messages[..10]);
        tap = TapHost::start(&tap.host, &fixture);
        tap.take_over(&fixture);
        tap.save_after(&mut fixture, 3000).await;
        assert_eq!((fixture.quality.listening_gaps, fixture.has_marks()), (1, true));
        tap.receive_messages(0, &messages[next_index..]);
        tap.save_after(&mut fixture, 5).await;
        assert_eq!(fixture.has_marks(), is_marked);
    }
}

/// The template follows `takeover_count` takeovers. Returns the saved byte counts, and whether a loss stays reported.
async fn take_over_pending_data(
    takeover_count: usize,
    delay_seconds: u64,
    lost_indexes: [usize; 2],
) -> (Vec<u64>, bool) {
    let mut exporter = TestExporter::new(10, START_MS);
    let (mut fixture, mut taps) = start_pair();
    for index in 1..=20 {
        exporter.export_seconds += 1;
        let messages = [exporter.encode_records(&[create_record(index as u64)])];
        for (tap, _) in taps
            .iter_mut()
            .zip(lost_indexes)
            .filter(|(_, lost_index)| *lost_index != index)
        {
            tap.receive_messages(0, &messages);
        }
    }
    for index in 0..takeover_count {
        taps[index % 2].save_after(&mut fixture, 30).await;
        taps[1 - index % 2].source.follow_position(&fixture.position).unwrap();
        taps[1 - index % 2].take_over(&fixture);
    }
    let tap = &mut taps[takeover_count % 2];
    tap.save_after(&mut fixture, delay_seconds).await;
    for byte_count in [21, 22] {
        tap.receive_messages(
            0,
            &[
                exporter.encode_record_templates(),
                exporter.encode_records(&[create_record(byte_count)]),
            ],
        );
        tap.save_after(&mut fixture, 10).await;
        // Decodes the takeover again.
        tap.take_over(&fixture);
    }
    (fixture.saved_byte_counts, fixture.quality.has_loss())
}

#[tokio::test(start_paused = true)]
async fn pending_data_is_unmarked_only_if_both_taps_have_the_same_sets() {
    for delay_seconds in [0, 30] {
        assert_eq!(
            take_over_pending_data(1, delay_seconds, [0, 0]).await,
            (Vec::from_iter(1..=22), false)
        );
        let received = Vec::from_iter((1..=22).filter(|&byte_count| byte_count != 7));
        assert_eq!(take_over_pending_data(1, delay_seconds, [7, 7]).await, (received, true));
        // The standby keeps no more sets than the previous tap had.
        for (lost_indexes, missing_index) in [([7, 0], 1), ([0, 7], 7), ([7, 8], 8)] {
            let expected = Vec::from_iter((1..=22).filter(|&byte_count| byte_count != missing_index));
            assert_eq!(
                take_over_pending_data(1, delay_seconds, lost_indexes).await,
                (expected, true)
            );
        }
        assert_eq!(
            take_over_pending_data(2, delay_seconds, [0, 0]).await,
            (vec![21, 22], true)
        );
    }
}
