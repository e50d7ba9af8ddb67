//! Restarts with a spool that is intact, old, empty or damaged.

use crate::fixture::{CSV_HEADER, LiveFixture, START_MS, format_rows};
use splitpath_record::{BatchBuilder, Source, SourceQuality};
use splitpath_source::{FileOptions, FileSource, SharedPositionSource, SourceKind};
use std::fs;
use std::path::PathBuf;

pub fn copy_spool(fixture: &LiveFixture) -> Vec<(PathBuf, Vec<u8>)> {
    fixture
        .list_spool_files("")
        .into_iter()
        .map(|path| (path.clone(), fs::read(path).unwrap()))
        .collect()
}

pub fn restore_spool(fixture: &LiveFixture, files: &[(PathBuf, Vec<u8>)]) {
    fixture
        .list_spool_files("")
        .iter()
        .for_each(|path| fs::remove_file(path).unwrap());
    files
        .iter()
        .for_each(|(path, content)| fs::write(path, content).unwrap());
}

#[test]
fn restarts_at_any_batch_repeat_nothing_and_lose_nothing_unless_the_disk_is_replaced() {
    for seed in 0..8 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut fixture = LiveFixture::new();
        let replaces_disk = seed % 2 == 1;
        let mut old_disks = vec![Vec::new()];
        let mut sent_count = 0;
        for run_index in 0..if replaces_disk { 7 } else { 14 } {
            let mut source = fixture.open_spool(fixture.bind_udp());
            for _ in 0..random.usize(1..6) {
                fixture.send_records(sent_count..sent_count + 10);
                sent_count += 10;
            }
            // An intact spool gets the templates once, after the first data and a restart.
            if run_index == 1 || replaces_disk && random.bool() {
                fixture.send_templates();
            }
            source.get_intake_handle().stop_intake().unwrap();
            for _ in 0..random.usize(..7) {
                fixture.save_batch(&mut source, 5);
                if random.bool() {
                    source.release_saved(&fixture.position).unwrap();
                }
            }
            source.read_records(&mut BatchBuilder::new(0), 25).unwrap();
            drop(source);
            old_disks.push(copy_spool(&fixture));
            if replaces_disk && random.bool() {
                restore_spool(&fixture, random.choice(&old_disks).unwrap());
            }
        }
        let source = fixture.open_spool(fixture.bind_udp());
        if replaces_disk {
            fixture.send_templates();
        }
        fixture.send_records([sent_count]);
        fixture.stop_and_save(source);
        assert!(
            fixture.saved_byte_counts.is_sorted_by(|left, right| left < right),
            "seed {seed}: a record is repeated"
        );
        assert_eq!(
            (
                fixture.saved_byte_counts.last(),
                fixture.list_spool_files(".spool").len()
            ),
            (Some(&sent_count), 1)
        );
        if !replaces_disk {
            assert_eq!(
                (fixture.saved_byte_counts.len() as u64, fixture.quality),
                (sent_count + 1, SourceQuality::default())
            );
        }
    }
}

#[test]
fn damaged_frame_and_torn_tail_are_counted_and_the_rest_is_read() {
    let mut fixture = LiveFixture::new();
    let source = fixture.open_spool(fixture.bind_udp());
    fixture.send_templates();
    (0..9).for_each(|index| fixture.send_records(index * 20..index * 20 + 20));
    drop(source);
    let path = &fixture.list_spool_files(".spool")[0];
    let mut content = fs::read(path).unwrap();
    let length = content.len();
    content[length / 2] ^= 1;
    fs::write(path, &content[..length - 500]).unwrap();
    fixture.stop_and_save(fixture.open_spool(fixture.bind_udp()));
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter((0..80).chain(100..160)));
    assert_eq!(
        fixture.quality,
        SourceQuality {
            undecodable_sets: 2,
            sequence_gaps: 1,
            lost_records: 20,
            listening_gaps: 1,
            ..SourceQuality::default()
        }
    );
}

#[test]
fn damaged_snapshot_costs_only_the_wait_for_templates() {
    let mut fixture = LiveFixture::new();
    for byte_count in 0..4 {
        let source = fixture.open_spool(fixture.bind_udp());
        fixture.send_records([byte_count]);
        fixture.send_templates();
        fixture.send_records([byte_count + 4]);
        fixture.stop_and_save(source);
        fs::write(&fixture.list_spool_files(".state")[0], "damaged").unwrap();
    }
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..8));
}

#[test]
fn spool_that_the_cluster_no_longer_lists_is_skipped_and_kept() {
    let mut fixture = LiveFixture::new();
    let save_run = |fixture: &mut LiveFixture, byte_count| {
        let source = fixture.open_spool(fixture.bind_udp());
        let observer = source.clone();
        fixture.send_templates();
        fixture.send_records([byte_count]);
        fixture.stop_and_save(source);
        observer.get_diagnostics().alarms
    };
    save_run(&mut fixture, 0);
    let old_disk = copy_spool(&fixture);
    (1..11).for_each(|byte_count| assert_eq!(save_run(&mut fixture, byte_count), []));
    restore_spool(&fixture, &old_disk);
    assert!(save_run(&mut fixture, 11)[0].1.contains("may already be saved"));
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..12));
    assert_eq!(fixture.list_spool_files(".old").len(), 1);
}

#[test]
fn stream_and_ipfix_file_alternate_under_one_name() {
    let mut fixture = LiveFixture::new();
    let path = fixture.directory.path().join("late.ipfix");
    let mut messages = [
        fixture.encode_records([2]),
        fixture.exporter.encode_record_templates(),
        fixture.encode_records([98, 99]),
        fixture.encode_records([3]),
    ];
    messages[2].clear();
    fs::write(&path, messages.concat()).unwrap();
    for byte_count in 0..2 {
        let position = std::mem::take(&mut fixture.position);
        let stream = fixture.open_stream(format!("{CSV_HEADER}{}", format_rows([byte_count])));
        fixture.position = position;
        fixture.save_all(fixture.resume_source(SharedPositionSource::new(SourceKind::Spool, stream)));
        let files = FileSource::open([&path], FileOptions::default()).unwrap();
        fixture.save_all(fixture.resume_source(SharedPositionSource::new(SourceKind::Files, files)));
    }
    assert_eq!(
        (fixture.saved_byte_counts, fixture.quality.sequence_gaps),
        (vec![0, 1, 2, 3], 1)
    );
}

#[test]
fn final_watermark_marks_the_intervals_of_data_that_waits_in_the_spool() {
    for has_template in [false, true] {
        let mut fixture = LiveFixture::new();
        let source = fixture.open_spool(fixture.bind_udp());
        fixture.send_records([1]);
        if has_template {
            fixture.send_templates();
        }
        source.get_intake_handle().stop_intake().unwrap();
        fixture.save_all(fixture.resume_source(SharedPositionSource::new(SourceKind::Spool, source)));
        assert_eq!(fixture.quality, SourceQuality::default());
        for (advance_ms, expects_loss) in [(0, false), (1000, !has_template), (1000, false)] {
            let options = FileOptions {
                until_ms: Some(fixture.watermark_ms + advance_ms),
                ..FileOptions::default()
            };
            let files = FileSource::open(Vec::<PathBuf>::new(), options).unwrap();
            let mut source = fixture.resume_source(SharedPositionSource::new(SourceKind::Files, files));
            let mut builder = BatchBuilder::new(fixture.watermark_ms);
            let progress = source.read_records(&mut builder, 1).unwrap();
            let header = builder.finish(&progress).header;
            let has_loss = header
                .quality
                .iter()
                .any(|dated| dated.quality.has_loss() && dated.time_ms.contains(&START_MS));
            assert_eq!(
                has_loss, expects_loss,
                "has_template {has_template}, advance_ms {advance_ms}"
            );
            (fixture.position, fixture.watermark_ms) = (header.source_position, header.watermark_ms);
        }
    }
}

#[test]
fn input_that_a_crash_leaves_unsynced_is_recovered_once() {
    for is_old_copy in [false, true] {
        let mut fixture = LiveFixture::new();
        let mut source = fixture.open_spool(fixture.bind_udp());
        fixture.send_templates();
        fixture.send_records(0..10);
        fixture.save_until(&mut source, |fixture| fixture.saved_byte_counts.len() == 10);
        let mut crashed_disk = copy_spool(&fixture);
        let staging_path = fixture.options.spool_directory.join("staging");
        let saved_state = (fixture.position.clone(), fixture.saved_byte_counts.clone());
        fixture.send_records(10..20);
        fixture.save_until(&mut source, |fixture| fixture.saved_byte_counts.len() == 20);
        crashed_disk.push((staging_path.clone(), fs::read(&staging_path).unwrap()));
        drop(source);
        assert!(!staging_path.exists());
        if !is_old_copy {
            (fixture.position, fixture.saved_byte_counts) = saved_state;
        }
        restore_spool(&fixture, &crashed_disk);
        fixture.stop_and_save(fixture.open_spool(fixture.bind_udp()));
        assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..20));
    }
}
