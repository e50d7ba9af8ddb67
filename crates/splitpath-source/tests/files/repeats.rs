//! Large files, edited files, withdrawals, exporter state and outliers.

use crate::fixture::{FileFixture, HEADER, HOUR_START_MS, format_file, format_row};
use splitpath_netflow::testing::TestExporter;
use splitpath_record::Record;
use splitpath_record::time::{DAY_MS, HOUR_MS, INTERVAL_MS};
use splitpath_runtime::{Limits, set_thread_limits};
use splitpath_source::SubscriberPrefixes;
use std::ops::Range;

/// Formats a file with a record in every millisecond.
fn format_dense_file(ids: impl IntoIterator<Item = u64>) -> String {
    ids.into_iter()
        .fold(HEADER.to_owned(), |text, id| text + &format_row(HOUR_START_MS + id, id))
}

#[test]
fn parts_of_a_large_file_count_once_and_are_refused_past_retention() {
    const COUNT: u64 = 270_000;
    let mut fixture = FileFixture::new(65_536);
    fixture.send_file(format_dense_file(0..COUNT));
    fixture.send_file(format_dense_file((0..COUNT).rev().chain([COUNT])));
    for overlap in [0..1, COUNT..COUNT + 1, 1234..1235] {
        fixture.send_file(format_dense_file(overlap.chain([COUNT + 1])));
    }
    fixture.ledger.expire_records(HOUR_START_MS + HOUR_MS);
    fixture.send_file(format_dense_file(0..COUNT));
    let expected = "records withdraw --tap link --from 2027-01-08T10:00:00Z --to 2027-01-08T10:05:00Z";
    fixture.assert_file_refused(format_dense_file([4321]), expected);
    fixture.send_file(format_dense_file([COUNT + 2]));
    fixture.assert_saved_once_on_time(0..COUNT + 3);
    fixture.options.allows_duplicates = true;
    for _ in 0..2 {
        fixture.send_file(format_dense_file([4321]));
        assert_eq!(fixture.saved_ids.len() as u64, COUNT + 4);
    }
}

#[test]
fn large_rotated_files_that_overlap_count_once_past_retention() {
    set_thread_limits(Limits::DEFAULT.scale_down(Limits::MAX_DIVISOR));
    let mut fixture = FileFixture::new(200);
    fixture.ledger.expire_records(HOUR_START_MS + HOUR_MS);
    for index in 0..4 {
        // An exporter delays some records by its idle timeout, and repeats the one at the boundary.
        let is_in_file = |id: &u64| (id + id % 2 * 500) / 10_000 == index || *id == (index + 1) * 10_000;
        fixture.send_file(format_dense_file((0..35_000).filter(is_in_file)));
    }
    fixture.saved_ids.sort();
    assert!(fixture.saved_ids.iter().copied().eq(0..35_000));
}

#[test]
fn new_records_of_a_hot_key_are_accepted_although_saved_ones_have_their_times() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut fixture = FileFixture::new(1000);
    let files = [0..300, 300..700, 700..703].map(|ids| {
        let rows = ids.map(|id| format_row(HOUR_START_MS + INTERVAL_MS - 200 + random.u64(..400), id));
        HEADER.to_owned() + &String::from_iter(rows)
    });
    files.iter().for_each(|file| fixture.send_file(file));
    fixture.saved_ids.sort();
    assert!(fixture.saved_ids.iter().copied().eq(0..703));
    fixture.withdraw_records(HOUR_START_MS..HOUR_START_MS + INTERVAL_MS);
    files.iter().for_each(|file| fixture.send_file(file));
}

#[test]
fn another_start_refuses_a_file_only_if_it_concerns_many_of_its_records() {
    let format_rows = |ids: std::ops::Range<u64>, start_ms: u64| {
        let rows = ids.map(|id| {
            format!(
                "{start_ms},{},udp,192.0.2.1,192.0.2.2,1,2,{id}\n",
                HOUR_START_MS + 9 + id
            )
        });
        HEADER.to_owned() + &String::from_iter(rows)
    };
    let mut fixture = FileFixture::new(1000);
    fixture.send_file(format_rows(1..200, HOUR_START_MS));
    fixture.assert_file_refused(format_rows(100..400, HOUR_START_MS + 1), "only by their start");
    fixture.send_file(format_rows(197..400, HOUR_START_MS + 1));
    assert_eq!(fixture.saved_ids.len(), 402);
}

#[test]
fn lost_records_are_sent_again_or_refused_past_retention() {
    let mut fixture = FileFixture::new(100);
    [0..300, 300..600]
        .into_iter()
        .for_each(|ids| fixture.send_file(format_file(ids)));
    fixture.ledger.lose_records(0);
    fixture.ledger.expire_records(HOUR_START_MS + INTERVAL_MS);
    fixture.saved_ids.clear();
    fixture.assert_file_refused(format_file(0..300), "cannot identify");
    (0..2).for_each(|_| fixture.send_file(format_file(300..600)));
    fixture.withdraw_records(HOUR_START_MS..HOUR_START_MS + INTERVAL_MS);
    fixture.send_file(format_file(0..300));
    fixture.saved_ids.sort();
    assert!(fixture.saved_ids.iter().copied().eq(0..600));
}

#[test]
fn a_file_whose_options_now_give_directions_is_refused() {
    let mut fixture = FileFixture::new(100);
    fixture.send_file(format_file(0..3));
    fixture.options.decode.time_zone = Some(jiff::tz::TimeZone::UTC);
    fixture.send_file(format_file(0..3));
    fixture.options.decode.subscriber_prefixes = SubscriberPrefixes::new(&["192.0.2.0/24".parse().unwrap()]);
    fixture.assert_file_refused(format_file(0..3), "other options");
    fixture.assert_saved_once_on_time(0..3);
}

#[test]
fn the_ledger_and_the_position_stay_small_after_any_history() {
    let mut fixture = FileFixture::new(7);
    for index in 0..400 {
        let paths = [fixture.write_file("a.csv", format_file(index * 9000..index * 9000 + 30))];
        while !fixture.run_batches(&paths, 1).unwrap() {
            let ledger_bytes = fixture
                .ledger
                .access_ledger(|ledger| postcard::to_vec(ledger).unwrap().len());
            assert!(
                ledger_bytes < 2500 && fixture.position.len() < 200,
                "{ledger_bytes} bytes"
            );
        }
        let start_ms = HOUR_START_MS + index * 9_000_000;
        fixture.withdraw_records(start_ms..start_ms + INTERVAL_MS);
    }
    // The ledger has dropped the first withdrawals.
    fixture.send_file(format_file(0..30));
    assert_eq!(fixture.saved_ids.len(), 401 * 30);
    fixture.ledger.expire_records(HOUR_START_MS + DAY_MS);
    fixture.assert_file_refused(format_file(9000..9030), "cannot identify");
}

#[test]
fn an_edited_file_is_refused_until_the_wrong_interval_is_withdrawn() {
    let mut fixture = FileFixture::new(100);
    let correct = format_file(0..600);
    fixture.send_file(correct.replace(",400\n", ",4000\n"));
    fixture.assert_file_refused(&correct, "saved records of that file have changed");
    fixture.withdraw_records(HOUR_START_MS + INTERVAL_MS..HOUR_START_MS + HOUR_MS);
    fixture.saved_ids.retain(|&id| id < 300);
    (0..2).for_each(|_| fixture.send_file(&correct));
    fixture.saved_ids.sort();
    assert!(fixture.saved_ids.iter().copied().eq(0..600));
}

/// Like `format_file`, but the records of `changed_ids` have 10,000 more bytes.
fn format_changed_file(ids: impl IntoIterator<Item = u64>, changed_ids: Range<u64>) -> String {
    ids.into_iter().fold(HEADER.to_owned(), |text, id| {
        text + &format_row(
            HOUR_START_MS + id * 1000,
            id + 10_000 * u64::from(changed_ids.contains(&id)),
        )
    })
}

#[test]
fn a_partly_withdrawn_file_is_sent_again_although_an_unrelated_file_has_some_of_its_times() {
    let mut fixture = FileFixture::new(1000);
    fixture.send_file(format_file(0..3600));
    fixture.withdraw_records(HOUR_START_MS..HOUR_START_MS + INTERVAL_MS);
    fixture.saved_ids.retain(|&id| id >= 300);
    // Every tenth record has the key and time of a withdrawn one.
    let rows = (0..300).map(|index| format_row(HOUR_START_MS + index * 900, 3600 + index));
    fixture.send_file(HEADER.to_owned() + &String::from_iter(rows));
    (0..2).for_each(|_| fixture.send_file(format_file(0..3600)));
    fixture.saved_ids.sort();
    assert!(fixture.saved_ids.iter().copied().eq(0..3900));
}

#[test]
fn a_partly_withdrawn_file_is_refused_while_its_correction_counts() {
    for corrected in [
        format_changed_file(0..3600, 0..300),
        format_changed_file(0..3600, 0..20),
        format_changed_file(280..3600, 0..300),
        format_changed_file(0..300, 0..300),
        format_changed_file(0..300, 0..20),
        format_changed_file(0..3600, 7..8),
        format_changed_file(0..20, 0..20),
    ] {
        let mut fixture = FileFixture::new(1000);
        fixture.send_file(format_file(0..3600));
        fixture.withdraw_records(HOUR_START_MS..HOUR_START_MS + INTERVAL_MS);
        let unrelated_rows = (0..400).map(|index| format_row(HOUR_START_MS + index * 700 + 1, 3600 + index));
        fixture.send_file(HEADER.to_owned() + &String::from_iter(unrelated_rows));
        fixture.send_file(corrected);
        fixture.assert_file_refused(format_file(0..3600), "saved records of that file have changed");
        fixture.withdraw_records(HOUR_START_MS..HOUR_START_MS + INTERVAL_MS);
        fixture.saved_ids.retain(|id| (300..3600).contains(id));
        fixture.send_file(format_file(0..3600));
        fixture.saved_ids.sort();
        assert!(fixture.saved_ids.iter().copied().eq(0..3600));
    }
}

#[test]
fn a_withdrawn_file_is_refused_while_a_patch_of_one_record_counts() {
    let mut fixture = FileFixture::new(1000);
    fixture.send_file(format_file(0..600));
    fixture.withdraw_records(HOUR_START_MS..HOUR_START_MS + INTERVAL_MS);
    fixture.send_file(format_changed_file(7..8, 7..8));
    for original in [format_file(0..600), format_changed_file((0..600).rev(), 0..0)] {
        fixture.assert_file_refused(original, "saved records of that file have changed");
    }
}

#[test]
fn a_withdrawn_file_needs_allows_duplicates_if_a_late_record_of_a_larger_file_resembles_it() {
    let mut fixture = FileFixture::new(1000);
    fixture.send_file(format_file(4..8));
    fixture.withdraw_records(HOUR_START_MS..HOUR_START_MS + INTERVAL_MS);
    let later_rows = (1000..1050).map(|id| format_row(HOUR_START_MS + 6 * INTERVAL_MS, id));
    fixture.send_file(format_changed_file(7..8, 7..8) + &String::from_iter(later_rows));
    let saved_count = fixture.saved_ids.len();
    fixture.assert_file_refused(format_file(4..8), "--allow-duplicates");
    fixture.options.allows_duplicates = true;
    fixture.send_file(format_file(4..8));
    assert_eq!(fixture.saved_ids[saved_count..], [4, 5, 6, 7]);
}

#[test]
fn a_corrected_part_is_refused_among_any_number_of_new_records() {
    set_thread_limits(Limits::DEFAULT.scale_down(Limits::MAX_DIVISOR));
    let mut fixture = FileFixture::new(100);
    fixture.send_file(format_file(0..3000));
    for changed_ids in [2950..2951, 0..3000] {
        fixture.assert_file_refused(format_changed_file(2900..9000, changed_ids), "have changed");
    }
}

#[test]
fn a_file_with_rescaled_counters_or_further_copies_is_refused() {
    let mut fixture = FileFixture::new(100);
    let text = format_file(1..50);
    fixture.send_file(&text);
    for floor_ms in [0, HOUR_START_MS + HOUR_MS] {
        fixture.ledger.expire_records(floor_ms);
        fixture.assert_file_refused(
            HEADER.to_owned() + &text[HEADER.len()..].replace('\n', "000\n"),
            "have changed",
        );
        fixture.assert_file_refused(text.repeat(2), "further copies");
    }
}

#[test]
fn equal_rows_of_one_file_all_count_across_crashes() {
    let mut fixture = FileFixture::new(1500);
    let paths = [fixture.write_file("a.csv", format_dense_file([7; 5000]))];
    while !fixture.run_batches(&paths, 1).unwrap() {}
    fixture.run_command(&paths);
    assert_eq!(fixture.saved_ids.len(), 5000);
}

#[test]
fn a_command_with_overlapping_files_resumes_after_crashes() {
    let mut fixture = FileFixture::new(3000);
    let paths = [("a.csv", 0..7000), ("b.csv", 5000..15_000)]
        .map(|(name, ids)| fixture.write_file(name, format_dense_file(ids)));
    while !fixture.run_batches(&paths, 1).unwrap() {}
    fixture.assert_saved_once_on_time(0..15_000);
}

#[test]
fn the_ledger_stays_within_its_budget_and_still_identifies_every_file() {
    let mut fixture = FileFixture::new(5000);
    fixture.ledger.set_budget_bytes(40_000);
    fixture.ledger.expire_records(HOUR_START_MS + HOUR_MS);
    for index in (0..60).chain(0..60) {
        fixture.send_file(format_dense_file(index * 1000..(index + 1) * 1000));
        assert!(
            fixture
                .ledger
                .access_ledger(|ledger| ledger.content.list_blobs().map(|blob| blob.length).sum::<u64>())
                <= 40_000
        );
    }
    fixture.assert_saved_once_on_time(0..60_000);
}

#[test]
fn only_the_withdrawn_pieces_of_a_long_record_are_sent_again() {
    let mut fixture = FileFixture::new(100);
    let text = format!(
        "{HEADER}{HOUR_START_MS},{},udp,192.0.2.1,192.0.2.2,1,2,900\n",
        HOUR_START_MS + 3 * INTERVAL_MS
    );
    fixture.send_file(&text);
    fixture.withdraw_records(HOUR_START_MS + INTERVAL_MS..HOUR_START_MS + 2 * INTERVAL_MS);
    (0..2).for_each(|_| fixture.send_file(&text));
    assert_eq!(fixture.saved_ids, [300; 4]);
}

#[test]
fn a_watched_file_that_was_cut_inside_a_row_is_completed() {
    let mut fixture = FileFixture::new(100);
    let text = format_file(0..10);
    let error = fixture
        .watch_file(&text.as_bytes()[..text.len() - 20], usize::MAX)
        .unwrap_err();
    assert!(error.to_string().contains("the end of the file is refused"), "{error}");
    fixture.assert_saved_once_on_time(0..9);
    assert!(fixture.watch_file(text.as_bytes(), usize::MAX).unwrap());
    fixture.assert_saved_once_on_time(0..10);
}

#[test]
fn the_times_of_a_lost_page_are_refused_past_retention_until_they_are_withdrawn() {
    let mut fixture = FileFixture::new(100);
    fixture.send_file(format_file(0..10));
    fixture
        .ledger
        .access_ledger(|ledger| ledger.content.pages[0].entries = None);
    fixture.send_file(format_file(0..5));
    fixture.ledger.expire_records(HOUR_START_MS + HOUR_MS);
    fixture.assert_file_refused(format_file(0..10), "cannot identify");
    fixture.send_file(format_file(300..310));
    fixture.withdraw_records(HOUR_START_MS..HOUR_START_MS + INTERVAL_MS);
    fixture.send_file(format_file(0..10));
    assert_eq!(fixture.saved_ids.len(), 30);
}

#[test]
fn templates_outlast_their_file_and_a_run_resumes_inside_a_message() {
    let mut fixture = FileFixture::new(3);
    let mut exporter = TestExporter::new(10, HOUR_START_MS);
    let create_record = |byte_count| Record {
        start_ms: HOUR_START_MS,
        end_ms: HOUR_START_MS,
        protocol: 17,
        byte_count,
        ..<_>::default()
    };
    fixture.send_file(exporter.encode_record_templates());
    let paths = [fixture.write_file(
        "a.ipfix",
        exporter.encode_records(&Vec::from_iter((1..20).map(create_record))),
    )];
    assert!(!fixture.run_batches(&paths, 1).unwrap() && fixture.saved_ids.len() == 3);
    while !fixture.run_batches(&paths, 1).unwrap() {}
    fixture.run_command(&paths);
    fixture.assert_saved_once_on_time(1..20);

    fixture.withdraw_records(HOUR_START_MS..HOUR_START_MS + INTERVAL_MS);
    fixture.saved_ids.clear();
    fixture.run_command(&paths);
    fixture.assert_saved_once_on_time(1..20);
}

#[test]
fn records_over_an_hour_after_the_others_move_no_watermark_unless_they_exceed_a_fifth() {
    let latest_ms = HOUR_START_MS + 7000;
    for (delay_ms, count, is_outlier) in [
        (HOUR_MS + 1, 2, true),
        (20 * DAY_MS, 1, true),
        (HOUR_MS, 1, false),
        (DAY_MS, 3, false),
    ] {
        let rows: String = (0..count).map(|id| format_row(latest_ms + delay_ms, 8 + id)).collect();
        for text in [
            format_file(0..8) + &rows,
            format!("{HEADER}{rows}{}", format_file(0..8)),
        ] {
            let mut fixture = FileFixture::new(1);
            fixture.send_file(text);
            fixture.assert_saved_once_on_time(0..8 + count);
            assert_eq!(
                fixture.watermarks.last(),
                Some(&(latest_ms + if is_outlier { 0 } else { delay_ms }))
            );
        }
    }
}

#[test]
fn a_part_with_rounded_times_is_refused_in_either_order_and_other_times_are_new() {
    for (unit_ms, offset_ms) in [(1000, 0), (1000, 500), (60_000, 0), (60_000, 30_000)] {
        let format_part = |ids: std::ops::Range<u64>, unit_ms: u64, offset_ms: u64| {
            let get_start_ms = |id| (HOUR_START_MS + id * 777 + offset_ms) / unit_ms * unit_ms;
            ids.fold(HEADER.to_owned(), |text, id| text + &format_row(get_start_ms(id), id))
        };
        let exact = format_part(1..300, 1, 0);
        let rounded = format_part(200..400, unit_ms, offset_ms);
        for (first, second) in [(&exact, &rounded), (&rounded, &exact)] {
            let mut fixture = FileFixture::new(100);
            fixture.send_file(first);
            for floor_ms in [0, HOUR_START_MS + HOUR_MS] {
                fixture.ledger.expire_records(floor_ms);
                fixture.assert_file_refused(second, "rounding of their times");
            }
            fixture.send_file(format_part(200..400, unit_ms, 3 * unit_ms));
            fixture.withdraw_records(HOUR_START_MS..HOUR_START_MS + 2 * INTERVAL_MS);
            fixture.send_file(second);
        }
    }
}

#[test]
fn a_budget_too_small_for_all_summaries_holds_and_old_files_are_refused() {
    let mut fixture = FileFixture::new(100);
    fixture.ledger.set_budget_bytes(4000);
    fixture.ledger.expire_records(HOUR_START_MS + HOUR_MS);
    for index in 0..300 {
        fixture.send_file(format_file(index * 10..(index + 1) * 10));
        let content = fixture.ledger.access_ledger(|ledger| ledger.content.clone());
        assert!(content.list_blobs().map(|blob| blob.length).sum::<u64>() <= 4000);
    }
    fixture.send_file(format_file(2990..3000));
    fixture.assert_file_refused(format_file(100..110), "cannot identify");
    fixture.assert_saved_once_on_time(0..3000);
}

#[test]
fn records_that_share_only_their_first_piece_both_count_in_full() {
    let boundary_ms = HOUR_START_MS + INTERVAL_MS;
    let mut fixture = FileFixture::new(1000);
    let rows = [(1000, 200), (3000, 400)].map(|(later_ms, byte_count)| {
        format!(
            "{},{},gre,192.0.2.1,192.0.2.2,0,0,{byte_count}\n",
            boundary_ms - 1000,
            boundary_ms + later_ms
        )
    });
    for content in [&rows[0], &rows[1], &(rows[1].clone() + &rows[0])] {
        fixture.send_file(&(HEADER.to_owned() + content));
    }
    assert_eq!(fixture.saved_ids.iter().sum::<u64>(), 600);
}

#[test]
fn a_sorted_copy_of_a_lost_file_is_sent() {
    let mut fixture = FileFixture::new(100);
    fixture.send_file(format_dense_file(0..50));
    fixture.ledger.lose_records(0);
    fixture.send_file(format_dense_file((0..50).rev()));
    assert_eq!(fixture.saved_ids.len(), 100);
}
