//! A timeout has the same length whether or not the tap's clock is set while it runs.

use crate::fixture::{LiveFixture, START_MS, create_record};
use crate::simulated_host::ManualClockHost;
use crate::tap_host::TapHost;
use splitpath_netflow::testing::TestExporter;
use splitpath_record::Source;
use splitpath_runtime::Host;

const CLOCK_OFFSETS_MS: [i64; 5] = [0, 8 * 3_600_000, -8 * 3_600_000, 3000, -3000];

/// Returns the templates, and then one record per message with the byte counts 1 to 9.
fn encode_export() -> Vec<Vec<u8>> {
    let mut exporter = TestExporter::new(10, START_MS);
    let mut messages = vec![exporter.encode_record_templates()];
    messages.extend((1..10).map(|byte_count| exporter.encode_records(&[create_record(byte_count)])));
    messages
}

fn start_tap(fixture: &LiveFixture, seed: u64, clock_offset_ms: i64) -> TapHost {
    let host = ManualClockHost::new(seed);
    host.set_clock_offset(clock_offset_ms);
    TapHost::start(&host, fixture)
}

/// Also passes the writer a drained time that a receiver has read before the step.
fn correct_clock(tap: &mut TapHost) {
    let stale_ms = tap.host.get_wall_time_ms();
    tap.host.set_clock_offset(0);
    tap.source.set_cluster_time(tap.host.get_wall_time_ms());
    tap.writer.append_drained_time(stale_ms);
}

#[tokio::test(start_paused = true)]
async fn template_timeout_keeps_its_length_across_clock_step() {
    for clock_offset_ms in CLOCK_OFFSETS_MS {
        let mut fixture = LiveFixture::new();
        let mut tap = start_tap(&fixture, 0, clock_offset_ms);
        tap.take_over(&fixture);
        tap.receive_messages(0, &encode_export()[1..2]);
        tap.save_after(&mut fixture, 300).await;
        correct_clock(&mut tap);
        for (delay_seconds, expected_count) in [(299, 0), (1, 1)] {
            tap.save_after(&mut fixture, delay_seconds).await;
            assert_eq!(fixture.quality.undecodable_sets, expected_count, "{clock_offset_ms}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn open_gap_is_reported_after_restart_with_corrected_clock() {
    for clock_offset_ms in CLOCK_OFFSETS_MS {
        let (mut fixture, messages) = (LiveFixture::new(), encode_export());
        let mut tap = start_tap(&fixture, 0, clock_offset_ms);
        tap.take_over(&fixture);
        tap.receive_messages(0, &[&messages[..4], &messages[5..]].concat());
        tap.save_after(&mut fixture, 1).await;
        tap.host.set_clock_offset(0);
        tap = TapHost::start(&tap.host, &fixture);
        tap.take_over(&fixture);
        tap.save_after(&mut fixture, 2).await;
        assert_eq!(fixture.quality.lost_records, 1, "{clock_offset_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn inherited_gap_is_reported_if_either_clock_was_wrong_at_takeover() {
    let offset_pairs = CLOCK_OFFSETS_MS
        .into_iter()
        .flat_map(|offset_ms| [[offset_ms, 0], [0, offset_ms]]);
    for (offsets_ms, has_new_message) in offset_pairs.flat_map(|pair| [(pair, false), (pair, true)]) {
        let (mut fixture, messages) = (LiveFixture::new(), encode_export());
        fixture.options.is_standby = true;
        let mut taps = [0, 1].map(|index| start_tap(&fixture, index as u64, offsets_ms[index]));
        taps[0].take_over(&fixture);
        for tap in &mut taps {
            tap.receive_messages(0, &[&messages[..4], &messages[5..9]].concat());
        }
        let [mut active, mut standby] = taps;
        active.save_after(&mut fixture, 1).await;
        standby.take_over(&fixture);
        standby.save_after(&mut fixture, 1).await;
        correct_clock(&mut standby);
        standby.receive_messages(0, &messages[9..9 + usize::from(has_new_message)]);
        standby.save_after(&mut fixture, 10).await;
        let expected = Vec::from_iter((1..9 + u64::from(has_new_message)).filter(|&byte_count| byte_count != 4));
        assert_eq!(
            (fixture.saved_byte_counts, fixture.quality.lost_records),
            (expected, 1),
            "{offsets_ms:?}, {has_new_message}"
        );
    }
}
