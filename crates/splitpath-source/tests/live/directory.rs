//! The watched directory.

use crate::fixture::{CSV_HEADER, LiveFixture, START_MS, format_consecutive_rows, format_rows};
use splitpath_record::{Source, SourceQuality};
use splitpath_source::live::DirectorySource;
use std::fs::{self, File};
use std::io::Write;
use std::time::{Duration, SystemTime};

fn append_to_file(fixture: &LiveFixture, name: &str, content: impl AsRef<[u8]>) {
    let mut file = File::options()
        .create(true)
        .append(true)
        .open(fixture.directory.path().join(name))
        .unwrap();
    file.write_all(content.as_ref()).unwrap();
    file.set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
}

fn open_directory(fixture: &mut LiveFixture) -> DirectorySource {
    fixture.options.until_ms = Some(START_MS + 1);
    let options = splitpath_source::FileOptions {
        tap_name: fixture.options.tap_name.clone(),
        ..Default::default()
    };
    let sources = DirectorySource::open_links(fixture.directory.path(), vec![fixture.options.clone()], &options);
    fixture.resume_source(sources.unwrap().remove(0))
}

#[test]
fn files_are_sent_once_across_restarts_and_then_moved() {
    let mut fixture = LiveFixture::new();
    let mut random = fastrand::Rng::with_seed(1);
    for index in 0..70 {
        let invalid_row = format_rows([5]).replace("udp", "?");
        append_to_file(
            &fixture,
            &format!("{index}.csv"),
            format!(
                "{CSV_HEADER}{}{invalid_row}",
                format_consecutive_rows(index * 10..index * 10 + 10)
            ),
        );
    }
    let messages = [
        fixture.exporter.encode_record_templates(),
        fixture.encode_records(700..705),
        fixture.encode_records(705..710),
    ];
    append_to_file(&fixture, "a.ipfix", messages.concat());
    append_to_file(&fixture, "b.csv.tmp", format!("{CSV_HEADER}{}", format_rows([9999])));
    let mut source = open_directory(&mut fixture);
    while !fixture.save_batch(&mut source, 4) {
        assert!(
            fixture.watermark_ms <= START_MS || fixture.saved_byte_counts.len() == 710,
            "the watermark must wait for all files"
        );
        if random.u8(..10) > 0 {
            source.release_saved(&fixture.position).unwrap();
        } else {
            drop(source);
            source = open_directory(&mut fixture);
        }
    }
    source.release_saved(&fixture.position).unwrap();
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..710));
    assert_eq!(
        fixture.quality,
        SourceQuality {
            rejected_records: 70,
            rejected_bytes: 350,
            ..SourceQuality::default()
        }
    );
    assert_eq!(fixture.directory.path().join("sent").read_dir().unwrap().count(), 71);
}

#[test]
fn extended_copied_and_unreadable_files_repeat_nothing() {
    let mut fixture = LiveFixture::new();
    append_to_file(&fixture, "a.csv", format!("{CSV_HEADER}{}", format_rows(0..5)));
    let mut source = open_directory(&mut fixture);
    while fixture.saved_byte_counts.len() < 5 {
        fixture.save_batch(&mut source, 100);
    }
    append_to_file(
        &fixture,
        "copy.csv",
        fs::read(fixture.directory.path().join("a.csv")).unwrap(),
    );
    append_to_file(&fixture, "a.csv", format_rows(5..9));
    append_to_file(&fixture, "broken.csv.gz", b"\x1f\x8b broken");
    fixture.save_all(source);
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..9));
    assert!(fixture.quality.loss_marks > 0);
    assert_eq!(fixture.quality.undecodable_sets, 0);
    assert!(fixture.directory.path().join("refused/broken.csv.gz").exists());
    assert!(fixture.read_reject_file().contains("broken.csv.gz"));
}

#[test]
fn a_refused_file_marks_its_interval_across_restarts_until_it_is_deleted() {
    let mut fixture = LiveFixture::new();
    let content = format!("{CSV_HEADER}{}", format_rows(0..5));
    for (name, copy_count) in [("a.csv", 1), ("doubled.csv", 2), ("b.csv", 1)] {
        append_to_file(&fixture, name, content.repeat(copy_count));
        let source = open_directory(&mut fixture);
        fixture.save_all(source);
        assert_eq!(fixture.quality.loss_marks > 0, name != "a.csv");
    }
    fs::remove_file(fixture.directory.path().join("refused/doubled.csv")).unwrap();
    let source = open_directory(&mut fixture);
    fixture.save_all(source);
    assert_eq!(fixture.quality.loss_marks, 0);
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..5));
}

#[test]
fn a_file_that_grows_after_it_was_moved_is_completed() {
    let mut fixture = LiveFixture::new();
    append_to_file(&fixture, "a.csv", format!("{CSV_HEADER}{}", format_rows(0..5)));
    let path = fixture.directory.path().join("a.csv");
    let mut writer = File::options().append(true).open(&path).unwrap();
    let source = open_directory(&mut fixture);
    fixture.save_all(source);
    assert!(!path.exists());
    writer.write_all(format_rows(5..9).as_bytes()).unwrap();
    let source = open_directory(&mut fixture);
    fixture.save_all(source);
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..9));
}

#[test]
fn rows_appended_to_a_moved_file_are_sent_before_the_source_finishes() {
    let mut fixture = LiveFixture::new();
    append_to_file(&fixture, "a.csv", format!("{CSV_HEADER}{}", format_rows(0..5)));
    let mut source = open_directory(&mut fixture);
    while !fixture.directory.path().join("sent/a.csv").exists() {
        fixture.save_batch(&mut source, 100);
        source.release_saved(&fixture.position).unwrap();
    }
    append_to_file(&fixture, "sent/a.csv", format_rows(5..9));
    fixture.save_all(source);
    assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..9));
}

#[test]
fn a_file_is_marked_while_it_is_unfinished_and_exact_once_it_is_complete() {
    for seed in 0..6 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut fixture = LiveFixture::new();
        let mut content = format!("{CSV_HEADER}{}", format_rows(0..200)).into_bytes();
        let is_compressed = seed % 2 == 1;
        if is_compressed {
            content = zstd::encode_all(&content[..], 1).unwrap();
        }
        // A text row that is cut inside an address is invalid.
        let is_unfinished = |&length: &usize| is_compressed || content[length] == b'.';
        let mut lengths = random.choose_multiple((1..content.len()).filter(is_unfinished), 3);
        lengths.sort();
        let mut name = "a.csv";
        for length in lengths.into_iter().chain([content.len()]) {
            // Each version has a new inode, as in a copy of the directory.
            append_to_file(&fixture, ".copy", &content[..length]);
            let directory = fixture.directory.path();
            fs::rename(directory.join(".copy"), directory.join(name)).unwrap();
            let source = open_directory(&mut fixture);
            fixture.save_all(source);
            // One retraction can lift marks that were added for adjacent intervals, so only sums by interval cancel.
            let is_marked = fixture.intervals.values().any(|(_, quality)| quality.has_loss());
            fixture.quality.loss_marks = 0;
            assert_eq!(
                is_marked || fixture.quality.has_loss(),
                length < content.len(),
                "seed {seed}, length {length}"
            );
            name = "refused/a.csv";
        }
        assert_eq!(fixture.saved_byte_counts, Vec::from_iter(0..200), "seed {seed}");
        assert!(fixture.directory.path().join("sent/a.csv").exists());
    }
}
