//! Files that repeat records which a live tap has saved.

use crate::fixture::*;
use splitpath_record::Source;
use splitpath_source::{FileOptions, FileSource, SharedPositionSource, SourceKind};
use std::ops::Range;

/// With `is_crashing`, the run ends without its commit.
fn receive_rows(fixture: &mut LiveFixture, byte_counts: Range<u64>, is_crashing: bool) {
    let position = std::mem::take(&mut fixture.position);
    let stream = fixture.open_stream(format!("{CSV_HEADER}{}", format_rows(byte_counts)));
    fixture.position = position;
    let mut source = fixture.resume_source(SharedPositionSource::new(SourceKind::Spool, stream));
    if is_crashing {
        fixture.save_until(&mut source, |_| false)
    } else {
        fixture.save_all(source)
    }
}

fn send_file(fixture: &mut LiveFixture, byte_counts: Range<u64>) -> anyhow::Result<()> {
    let path = fixture.directory.path().join("backfill.csv");
    std::fs::write(&path, format!("{CSV_HEADER}{}", format_rows(byte_counts)))?;
    let files = FileSource::open([path], FileOptions::default())?;
    let mut source = fixture.resume_source(SharedPositionSource::new(SourceKind::Files, files));
    fixture.save_until(&mut source, |_| false);
    source.finish_run()
}

#[test]
fn a_file_adds_only_the_records_that_a_quiet_live_tap_has_missed() {
    let mut fixture = LiveFixture::new();
    receive_rows(&mut fixture, 0..100, false);
    receive_rows(&mut fixture, 200..300, false);
    send_file(&mut fixture, 20..250).unwrap();
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..300));
}

#[test]
fn a_file_that_overlaps_sampled_live_records_is_refused_until_they_are_withdrawn() {
    for is_crashing in [false, true] {
        let mut fixture = LiveFixture::new();
        receive_rows(&mut fixture, 0..5000, is_crashing);
        receive_rows(&mut fixture, 6000..11_000, is_crashing);
        for overlapping in [4999..6000, 5000..6001, 1000..3000, 0..11_000] {
            let message = format!("{:#}", send_file(&mut fixture, overlapping).unwrap_err());
            assert!(
                message.contains("socket") && message.contains("records withdraw"),
                "{message}"
            );
        }
        send_file(&mut fixture, 5000..6000).unwrap();
        assert_eq!(
            std::mem::take(&mut fixture.saved_byte_counts),
            Vec::from_iter(0..11_000)
        );
        fixture
            .ledger
            .access_ledger(|ledger| ledger.withdrawals_ms.push(START_MS..START_MS + 300_000));
        (0..2).for_each(|_| send_file(&mut fixture, 0..11_000).unwrap());
        assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..11_000));
    }
}

#[test]
fn repeated_crashes_keep_the_position_small_and_the_latest_runs_recognisable() {
    let mut fixture = LiveFixture::new();
    (0..24).for_each(|index| receive_rows(&mut fixture, index * 100..(index + 1) * 100, true));
    assert!(fixture.position.len() < 3000, "{}", fixture.position.len());
    assert!(send_file(&mut fixture, 0..1500).is_err() && send_file(&mut fixture, 2399..2500).is_err());
}
