//! Rotated files of a busy link, with late records and a hot key.

use crate::fixture::{FileFixture, HEADER, HOUR_START_MS};
use fastrand::Rng;
use splitpath_record::time::INTERVAL_MS;
use std::collections::BTreeSet;

const FILE_MS: u64 = 500;
const FILE_RECORD_COUNT: usize = 2000;

/// Returns the distinct rows of each of `file_count` consecutive files. One in `late_divisor` is up to 10 s late, and
/// `hot_percent` have one key, with few different sizes.
fn generate_rows(seed: u64, file_count: u64, late_divisor: u32, hot_percent: u32) -> Vec<Vec<String>> {
    let mut random = Rng::with_seed(seed);
    let mut distinct_rows = BTreeSet::new();
    let mut generate_row = |file_index: u64| {
        let lateness_ms = if random.u32(..late_divisor) == 0 {
            random.u64(..10_000)
        } else {
            0
        };
        let end_ms = HOUR_START_MS + INTERVAL_MS - 2000 + file_index * FILE_MS + random.u64(..FILE_MS) - lateness_ms;
        let start_ms = end_ms - random.u64(..2) * random.u64(..2000);
        let address = std::net::Ipv4Addr::from(if random.u32(..100) < hot_percent {
            1
        } else {
            random.u32(..)
        });
        format!(
            "{start_ms},{end_ms},gre,{address},192.0.2.1,0,0,{}\n",
            100_000 * random.u64(1..200)
        )
    };
    Vec::from_iter((0..file_count).map(|file_index| {
        let rows = std::iter::repeat_with(|| generate_row(file_index));
        rows.filter(|row| distinct_rows.insert(row.clone()))
            .take(FILE_RECORD_COUNT)
            .collect()
    }))
}

fn sum_bytes(files: &[Vec<String>]) -> u64 {
    let parse_bytes = |row: &String| row.trim_end().rsplit(',').next().unwrap().parse::<u64>().unwrap();
    files.iter().flatten().map(parse_bytes).sum()
}

#[test]
fn overlapping_and_merged_files_with_a_hot_key_are_accepted_and_count_once() {
    for (seed, hot_percent) in (0..).zip([1, 10, 50, 100]) {
        let files = generate_rows(seed, 10, 10, hot_percent);
        let rows = files.concat();
        let mut fixture = FileFixture::new(700);
        for indexes in [
            0..3000,
            1500..5000,
            1700..5050,
            9000..12_000,
            4000..11_000,
            0..rows.len(),
        ] {
            fixture.send_file(HEADER.to_owned() + &rows[indexes].concat());
        }
        assert_eq!(fixture.saved_ids.iter().sum::<u64>(), sum_bytes(&files), "seed {seed}");
    }
}

#[test]
fn waiting_files_share_one_read_of_the_log_and_fetch_few_pieces() {
    let files = generate_rows(1, 40, 100, 10);
    let mut fixture = FileFixture::new(1000);
    let write_file = |(index, rows): (usize, &Vec<String>)| {
        fixture.write_file(&index.to_string(), HEADER.to_owned() + &rows.concat())
    };
    let mut paths = Vec::from_iter(files.iter().enumerate().map(write_file));
    let repeated_rows = String::from_iter(files.iter().map(|rows| rows[7].as_str()));
    paths.push(fixture.write_file("repeated", HEADER.to_owned() + &repeated_rows));
    fixture.run_command(&paths);
    assert_eq!(fixture.saved_ids.iter().sum::<u64>(), sum_bytes(&files));
    let [read_count, fetched_count] = fixture.ledger.take_query_counts();
    let saved_count = fixture.saved_ids.len() as u64;
    assert!(
        read_count <= saved_count,
        "{read_count} of {saved_count} pieces were read"
    );
    assert!(
        fetched_count <= saved_count / 20,
        "{fetched_count} of {saved_count} pieces were fetched"
    );
}
