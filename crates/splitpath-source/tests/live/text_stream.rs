//! Text on standard input, across restarts of its tap.

use crate::fixture::{LiveFixture, create_record};
use crate::simulated_host::ManualClockHost;
use crate::tap_host::TapHost;
use splitpath_source::TraceWriter;
use std::ops::Range;

fn receive_records(tap: &mut TapHost, byte_counts: Range<u64>) {
    let mut trace = TraceWriter::new(Vec::new()).unwrap();
    byte_counts.for_each(|byte_count| trace.write_record(&create_record(byte_count)).unwrap());
    tap.writer.append_trace(&trace.finish().unwrap());
    assert!(tap.host.sync_input(&mut tap.writer));
}

#[tokio::test(start_paused = true)]
async fn crash_is_a_listening_gap_unless_the_next_input_repeats_the_last_record() {
    for keeps_spool in [true, false] {
        for (has_crashed, first_byte_count, expected_gap_count) in [(false, 7, 0), (true, 7, 1), (true, 0, 0)] {
            let mut fixture = LiveFixture::new();
            let hosts = [0, 1].map(ManualClockHost::new);
            let mut tap = TapHost::start(&hosts[0], &fixture);
            tap.take_over(&fixture);
            receive_records(&mut tap, 0..5);
            if !has_crashed {
                tap.writer.finish_input().unwrap();
            }
            fixture.save_batch(&mut tap.source, usize::MAX);
            let mut next_tap = TapHost::start(&hosts[usize::from(!keeps_spool)], &fixture);
            next_tap.take_over(&fixture);
            receive_records(&mut next_tap, first_byte_count..first_byte_count + 2);
            next_tap.save_after(&mut fixture, 1).await;
            receive_records(&mut next_tap, first_byte_count + 2..10);
            next_tap.save_after(&mut fixture, 300).await;
            assert_eq!(
                fixture.quality.listening_gaps, expected_gap_count,
                "keeps_spool {keeps_spool}, has_crashed {has_crashed}, from {first_byte_count}"
            );
        }
    }
}

/// The later run's records are compared with the earlier run's, which must therefore be saved first.
#[tokio::test(start_paused = true)]
async fn read_ends_where_the_tap_restarted() {
    let mut fixture = LiveFixture::new();
    let host = ManualClockHost::new(0);
    let [_, mut tap] = [0..3, 0..5].map(|byte_counts| {
        let mut tap = TapHost::start(&host, &fixture);
        receive_records(&mut tap, byte_counts);
        tap
    });
    tap.take_over(&fixture);
    let reads = [(); 3].map(|()| fixture.save_read(&mut tap.source, usize::MAX));
    assert_eq!(
        reads.map(|read| (read.record_count, read.is_at_restart)),
        [(3, true), (5, false), (0, false)]
    );
}
