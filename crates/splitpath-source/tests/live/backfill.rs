//! Files that repeat records which a live tap has saved, and live input that repeats saved records.

use crate::fixture::*;
use splitpath_record::Source;
use splitpath_source::{FileOptions, FileSource, SharedPositionSource, SourceKind};
use std::ops::Range;

/// `is_piped` says that the input is standard input and not a socket.
fn receive_rows(fixture: &mut LiveFixture, byte_counts: Range<u64>, is_piped: bool) {
    let position = std::mem::take(&mut fixture.position);
    let stream = fixture.open_stream(format!("{CSV_HEADER}{}", format_rows(byte_counts)));
    fixture.position = position;
    let source = SharedPositionSource::new(SourceKind::Spool, stream).with_repeatable_input(is_piped);
    let source = fixture.resume_source(source);
    fixture.save_all(source)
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
fn a_file_that_overlaps_live_records_counts_once_and_is_refused_past_retention() {
    let mut fixture = LiveFixture::new();
    receive_rows(&mut fixture, 0..5000, false);
    receive_rows(&mut fixture, 6000..11_000, false);
    for overlapping in [4999..5500, 5000..6001, 1234..1235, 0..11_000] {
        send_file(&mut fixture, overlapping).unwrap();
    }
    assert_eq!(
        std::mem::take(&mut fixture.saved_byte_counts),
        Vec::from_iter(0..11_000)
    );
    fixture.ledger.expire_records(START_MS + 300_000);
    let message = format!("{:#}", send_file(&mut fixture, 10_000..11_001).unwrap_err());
    assert!(
        message.contains("left retention") && message.contains("records withdraw"),
        "{message}"
    );
    fixture.ledger.withdraw_records(START_MS..START_MS + 300_000);
    (0..2).for_each(|_| send_file(&mut fixture, 0..11_001).unwrap());
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..11_001));
}

#[test]
fn a_spool_after_a_file_and_input_that_is_piped_twice_count_once_or_are_marked() {
    let mut fixture = LiveFixture::new();
    send_file(&mut fixture, 100..300).unwrap();
    receive_rows(&mut fixture, 0..400, false);
    receive_rows(&mut fixture, 0..500, true);
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..500));
    assert_eq!(fixture.quality.loss_marks, 0);
    fixture.ledger.expire_records(START_MS + 300_000);
    receive_rows(&mut fixture, 0..500, true);
    assert!(fixture.quality.loss_marks > 0);
}

#[test]
fn equal_records_from_a_socket_all_count_across_restarts() {
    let mut fixture = LiveFixture::new();
    (0..24).for_each(|_| receive_rows(&mut fixture, 0..100, false));
    assert_eq!(fixture.saved_byte_counts.len(), 2400);
    assert!(fixture.position.len() < 1000, "{}", fixture.position.len());
}
