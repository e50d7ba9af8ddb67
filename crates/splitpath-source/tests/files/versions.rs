//! Corrected and rounded copies are refused, and independent files are accepted, wherever interval boundaries and the
//! end of retention fall.

use crate::fixture::{FileFixture, HEADER, HOUR_START_MS};
use fastrand::Rng;
use splitpath_record::time::INTERVAL_MS;
use std::collections::BTreeSet;
use std::net::Ipv4Addr;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Row {
    key: u32,
    start_ms: u64,
    end_ms: u64,
    byte_count: u64,
}

impl Row {
    fn round_times(self, unit_ms: u64) -> Self {
        Self {
            start_ms: self.start_ms / unit_ms * unit_ms,
            end_ms: self.end_ms / unit_ms * unit_ms,
            ..self
        }
    }
}

fn format_rows(rows: &[Row]) -> String {
    let format_row = |row: &Row| {
        let address = Ipv4Addr::from(row.key);
        format!(
            "{},{},gre,{address},192.0.2.1,0,0,{}\n",
            row.start_ms, row.end_ms, row.byte_count
        )
    };
    HEADER.to_owned() + &String::from_iter(rows.iter().map(format_row))
}

fn assert_saved_bytes(fixture: &FileFixture, rows: &[Row], seed: u64) {
    let expected: u64 = rows.iter().map(|row| row.byte_count).sum();
    assert_eq!(fixture.saved_ids.iter().sum::<u64>(), expected, "seed {seed}");
}

/// Returns rows of distinct keys that end in the two intervals after `from_ms`, and never start at a whole second.
fn generate_rows(random: &mut Rng, row_count: usize, from_ms: u64) -> Vec<Row> {
    let max_duration_ms = random.choice([1, 5000, 3 * INTERVAL_MS]).unwrap();
    let generate_row = |_| {
        let end_ms = (from_ms + random.u64(..2 * INTERVAL_MS)) | 1;
        Row {
            key: random.u32(..),
            start_ms: (end_ms - random.u64(..max_duration_ms)) | 1,
            end_ms,
            byte_count: random.u64(1000..1_000_000),
        }
    };
    (0..row_count).map(generate_row).collect()
}

#[test]
fn copies_of_three_keys_are_refused_and_independent_files_are_accepted() {
    for seed in 0..300 {
        let mut random = Rng::with_seed(seed);
        let mut fixture = FileFixture::new(50);
        let row_count = random.usize(3..200);
        let mut rows = generate_rows(&mut random, row_count, HOUR_START_MS);
        fixture.send_file(format_rows(&rows));
        if seed % 2 == 1 {
            fixture
                .ledger
                .expire_records(HOUR_START_MS + random.u64(..4) * INTERVAL_MS);
        }
        let change_row = |&row: &Row| match seed % 3 {
            0 => Row {
                byte_count: 2 * row.byte_count,
                ..row
            },
            1 => row.round_times(1000),
            _ => Row {
                start_ms: row.start_ms - row.start_ms % 1000,
                end_ms: row.end_ms - row.start_ms % 1000,
                ..row
            },
        };
        let mut copy = Vec::from_iter(rows[..random.usize(3..=row_count)].iter().map(change_row));
        let new_count = random.usize(..2) * 200;
        copy.extend(generate_rows(&mut random, new_count, HOUR_START_MS + 6 * INTERVAL_MS));
        let result = fixture.run_batches(&[fixture.write_file("copy", format_rows(&copy))], usize::MAX);
        assert!(
            format!("{result:?}").contains("records withdraw"),
            "seed {seed}: {result:?}"
        );
        rows.extend(generate_rows(&mut random, row_count, HOUR_START_MS));
        fixture.send_file(format_rows(&rows[row_count..]));
        assert_saved_bytes(&fixture, &rows, seed);
    }
}

/// A distinct record with the key and the seconds of a saved one cannot be told from a correction.
#[test]
fn rotated_files_with_whole_seconds_are_exact_with_allows_duplicates_at_200000_records_per_second() {
    let mut random = Rng::with_seed(0);
    let mut fixture = FileFixture::new(20_000);
    let mut distinct_rows = BTreeSet::new();
    // Each file has 500 ms, and the third second begins an interval.
    for file_start_ms in (HOUR_START_MS - 2000..HOUR_START_MS + 1000).step_by(500) {
        let generate_row = |_| {
            let lateness_ms = u64::from(random.u8(..10) == 0) * random.u64(..10_000);
            let end_ms = file_start_ms + random.u64(..500) - lateness_ms;
            // The rates of the keys span all orders of magnitude.
            let row = Row {
                key: random.u32(..) >> random.u32(..32),
                start_ms: end_ms - random.u64(..2) * random.u64(..2000),
                end_ms,
                byte_count: random.u64(40..100_000),
            };
            row.round_times(1000)
        };
        let rows = (0..100_000).map(generate_row).filter(|&row| distinct_rows.insert(row));
        let paths = [fixture.write_file("flows", format_rows(&Vec::from_iter(rows)))];
        let saved_count = fixture.saved_ids.len();
        if let Err(error) = fixture.run_batches(&paths, usize::MAX) {
            assert!(format!("{error:#}").contains("--allow-duplicates"), "{error:#}");
            assert_eq!(fixture.saved_ids.len(), saved_count);
            fixture.options.allows_duplicates = true;
            fixture.run_command(&paths);
            fixture.options.allows_duplicates = false;
        }
    }
    assert_saved_bytes(&fixture, &Vec::from_iter(distinct_rows), 0);
}

#[test]
fn rotated_files_with_whole_seconds_and_periodic_flows_are_accepted() {
    let mut fixture = FileFixture::new(1000);
    let create_row = |index: u64| Row {
        // Four keys have an equal record every 30 s, and each other key has one record.
        key: if index % 120 < 4 { index % 120 } else { index } as u32,
        start_ms: HOUR_START_MS + index / 4 * 1000,
        end_ms: HOUR_START_MS + index / 4 * 1000,
        byte_count: 76,
    };
    let rows = Vec::from_iter((1..3601).map(create_row));
    rows.chunks(1200).for_each(|rows| fixture.send_file(format_rows(rows)));
    assert_saved_bytes(&fixture, &rows, 0);
}

#[test]
fn one_corrected_record_is_refused_among_new_records() {
    for seed in 0..300 {
        let mut random = Rng::with_seed(seed);
        let mut fixture = FileFixture::new(50);
        let mut rows = generate_rows(&mut random, 100, HOUR_START_MS);
        if seed % 5 == 0 {
            // Its last two pieces end less than a second apart.
            (rows[0].start_ms, rows[0].end_ms) = (HOUR_START_MS - 5001, HOUR_START_MS + 301);
        }
        fixture.send_file(format_rows(&rows));
        if seed % 2 == 1 {
            (fixture.ledger).expire_records(HOUR_START_MS + random.u64(..4) * INTERVAL_MS);
        }
        let corrected = match seed % 3 {
            0 => Row {
                byte_count: 2 * rows[0].byte_count,
                ..rows[0]
            },
            1 => Row {
                start_ms: rows[0].start_ms - 2,
                ..rows[0]
            },
            _ => rows[0].round_times(1000),
        };
        let mut copy = generate_rows(&mut random, 300, HOUR_START_MS);
        copy.insert(random.usize(..=300), corrected);
        let result = fixture.run_batches(&[fixture.write_file("copy", format_rows(&copy))], usize::MAX);
        assert!(
            format!("{result:?}").contains("records withdraw"),
            "seed {seed}: {result:?}"
        );
        assert_saved_bytes(&fixture, &rows, seed);
    }
}

#[test]
fn other_evidence_is_refused_and_a_copy_without_evidence_is_a_repeat() {
    let format_file = |columns: &str, values: &str| {
        let row = format!(
            "{HOUR_START_MS},{},tcp,192.0.2.1,192.0.2.2,1,2,600",
            HOUR_START_MS + 2 * INTERVAL_MS
        );
        format!("{},{columns}\n{row},{values}\n", HEADER.trim_end())
    };
    let mut fixture = FileFixture::new(50);
    fixture.send_file(format_file("server_name,app_protocol", "video.example,tls"));
    fixture.send_file(format_file("app_protocol,server_name", "TLS,video.example:443"));
    for expected in ["by their evidence", "cannot identify its records"] {
        fixture.send_file(format_file("comment", expected));
        for (columns, values) in [
            ("server_name,app_protocol", "other.example,tls"),
            ("server_name,app_protocol", "video.example,quic"),
            ("server_name,app_protocol,content_type", "video.example,tls,video/mp4"),
            ("server_name,app_protocol,inspected", "video.example,tls,false"),
        ] {
            fixture.assert_file_refused(format_file(columns, values), expected);
        }
        fixture.ledger.expire_records(HOUR_START_MS + 3 * INTERVAL_MS);
    }
    assert_eq!(fixture.saved_ids, [300, 300]);
}

#[test]
fn expired_records_are_refused_if_the_live_tap_does_not_acknowledge_the_reservation() {
    let mut random = Rng::with_seed(0);
    let mut fixture = FileFixture::new(50);
    fixture.ledger.add_unresponsive_live_tap();
    fixture.ledger.expire_records(HOUR_START_MS + 6 * INTERVAL_MS);
    let expired_rows = generate_rows(&mut random, 10, HOUR_START_MS);
    fixture.assert_file_refused(format_rows(&expired_rows), "cannot identify its records");
    let retained_rows = generate_rows(&mut random, 10, HOUR_START_MS + 12 * INTERVAL_MS);
    fixture.send_file(format_rows(&retained_rows));
    assert_saved_bytes(&fixture, &retained_rows, 0);
}

/// Returns distinct rows of two keys that end in the 20 s after `from_ms`, with times in multiples of `unit_ms`.
fn generate_hot_rows(random: &mut Rng, row_count: usize, from_ms: u64, unit_ms: u64) -> Vec<Row> {
    let generate_row = |index| {
        let end_ms = from_ms + 2000 + random.u64(..18_000);
        let row = Row {
            key: random.u32(..2),
            start_ms: end_ms - random.u64(..2) * random.u64(..2000),
            end_ms,
            byte_count: 1001 + 2 * index as u64,
        };
        row.round_times(unit_ms)
    };
    let mut rows = Vec::from_iter((0..row_count).map(generate_row));
    rows.sort_unstable_by_key(|row| row.end_ms);
    rows
}

#[test]
fn corrected_copies_with_only_hot_keys_are_refused() {
    for seed in 0..200 {
        let mut random = Rng::with_seed(seed);
        let mut fixture = FileFixture::new(random.choice([50, 1000, 20_000]).unwrap());
        let unit_ms = random.choice([1, 1000]).unwrap();
        let row_count = random.choice([300, 300, 10_000]).unwrap();
        let mut rows = generate_hot_rows(&mut random, row_count, HOUR_START_MS, unit_ms);
        fixture.send_file(format_rows(&rows));
        if random.bool() {
            fixture.ledger.expire_records(HOUR_START_MS + INTERVAL_MS);
        }
        // The part ends between two times, so it has all rows with the times of any of its rows.
        let part_count = rows.partition_point(|row| row.end_ms <= rows[row_count / 3].end_ms);
        let mut copy = rows[..if seed % 3 == 0 { part_count } else { row_count }].to_vec();
        random.shuffle(&mut copy);
        let corrected_count = random.choice([1, 5, copy.len() / 3 * 2, copy.len()]).unwrap();
        copy[..corrected_count].iter_mut().for_each(|row| row.byte_count *= 2);
        let later_rows = generate_hot_rows(&mut random, 2 * row_count, HOUR_START_MS + 20_000, unit_ms);
        copy.extend(later_rows.iter().filter(|_| seed % 3 == 1));
        let result = fixture.run_batches(&[fixture.write_file("copy", format_rows(&copy))], usize::MAX);
        assert!(
            format!("{result:?}").contains("records withdraw"),
            "seed {seed}: {result:?}"
        );
        fixture.send_file(format_rows(&later_rows));
        rows.extend(later_rows);
        assert_saved_bytes(&fixture, &rows, seed);
    }
}

#[test]
fn corrected_rows_of_a_hot_key_are_refused_without_the_rest_of_their_file() {
    for seed in 0..200 {
        let mut random = Rng::with_seed(seed);
        let mut fixture = FileFixture::new(random.choice([50, 1000, 20_000]).unwrap());
        let unit_ms = random.choice([1, 1000]).unwrap();
        let row_count = random.choice([100, 300, 10_000]).unwrap();
        let mut rows = generate_hot_rows(&mut random, row_count, HOUR_START_MS, unit_ms);
        fixture.send_file(format_rows(&rows));
        if random.bool() {
            fixture.ledger.expire_records(HOUR_START_MS + INTERVAL_MS);
        }
        random.shuffle(&mut rows);
        let corrected_count = random.choice([1, 2, 20]).unwrap();
        let mut patch = rows[..corrected_count + random.usize(..2) * 10].to_vec();
        patch[..corrected_count].iter_mut().for_each(|row| row.byte_count *= 2);
        let result = fixture.run_batches(&[fixture.write_file("patch", format_rows(&patch))], usize::MAX);
        assert!(
            format!("{result:?}").contains("records withdraw"),
            "seed {seed}: {result:?}"
        );
        assert_saved_bytes(&fixture, &rows, seed);
    }
}

#[test]
fn rotated_file_with_the_last_records_of_a_hot_key_is_accepted() {
    for seed in 0..40 {
        let mut random = Rng::with_seed(seed);
        let mut fixture = FileFixture::new(random.choice([1000, 20_000]).unwrap());
        let unit_ms = random.choice([1, 1000]).unwrap();
        let rows = generate_hot_rows(&mut random, 10_000, HOUR_START_MS, unit_ms);
        fixture.send_file(format_rows(&rows));
        let late_count = random.choice([1, 2, 7]).unwrap();
        let hot_rows = rows.iter().rev().filter(|row| row.key == 0);
        let late_rows = hot_rows.step_by(50).take(late_count).map(|row| Row {
            byte_count: row.byte_count * 2,
            ..*row
        });
        let mut next_rows = generate_rows(&mut random, 300, HOUR_START_MS + 6 * INTERVAL_MS);
        next_rows.extend(late_rows);
        fixture.send_file(format_rows(&next_rows));
        assert_saved_bytes(&fixture, &[rows, next_rows].concat(), seed);
    }
}

#[test]
fn rotated_files_with_late_records_of_hot_keys_are_accepted() {
    for seed in 0..40 {
        let mut random = Rng::with_seed(seed);
        let mut fixture = FileFixture::new(random.choice([1000, 20_000]).unwrap());
        let unit_ms = random.choice([1, 1000]).unwrap();
        let mut rows = generate_hot_rows(&mut random, 20_000, HOUR_START_MS, unit_ms);
        rows.sort_by_cached_key(|row| row.end_ms + u64::from(random.u8(..10) == 0) * random.u64(..5000));
        let file_rows = &rows[..16_000];
        (file_rows.chunks(4000)).for_each(|rows| fixture.send_file(format_rows(rows)));
        assert_saved_bytes(&fixture, file_rows, seed);
    }
}

#[test]
fn other_evidence_of_a_hot_key_is_refused() {
    let format_file = |server_name: &str| {
        let format_row = |end_ms| format!("{end_ms},{end_ms},udp,192.0.2.1,192.0.2.2,1,2,600,{server_name}\n");
        let rows = String::from_iter((HOUR_START_MS..HOUR_START_MS + 10).map(format_row));
        format!("{},server_name\n{rows}", HEADER.trim_end())
    };
    let mut fixture = FileFixture::new(50);
    fixture.send_file(format_file("video.example"));
    fixture.assert_file_refused(format_file("other.example"), "by their evidence");
}
