//! Files that repeat records which a live tap has saved, and live input that repeats saved records.

use crate::fixture::*;
use splitpath_netflow::testing::TestExporter;
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{BatchBuilder, Record, Source, SourceProgress, SourceQuality};
use splitpath_runtime::{Limits, set_thread_limits};
use splitpath_source::{FileOptions, FileSource, SharedPositionSource, SourceKind};
use std::collections::BTreeSet;
use std::ops::Range;

/// `is_piped` says that the input is standard input and not a socket.
fn open_live_source(fixture: &mut LiveFixture, rows: &str, is_piped: bool) -> SharedPositionSource {
    let position = std::mem::take(&mut fixture.position);
    let stream = fixture.open_stream(format!("{CSV_HEADER}{rows}"));
    fixture.position = position;
    fixture.resume_source(SharedPositionSource::new(SourceKind::Spool, stream).with_repeatable_input(is_piped))
}

fn receive_rows(fixture: &mut LiveFixture, byte_counts: Range<u64>, is_piped: bool) {
    let source = open_live_source(fixture, &format_consecutive_rows(byte_counts), is_piped);
    fixture.save_all(source)
}

fn send_rows(fixture: &mut LiveFixture, rows: &str) -> anyhow::Result<()> {
    send_content(fixture, format!("{CSV_HEADER}{rows}").as_bytes())
}

fn send_content(fixture: &mut LiveFixture, content: &[u8]) -> anyhow::Result<()> {
    let path = fixture.directory.path().join("backfill");
    std::fs::write(&path, content)?;
    let files = FileSource::open([path], FileOptions::default())?;
    let mut source = fixture.resume_source(SharedPositionSource::new(SourceKind::Files, files));
    fixture.save_until(&mut source, |_| false);
    source.finish_run()
}

fn send_file(fixture: &mut LiveFixture, byte_counts: Range<u64>) -> anyhow::Result<()> {
    send_rows(fixture, &format_consecutive_rows(byte_counts))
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

#[test]
fn a_live_record_that_shares_only_a_piece_with_a_saved_one_counts_in_full() {
    let format_row = |before_ms, after_ms, byte_count| {
        format!(
            "{},{},gre,192.0.2.1,192.0.2.2,0,0,{byte_count}\n",
            START_MS - before_ms,
            START_MS + after_ms
        )
    };
    let mut fixture = LiveFixture::new();
    send_rows(&mut fixture, &format_row(1000, 1000, 200)).unwrap();
    for _ in 0..2 {
        let rows = format_row(1000, 3000, 400) + &format_row(1000, 1000, 200) + &format_row(7000, 1000, 800);
        let source = open_live_source(&mut fixture, &rows, true);
        fixture.save_all(source);
        assert_eq!(fixture.saved_byte_counts.iter().sum::<u64>(), 1400);
    }
    assert_eq!(fixture.quality.loss_marks, 0);
}

#[test]
fn live_input_past_retention_is_marked_only_while_a_file_of_its_time_counts() {
    for is_resent in [false, true] {
        let mut fixture = LiveFixture::new();
        send_file(&mut fixture, 0..100).unwrap();
        fixture.ledger.withdraw_records(START_MS..START_MS + INTERVAL_MS);
        if is_resent {
            send_file(&mut fixture, 0..100).unwrap();
        }
        fixture.ledger.expire_records(START_MS + INTERVAL_MS);
        receive_rows(&mut fixture, 0..100, false);
        assert_eq!(fixture.quality.loss_marks > 0, is_resent);
    }
}

/// Reports one loss, or its retraction, for some intervals after `START_MS`.
struct MarkingSource(Range<u64>, SourceQuality);

impl Source for MarkingSource {
    fn resume_from(&mut self, _position: &[u8], _watermark_ms: u64) -> anyhow::Result<()> {
        Ok(())
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, _max_record_count: usize) -> anyhow::Result<SourceProgress> {
        builder.add_quality(
            START_MS + self.0.start * INTERVAL_MS..START_MS + self.0.end * INTERVAL_MS,
            self.1,
        );
        Ok(SourceProgress {
            position: "position".into(),
            ..SourceProgress::default()
        })
    }
}

/// Returns by how much a run of `source` changes the marks of the first three intervals.
fn save_marks(fixture: &mut LiveFixture, source: MarkingSource) -> [i64; 3] {
    let mut source = fixture.resume_source(SharedPositionSource::new(SourceKind::Spool, source));
    let mut builder = BatchBuilder::new(0);
    let progress = source.read_records(&mut builder, 1).unwrap();
    source.check_batch(&mut builder);
    let mut changes = [0; 3];
    for (slice_ms, quality) in builder
        .finish(&progress)
        .header
        .quality
        .iter()
        .flat_map(|dated| dated.iter_slices())
    {
        changes[((slice_ms - START_MS) / INTERVAL_MS) as usize] += quality.loss_marks.cast_signed();
    }
    fixture.position = progress.position;
    changes
}

#[test]
fn a_live_tap_lifts_only_the_marks_that_were_not_withdrawn() {
    let mut fixture = LiveFixture::new();
    let mark = SourceQuality::new_mark();
    assert_eq!(save_marks(&mut fixture, MarkingSource(0..2, mark)), [1, 1, 0]);
    fixture
        .ledger
        .withdraw_records(START_MS + INTERVAL_MS..START_MS + 3 * INTERVAL_MS);
    assert_eq!(save_marks(&mut fixture, MarkingSource(2..3, mark)), [0, 0, 1]);
    assert_eq!(
        save_marks(&mut fixture, MarkingSource(0..3, mark.to_retraction())),
        [-1, 0, -1]
    );
}

/// One key has records of a constant rate, so many of them have equal pieces. Each seed delivers random parts by all routes.
#[test]
fn records_with_equal_pieces_count_once_by_any_route_and_across_withdrawals() {
    set_thread_limits(Limits::DEFAULT.scale_down(Limits::MAX_DIVISOR));
    const STEP_MS: u64 = INTERVAL_MS / 3;
    let records = Vec::from_iter((0..12_u64).flat_map(|start| (start + 1..=12).map(move |end| start..end)));
    for seed in 0..12 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut fixture = LiveFixture::new();
        let mut saved_steps = BTreeSet::new();
        for _ in 0..10 {
            let part = Vec::from_iter(records.iter().enumerate().filter(|_| random.u8(..4) == 0));
            let rows = String::from_iter(part.iter().map(|(_, steps)| {
                let [start_ms, end_ms] = [steps.start, steps.end].map(|step| START_MS + step * STEP_MS);
                format!(
                    "{start_ms},{end_ms},gre,192.0.2.1,192.0.2.2,0,0,{}\n",
                    end_ms - start_ms
                )
            }));
            if random.bool() {
                send_rows(&mut fixture, &rows).unwrap();
            } else {
                let source = open_live_source(&mut fixture, &rows, true);
                fixture.save_all(source);
            }
            let steps = part
                .iter()
                .flat_map(|&(index, steps)| steps.clone().map(move |step| (index, step)));
            let expected_bytes = steps.filter(|&step| saved_steps.insert(step)).count() as u64 * STEP_MS;
            assert_eq!(
                fixture.saved_byte_counts.drain(..).sum::<u64>(),
                expected_bytes,
                "seed {seed}"
            );
            let interval = random.u64(..8);
            fixture
                .ledger
                .withdraw_records(START_MS + interval * INTERVAL_MS..START_MS + (interval + 1) * INTERVAL_MS);
            saved_steps.retain(|(_, step)| step / 3 != interval);
        }
        assert_eq!(fixture.quality.loss_marks, 0, "seed {seed}");
    }
}

#[test]
fn a_live_record_whose_retained_piece_was_lost_is_refused_as_a_file() {
    let row = format!(
        "{},{},gre,192.0.2.1,192.0.2.2,0,0,200\n",
        START_MS - 1000,
        START_MS + 1000
    );
    let mut fixture = LiveFixture::new();
    let source = open_live_source(&mut fixture, &row, false);
    fixture.save_all(source);
    fixture.ledger.lose_records(START_MS);
    fixture.ledger.expire_records(START_MS);
    receive_rows(&mut fixture, 0..1, false);
    assert!(format!("{:#}", send_rows(&mut fixture, &row).unwrap_err()).contains("left retention"));
}

#[test]
fn live_records_that_the_cluster_finds_after_a_withdrawal_refuse_a_file_past_retention() {
    let mut fixture = LiveFixture::new();
    receive_rows(&mut fixture, 0..100, false);
    fixture.ledger.expire_records(START_MS + INTERVAL_MS);
    fixture.ledger.withdraw_records(START_MS..START_MS + INTERVAL_MS);
    // The next run reads the withdrawal before a plan has shown that the last batch had followed it.
    receive_rows(&mut fixture, 0..0, false);
    fixture
        .ledger
        .access_ledger(|ledger| ledger.add_late_live_records(&(START_MS..START_MS + 30_000).into()));
    assert!(format!("{:#}", send_file(&mut fixture, 0..100).unwrap_err()).contains("left retention"));
}

/// Returns an export with a record of domain 1 in each of 60 minutes, and of domain 2 in the first `second_count`.
fn encode_two_domains(first_minute: u32, second_count: u32) -> Vec<u8> {
    let messages = (first_minute..60).flat_map(|minute| [(1, minute), (2, minute)]);
    let encode_message = |(domain, minute): (u32, u32)| {
        let start_ms = START_MS + u64::from(minute) * 60_000;
        let mut router = TestExporter {
            domain,
            sequence: minute,
            ..TestExporter::new(10, start_ms + 1000)
        };
        let record = Record {
            start_ms,
            end_ms: start_ms,
            ..create_record((1000 + domain).into())
        };
        [router.encode_record_templates(), router.encode_records(&[record])].concat()
    };
    messages
        .filter(|&(domain, minute)| domain == 1 || minute < second_count)
        .flat_map(encode_message)
        .collect()
}

#[test]
fn a_file_that_replaces_live_input_is_marked_unless_it_has_the_silent_domain() {
    for (first_minute, second_count, is_marked) in [(40, 20, true), (15, 20, true), (5, 60, false)] {
        let mut fixture = LiveFixture::new();
        let stream = fixture.open_stream(encode_two_domains(0, 20));
        let source = fixture.resume_source(SharedPositionSource::new(SourceKind::Spool, stream));
        fixture.save_all(source);
        assert!(fixture.has_marks());
        fixture
            .ledger
            .withdraw_records(START_MS + u64::from(first_minute) * 60_000..START_MS + 12 * INTERVAL_MS);
        send_content(&mut fixture, &encode_two_domains(first_minute, second_count)).unwrap();
        assert_eq!(
            fixture.has_marks(),
            is_marked,
            "from minute {first_minute}: {:?}",
            fixture.quality
        );
    }
}

/// Returns one message per minute for three flows whose running totals grow by 60,000 bytes per minute.
fn encode_running_totals(minute_count: u64) -> Vec<Vec<u8>> {
    let mut exporter = TestExporter {
        has_totals: true,
        ..TestExporter::new(10, START_MS)
    };
    let encode_minute = |minute: u64| {
        exporter.export_seconds += 60;
        let create_total = |index| Record {
            start_ms: START_MS + index,
            end_ms: START_MS + index + minute * 60_000,
            byte_count: minute * 60_000,
            ..create_record(index)
        };
        let totals = [1, 2, 3].map(create_total);
        [exporter.encode_record_templates(), exporter.encode_records(&totals)].concat()
    };
    (1..=minute_count).map(encode_minute).collect()
}

#[test]
fn running_totals_count_once_wherever_files_end_and_live_input_begins() {
    for seed in 0..12 {
        let mut random = fastrand::Rng::with_seed(seed);
        let messages = encode_running_totals(20);
        let mut fixture = LiveFixture::new();
        let file_end_index = random.usize(1..20);
        for chunk in messages[..file_end_index].chunks(random.usize(1..10)) {
            send_content(&mut fixture, &chunk.concat()).unwrap();
        }
        let position = std::mem::take(&mut fixture.position);
        let stream = fixture.open_stream(messages[random.usize(..=file_end_index)..].concat());
        fixture.position = position;
        fixture.save_all(fixture.resume_source(SharedPositionSource::new(SourceKind::Spool, stream)));
        let byte_count: u64 = fixture.saved_byte_counts.iter().sum();
        assert_eq!((byte_count, fixture.quality.loss_marks), (3_600_000, 0), "seed {seed}");
    }
}

#[test]
fn a_live_total_that_spans_a_withdrawal_and_a_file_marks_both() {
    let messages = encode_running_totals(20);
    let mut fixture = LiveFixture::new();
    send_content(&mut fixture, &messages[..14].concat()).unwrap();
    fixture.ledger.withdraw_records(START_MS..START_MS + 2 * INTERVAL_MS);
    let position = std::mem::take(&mut fixture.position);
    let stream = fixture.open_stream(messages[14..].concat());
    fixture.position = position;
    let mut source = fixture.resume_source(SharedPositionSource::new(SourceKind::Spool, stream));
    let mut builder = BatchBuilder::new(fixture.watermark_ms);
    let mut progress = SourceProgress::default();
    while !progress.is_finished {
        progress = source.read_records(&mut builder, 1000).unwrap();
    }
    source.check_batch(&mut builder);
    let marks = builder.finish(&progress).header.quality;
    for time_ms in (0..3).map(|index| START_MS + index * INTERVAL_MS) {
        assert!(marks.iter().any(|mark| mark.time_ms.contains(&time_ms)), "{marks:?}");
    }
}
