//! Two spools of one tap: a standby's takeover, a replaced host, and what a restart may have missed.

use crate::fixture::{LiveFixture, START_MS, create_record};
use crate::simulated_host::ManualClockHost;
use crate::tap_host::{TapHost, create_sender, save_synced_input};
use splitpath_netflow::testing::TestExporter;
use splitpath_record::{AlarmKind, Record, Source, SourceQuality};
use splitpath_runtime::Host;
use std::time::Duration;
use tokio::time::advance;

/// Three exporters send to two taps, of which the active one fails again and again. Each copy is reordered and delayed
/// on its own. Returns the number of records sent.
async fn run_takeovers(fixture: &mut LiveFixture, seed: u64, loss_probability: f64) -> u64 {
    let mut random = fastrand::Rng::with_seed(seed);
    (fixture.options.is_standby, fixture.options.max_spool_bytes) = (true, 1 << 20);
    let mut taps = [0, 1].map(|index| TapHost::start(&ManualClockHost::new(index), fixture));
    // The sequence numbers wrap during the run.
    let mut exporters = [9, 10, 10].map(|version| TestExporter {
        sequence: u32::MAX - random.u32(..900),
        ..TestExporter::new(version, 0)
    });
    let mut active_index = 0;
    let mut takeover_step = 0;
    let mut record_count = 0;
    let mut in_flight: [Vec<(usize, Vec<u8>)>; 2] = Default::default();
    for step in 0..700 {
        advance(Duration::from_millis(500)).await;
        for (exporter_index, exporter) in exporters.iter_mut().enumerate().filter(|_| step < 600) {
            let now_ms = taps[0].host.get_wall_time_ms();
            (exporter.export_seconds, exporter.uptime_ms) = ((now_ms / 1000) as u32, (now_ms - START_MS) as u32);
            let mut messages = Vec::from_iter((step % 50 == 0).then(|| exporter.encode_record_templates()));
            for _ in 0..random.usize(..6) * usize::from(step > 1) {
                let first_count = record_count;
                record_count += random.u64(1..4);
                messages.push(exporter.encode_records(&Vec::from_iter((first_count..record_count).map(create_record))));
            }
            for copy in &mut in_flight {
                let delivered = messages
                    .iter()
                    .filter(|_| !(2..590).contains(&step) || random.f64() >= loss_probability);
                copy.extend(delivered.map(|message| (exporter_index, message.clone())));
            }
        }
        for (tap_index, (tap, copy)) in taps.iter_mut().zip(&mut in_flight).enumerate() {
            let delayed_count = if step % 2 == 0 { random.usize(..=copy.len()) } else { 0 };
            random.shuffle(copy);
            for (exporter_index, message) in copy.drain(delayed_count..) {
                tap.writer
                    .append_message(create_sender(exporter_index, 9000 + tap_index as u16), &message);
            }
            assert!(
                tap.host.sync_input(&mut tap.writer),
                "seed {seed}: the spool of tap {tap_index} is full"
            );
        }
        if step == takeover_step {
            taps[active_index].take_over(fixture);
        }
        if step < takeover_step {
            continue;
        }
        if step < 640 && random.u8(..if step == takeover_step { 4 } else { 30 }) == 0 {
            let failed_tap = &mut taps[active_index];
            fixture.save_batch(&mut failed_tap.source, random.usize(1..20));
            *failed_tap = TapHost::start(&failed_tap.host, fixture);
            (active_index, takeover_step) = (active_index ^ usize::from(random.u8(..4) > 0), step + random.u32(1..20));
        } else {
            save_synced_input(fixture, &mut taps[active_index].source);
            taps[1 - active_index]
                .source
                .follow_position(&fixture.position)
                .unwrap();
        }
    }
    record_count
}

#[tokio::test(start_paused = true)]
async fn takeovers_save_every_record_once_and_report_no_sequence_gap() {
    for seed in 0..40 {
        let mut fixture = LiveFixture::new();
        let record_count = run_takeovers(&mut fixture, seed, 0.0).await;
        let first_wrong = (0..)
            .zip(&fixture.saved_byte_counts)
            .find(|(expected, saved)| expected != *saved);
        assert_eq!(
            (first_wrong, fixture.saved_byte_counts.len() as u64),
            (None, record_count),
            "seed {seed}"
        );
        // A restart after the exporters' last message cannot be proved harmless.
        assert_eq!(
            SourceQuality {
                listening_gaps: 0,
                ..fixture.quality
            },
            SourceQuality::default(),
            "seed {seed}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn takeovers_between_incomplete_copies_repeat_nothing_and_report_every_loss() {
    for seed in 0..40 {
        let mut fixture = LiveFixture::new();
        let lost_count = run_takeovers(&mut fixture, seed, 0.02).await - fixture.saved_byte_counts.len() as u64;
        let repeated = fixture
            .saved_byte_counts
            .array_windows()
            .find(|[left, right]| left == right);
        assert_eq!(repeated, None, "seed {seed}");
        let SourceQuality {
            lost_records,
            lost_messages,
            ..
        } = fixture.quality;
        let reported_counts = lost_records + lost_messages..=lost_records + 3 * lost_messages;
        assert!(
            reported_counts.contains(&lost_count),
            "seed {seed}: {lost_count} lost, {:?}",
            fixture.quality
        );
    }
}

#[tokio::test(start_paused = true)]
async fn running_totals_and_an_exporter_restart_continue_across_a_takeover() {
    let mut fixture = LiveFixture::new();
    (
        fixture.options.is_standby,
        fixture.options.decode.exporter.has_running_totals,
    ) = (true, true);
    let mut taps = [0, 1].map(|index| TapHost::start(&ManualClockHost::new(index), &fixture));
    taps[0].take_over(&fixture);
    let mut exporter = TestExporter::new(10, START_MS);
    for second in 1..=40 {
        advance(Duration::from_secs(1)).await;
        exporter.export_seconds += 1;
        exporter.sequence *= u32::from(second != 32);
        let total = Record {
            byte_count: second * 100,
            packet_count: second,
            end_ms: START_MS + second * 1000,
            ..create_record(1)
        };
        let record = if second < 32 {
            total
        } else {
            Record {
                byte_count: 100,
                ..create_record(second)
            }
        };
        for message in [exporter.encode_record_templates(), exporter.encode_records(&[record])] {
            taps.iter()
                .for_each(|tap| tap.writer.append_message(create_sender(0, 9000), &message));
        }
        taps.iter_mut()
            .for_each(|tap| assert!(tap.host.sync_input(&mut tap.writer)));
        if second <= 30 {
            save_synced_input(&mut fixture, &mut taps[0].source);
            taps[1].source.follow_position(&fixture.position).unwrap();
        }
    }
    taps[1].take_over(&fixture);
    taps[1].save_after(&mut fixture, 1).await;
    assert_eq!(fixture.saved_byte_counts, [100; 40]);
}

#[tokio::test(start_paused = true)]
async fn paused_standby_repeats_nothing_of_routers_with_equal_templates() {
    let mut fixture = LiveFixture::new();
    fixture.options.is_standby = true;
    let [mut active, mut standby] = [0, 1].map(|index| TapHost::start(&ManualClockHost::new(index), &fixture));
    active.take_over(&fixture);
    let mut messages = Vec::new();
    for (index, byte_counts) in [0..20, 20..40].into_iter().enumerate() {
        let mut exporter = TestExporter::new(10, START_MS);
        let encode_pair = |count| {
            [
                exporter.encode_record_templates(),
                exporter.encode_records(&[create_record(count)]),
            ]
        };
        messages.extend(
            byte_counts
                .flat_map(encode_pair)
                .map(|message| (create_sender(index, 9000), message)),
        );
    }
    messages
        .iter()
        .for_each(|(sender, message)| active.writer.append_message(*sender, message));
    active.save_after(&mut fixture, 1).await;
    let (early_messages, delayed_messages) = messages.split_at(36);
    early_messages
        .iter()
        .for_each(|(sender, message)| standby.writer.append_message(*sender, message));
    standby.writer.sync_group().unwrap();
    advance(Duration::from_secs(30)).await;
    standby.take_over(&fixture);
    delayed_messages
        .iter()
        .for_each(|(sender, message)| standby.writer.append_message(*sender, message));
    standby.save_after(&mut fixture, 1).await;
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..40));
}

#[tokio::test(start_paused = true)]
async fn messages_that_wait_in_a_socket_buffer_are_neither_repeated_nor_marked() {
    let mut fixture = LiveFixture::new();
    fixture.options.is_standby = true;
    let mut messages = vec![fixture.exporter.encode_record_templates()];
    messages.extend((0..40).map(|index| fixture.encode_records([index])));
    let receive_messages = |tap: &TapHost, indexes: std::ops::Range<usize>| {
        messages[indexes]
            .iter()
            .for_each(|message| tap.writer.append_message(create_sender(0, 9000), message));
    };
    let mut first = TapHost::start(&ManualClockHost::new(0), &fixture);
    first.take_over(&fixture);
    receive_messages(&first, 0..10);
    first.save_after(&mut fixture, 1).await;
    receive_messages(&first, 10..20);
    first.writer.sync_group().unwrap();
    // The second process starts long after its socket.
    advance(Duration::from_secs(10)).await;
    let mut second = TapHost::start(&ManualClockHost::new(1), &fixture);
    receive_messages(&second, 0..41);
    second.writer.sync_group().unwrap();
    second.take_over(&fixture);
    second.save_after(&mut fixture, 1).await;
    first.take_over(&fixture);
    receive_messages(&first, 20..41);
    first.save_after(&mut fixture, 3000).await;
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..40));
    assert_eq!(fixture.quality, SourceQuality::default());
}

#[tokio::test(start_paused = true)]
async fn full_spool_is_freed_if_only_a_seal_has_saved_it() {
    let mut fixture = LiveFixture::new();
    fixture.options.max_spool_bytes = 64 << 10;
    let mut tap = TapHost::start(&ManualClockHost::new(0), &fixture);
    tap.take_over(&fixture);
    while tap.host.sync_input(&mut tap.writer) {
        tap.writer
            .append_message(create_sender(0, 9000), &fixture.exporter.encode_record_templates());
    }
    fixture.save_batch(&mut tap.source, 1 << 20);
    assert!(!tap.host.sync_input(&mut tap.writer));
    tap.take_over(&fixture);
    (0..2).for_each(|_| _ = fixture.save_batch(&mut tap.source, 1 << 20));
    assert!(tap.host.sync_input(&mut tap.writer));
}

#[tokio::test(start_paused = true)]
async fn spool_that_is_behind_keeps_the_saved_sequence_numbers() {
    let mut fixture = LiveFixture::new();
    fixture.options.is_standby = true;
    let mut messages = vec![fixture.exporter.encode_record_templates()];
    messages.extend((0..40).map(|index| fixture.encode_records([index])));
    let mut taps = [0, 1].map(|index| TapHost::start(&ManualClockHost::new(index), &fixture));
    for (tap_index, indexes) in [(0, 0..10), (1, 0..30), (0, 10..10), (0, 10..41)] {
        let tap = &mut taps[tap_index];
        messages[indexes]
            .iter()
            .for_each(|message| tap.writer.append_message(create_sender(0, 9000), message));
        tap.writer.sync_group().unwrap();
        tap.take_over(&fixture);
        save_synced_input(&mut fixture, &mut tap.source);
    }
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..40));
}

/// Sends the messages `0..5` to one process and `next_indexes` to the next one, and returns the resulting defects.
async fn restart_tap(keeps_spool: bool, next_indexes: std::ops::Range<usize>) -> SourceQuality {
    let mut fixture = LiveFixture::new();
    let hosts = [0, 1].map(ManualClockHost::new);
    let encode_pair = |index| {
        [
            fixture.exporter.encode_record_templates(),
            fixture.encode_records([index]),
        ]
    };
    let messages = Vec::from_iter((0..10).map(encode_pair));
    let expected_count = 5 + next_indexes.len();
    for (host, indexes) in [(&hosts[0], 0..5), (&hosts[usize::from(!keeps_spool)], next_indexes)] {
        advance(Duration::from_secs(30)).await;
        let mut tap = TapHost::start(host, &fixture);
        tap.take_over(&fixture);
        messages[indexes]
            .iter()
            .flatten()
            .for_each(|message| tap.writer.append_message(create_sender(0, 9000), message));
        tap.save_after(&mut fixture, 300).await;
    }
    assert_eq!(fixture.saved_byte_counts.len(), expected_count);
    assert_eq!(fixture.has_marks(), fixture.quality.has_loss());
    fixture.quality
}

#[tokio::test(start_paused = true)]
async fn tap_that_stopped_listening_has_lost_input_unless_sequence_numbers_prove_otherwise() {
    let none = SourceQuality::default();
    for keeps_spool in [true, false] {
        assert_eq!(restart_tap(keeps_spool, 5..10).await, none);
        assert_eq!(
            restart_tap(keeps_spool, 8..10).await,
            SourceQuality {
                sequence_gaps: 1,
                lost_records: 3,
                ..none
            }
        );
        assert_eq!(
            restart_tap(keeps_spool, 0..0).await,
            SourceQuality {
                listening_gaps: 1,
                ..none
            }
        );
    }
}

#[tokio::test(start_paused = true)]
async fn returning_host_sends_only_the_input_that_its_replacement_lacked() {
    let mut fixture = LiveFixture::new();
    let hosts = [0, 1].map(ManualClockHost::new);
    let mut taps = vec![TapHost::start(&hosts[0], &fixture)];
    taps[0].take_over(&fixture);
    for byte_count in 0..3 {
        if byte_count == 2 {
            taps.push(TapHost::start(&hosts[1], &fixture));
            taps[1].take_over(&fixture);
        }
        fixture.exporter.export_seconds += 60;
        for message in [
            fixture.exporter.encode_record_templates(),
            fixture.encode_records([byte_count]),
        ] {
            taps.iter()
                .for_each(|tap| tap.writer.append_message(create_sender(0, 9000), &message));
        }
        assert!(hosts[0].sync_input(&mut taps[0].writer));
        // The first host is cut off from the cluster after the first record.
        match byte_count {
            1 => advance(Duration::from_secs(60)).await,
            _ => taps.last_mut().unwrap().save_after(&mut fixture, 60).await,
        }
    }
    let mut returned_tap = TapHost::start(&hosts[0], &fixture);
    returned_tap.take_over(&fixture);
    returned_tap.save_after(&mut fixture, 1).await;
    assert_eq!(fixture.saved_byte_counts, [0, 1, 2]);
}

#[tokio::test(start_paused = true)]
async fn standby_that_receives_nothing_raises_an_alarm_and_marks_its_takeover() {
    let mut fixture = LiveFixture::new();
    fixture.options.is_standby = true;
    let [mut active, mut standby] = [0, 1].map(|index| TapHost::start(&ManualClockHost::new(index), &fixture));
    active.take_over(&fixture);
    advance(Duration::from_secs(60)).await;
    for message in [fixture.exporter.encode_record_templates(), fixture.encode_records([1])] {
        active.writer.append_message(create_sender(0, 9000), &message);
    }
    active.save_after(&mut fixture, 1).await;
    standby.source.follow_position(&fixture.position).unwrap();
    assert!(active.source.get_diagnostics().alarms.is_empty());
    assert!(matches!(
        standby.source.get_diagnostics().alarms[..],
        [(AlarmKind::QuietStandby, _)]
    ));
    standby.take_over(&fixture);
    standby.save_after(&mut fixture, 300).await;
    assert_eq!(
        fixture.quality,
        SourceQuality {
            listening_gaps: 1,
            ..SourceQuality::default()
        }
    );
    assert!(fixture.has_marks());
}
