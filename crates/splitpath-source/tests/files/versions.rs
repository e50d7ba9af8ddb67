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

#[test]
fn rotated_files_with_whole_seconds_are_accepted_at_200000_records_per_second() {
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
        fixture.send_file(format_rows(&Vec::from_iter(rows)));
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
