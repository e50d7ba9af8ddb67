//! However records are delivered, each counts once or its file is refused, and within retention new records are never
//! refused.

use crate::fixture::{FileFixture, HEADER, HOUR_START_MS, compress_gzip, convert_to_trace, format_row};
use fastrand::Rng;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, SLICE_MS};
use splitpath_runtime::{Limits, set_thread_limits};
use std::collections::BTreeSet;

/// Spreads consecutive ids over one hour, so that all files overlap in time and most new records are late.
fn get_start_ms(id: u64) -> u64 {
    HOUR_START_MS + id * 7919 * 101 % HOUR_MS
}

struct Deliveries {
    random: Rng,
    next_id: u64,
    files: Vec<Vec<u64>>,
}

impl Deliveries {
    fn create_new_ids(&mut self, max_count: u64) -> Vec<u64> {
        let first_id = self.next_id;
        self.next_id += self.random.u64(1..=max_count);
        (first_id..self.next_id).collect()
    }

    /// Returns new records, or an earlier file, or its beginning, its end, a subset or a single record.
    fn choose_part(&mut self, max_count: u64) -> Vec<u64> {
        let Some(file) = self.random.choice(&self.files).cloned() else {
            return self.create_new_ids(max_count);
        };
        let index = self.random.usize(..file.len());
        match self.random.u8(..8) {
            0 => file,
            1 => file[..=index].to_vec(),
            2 => file[index..].to_vec(),
            3 => file
                .iter()
                .copied()
                .filter(|&id| id == file[index] || self.random.bool())
                .collect(),
            4 => vec![file[index]],
            _ => self.create_new_ids(max_count),
        }
    }

    fn create_file(&mut self, max_count: u64) -> (Vec<u64>, Vec<u8>) {
        let mut distinct_ids = BTreeSet::new();
        let parts = (0..self.random.u8(1..4)).flat_map(|_| self.choose_part(max_count));
        let mut ids: Vec<u64> = parts
            .filter(|&id| distinct_ids.insert(id))
            .take(3 * max_count as usize)
            .collect();
        match self.random.u8(..5) {
            0 => ids.reverse(),
            1 => ids.sort_by_key(|&id| get_start_ms(id)),
            2 => self.random.shuffle(&mut ids),
            _ => {}
        }
        let text = ids
            .iter()
            .fold(HEADER.to_owned(), |text, &id| text + &format_row(get_start_ms(id), id));
        self.files.push(ids.clone());
        let content = match self.random.u8(..5) {
            0 => compress_gzip(text.as_bytes()),
            1 => convert_to_trace(text.as_bytes()),
            2 => text.replace(',', ";").replace('\n', "\r\n").into_bytes(),
            _ => text.into_bytes(),
        };
        (ids, content)
    }
}

/// Returns the numbers of overlapping files that were accepted and refused.
///
/// At these limits, files of 256 records have no digests, and 4,096 saved pieces need several passes.
fn check_deliveries(seed: u64, max_part_count: u64) -> [usize; 2] {
    set_thread_limits(Limits::DEFAULT.scale_down(Limits::MAX_DIVISOR));
    let mut floor_ms = HOUR_START_MS;
    let mut deliveries = Deliveries {
        random: Rng::with_seed(seed),
        next_id: 0,
        files: Vec::new(),
    };
    let mut fixture = FileFixture::new(max_part_count as usize / 4);
    let mut outcome_counts = [0; 2];
    for _ in 0..70 {
        let (ids, content) = deliveries.create_file(max_part_count);
        let random = &mut deliveries.random;
        let is_new = |id: &u64| fixture.saved_ids.binary_search(id).is_err();
        let new_count = ids.iter().filter(|id| is_new(id)).count();
        let previous_count = fixture.saved_ids.len();
        let result = loop {
            let max_batch_count = if random.u8(..3) == 0 {
                random.usize(1..8)
            } else {
                usize::MAX
            };
            let result = match random.u8(..12) {
                0 => fixture.watch_file(&content, max_batch_count),
                _ => fixture.run_batches(&[fixture.write_file("flows", &content)], max_batch_count),
            };
            if !matches!(result, Ok(false)) || random.bool() {
                break result;
            }
        };
        fixture.saved_ids.sort();
        assert!(
            fixture.saved_ids.is_sorted_by(u64::lt),
            "seed {seed}: a record counts twice"
        );
        let added_count = fixture.saved_ids.len() - previous_count;
        match &result {
            Ok(is_finished) => assert!(
                !is_finished || added_count == new_count,
                "seed {seed}: a record is missing"
            ),
            Err(error) => {
                assert!(
                    format!("{error:#}").contains("splitpath records withdraw"),
                    "seed {seed}: {error:#}"
                );
                let has_expired_record = ids.iter().any(|&id| get_start_ms(id) < floor_ms);
                assert!(
                    new_count < ids.len() || has_expired_record,
                    "seed {seed}: new records are refused: {error:#}"
                );
                assert_eq!(added_count, 0, "seed {seed}: a refused file is partly saved");
            }
        }
        outcome_counts[usize::from(result.is_err())] += usize::from(new_count < ids.len());
        if seed % 8 >= 4 && random.u8(..8) == 0 {
            floor_ms += random.u64(..20) * SLICE_MS;
            fixture.ledger.expire_records(floor_ms);
        }
        if random.u8(..30) == 0 {
            let start_ms = HOUR_START_MS + random.u64(..120) * SLICE_MS;
            fixture.saved_ids.retain(|&id| get_start_ms(id) < start_ms);
            fixture.ledger.lose_records(start_ms);
        }
        if random.u8(..10) == 0 {
            let start_ms = HOUR_START_MS + random.u64(..12) * INTERVAL_MS;
            let time_ms = start_ms..start_ms + random.u64(1..6) * INTERVAL_MS;
            fixture.saved_ids.retain(|&id| !time_ms.contains(&get_start_ms(id)));
            fixture.withdraw_records(time_ms);
        }
    }
    outcome_counts
}

#[test]
fn each_record_counts_once_or_its_file_is_refused() {
    let seed_count = std::env::var("SPLITPATH_SEED_COUNT").map_or(24, |count| count.parse().unwrap());
    let mut totals = [0; 2];
    // A watched directory mostly sleeps, so the seeds run side by side.
    for seeds in Vec::from_iter(0..seed_count).chunks(24) {
        let spawn_thread =
            |&seed: &u64| std::thread::spawn(move || check_deliveries(seed, [8, 60, 500, 2000][seed as usize % 4]));
        for thread in Vec::from_iter(seeds.iter().map(spawn_thread)) {
            totals
                .iter_mut()
                .zip(thread.join().unwrap())
                .for_each(|(total, count)| *total += count);
        }
    }
    let [accepted_count, refused_count] = totals;
    println!("overlapping files: {accepted_count} accepted, {refused_count} refused");
    assert!(refused_count > 0 && accepted_count > refused_count);
}
