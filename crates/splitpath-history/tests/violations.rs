//! Each test breaks one promise in a correct history.

use splitpath_history::{Event, Expectation, HourCounters, Promise, ResumePoint, SentBatch, TimedEvent, check_history};
use splitpath_record::time::{HOUR_MS, MIN_TIME_MS};
use splitpath_record::{StreamId, TapCounters};
use splitpath_report::testing::create_hour;
use splitpath_report::{BatchRange, HourReport, ReportVersion, SectionReader};

const STREAM: StreamId = StreamId { tap: 0, epoch: 0 };
const JOIN_WINDOW_MS: u64 = 30_000;
const BYTE_COUNT: u64 = 1500;

fn create_report(byte_count: u64) -> HourReport {
    let mut content = create_hour(MIN_TIME_MS, byte_count);
    content.batches = vec![BatchRange {
        stream: STREAM,
        sequences: 0..1,
    }];
    ReportVersion::new(&content, "hour closed", None)
        .unwrap()
        .read_report()
        .unwrap()
}

fn create_read(report: HourReport) -> Event {
    Event::ReportsRead {
        requested_at_ms: 0,
        reports: vec![report],
    }
}

fn create_opening(epoch: u32) -> Event {
    Event::StreamOpened {
        tap: "link0".into(),
        stream: StreamId { tap: 0, epoch },
        resume_point: ResumePoint::new(0, &[]),
    }
}

/// Returns the promises that are violated after `change_events` has changed a history of one batch and one read.
fn list_violated_promises(change_events: impl FnOnce(&mut Vec<Event>)) -> Vec<Promise> {
    let counters = HourCounters {
        total: TapCounters {
            bytes: BYTE_COUNT.into(),
            packets: 1,
            ..TapCounters::default()
        },
        late_bytes: 0,
    };
    let end = ResumePoint::new(MIN_TIME_MS + HOUR_MS + JOIN_WINDOW_MS, b"end");
    let mut events = vec![
        create_opening(0),
        Event::BatchSent {
            stream: STREAM,
            sequence: 0,
            batch: SentBatch {
                end,
                counters: [(MIN_TIME_MS, counters)].into(),
            },
        },
        Event::Acknowledged {
            stream: STREAM,
            node: 1,
            synced_until: 1,
        },
        Event::Acknowledged {
            stream: STREAM,
            node: 2,
            synced_until: 1,
        },
        Event::BatchSaved {
            stream: STREAM,
            sequence: 0,
        },
        create_read(create_report(BYTE_COUNT)),
    ];
    change_events(&mut events);
    let events: Vec<_> = events
        .into_iter()
        .zip(0..)
        .map(|(event, time_ms)| TimedEvent { time_ms, event })
        .collect();
    let expectation = Expectation {
        tap_names: vec!["link0".into()],
        join_window_ms: JOIN_WINDOW_MS,
        report_json: serde_json::to_string(&[create_report(BYTE_COUNT)]).unwrap(),
        allows_skipped_numbers: false,
        allows_corrections: false,
    };
    let mut promises: Vec<_> = check_history(&events, &expectation)
        .iter()
        .map(|violation| violation.promise)
        .collect();
    promises.sort();
    promises.dedup();
    promises
}

fn check_changed_report(change_report: impl FnOnce(&mut HourReport)) -> Vec<Promise> {
    let mut report = create_report(BYTE_COUNT);
    change_report(&mut report);
    list_violated_promises(|events| events[5] = create_read(report))
}

#[test]
fn correct_history_passes() {
    assert_eq!(list_violated_promises(|_| {}), []);
}

#[test]
fn two_acknowledgements_from_one_node_do_not_save() {
    assert_eq!(
        list_violated_promises(|events| events[3] = events[2].clone()),
        [Promise::Saving]
    );
}

#[test]
fn resuming_before_a_saved_batch_is_a_loss() {
    assert_eq!(
        list_violated_promises(|events| events.push(create_opening(1))),
        [Promise::Saving]
    );
}

#[test]
fn missing_bytes_are_found() {
    let expected = [Promise::Counting, Promise::Joining];
    assert_eq!(
        check_changed_report(|report| *report = create_report(BYTE_COUNT - 1)),
        expected
    );
    assert_eq!(check_changed_report(|report| report.rows[0].bytes -= 1), expected);
    assert_eq!(list_violated_promises(|events| events.truncate(5)), expected);
}

#[test]
fn added_bytes_need_an_earlier_move_to_their_tap() {
    let check_move = |index: usize, to_tap: &str| {
        let mut report = create_report(BYTE_COUNT);
        report.taps[0].added_bytes = 1;
        report.taps[0].withdrawn_bytes = 1;
        list_violated_promises(|events| {
            events[5] = create_read(report);
            let to_taps = vec![to_tap.into()];
            events.insert(index, Event::MoveRequested { to_taps });
        })
    };
    assert_eq!(check_move(5, "link0"), []);
    assert_eq!(check_move(5, "link1"), [Promise::Counting]);
    assert_eq!(check_move(6, "link0"), [Promise::Counting]);
}

/// Version 1 lacks one late byte, and version 2 has it.
fn check_late_byte(is_before_watermark: bool) -> Vec<Promise> {
    list_violated_promises(|events| {
        let Event::BatchSent { batch, .. } = events[1].clone() else {
            unreachable!()
        };
        let create_batch = |sequence: u64, bytes, late_bytes| {
            let counters = HourCounters {
                total: TapCounters {
                    bytes,
                    packets: sequence.into(),
                    ..TapCounters::default()
                },
                late_bytes,
            };
            let batch = SentBatch {
                counters: [(MIN_TIME_MS, counters)].into(),
                ..batch.clone()
            };
            Event::BatchSent {
                stream: STREAM,
                sequence,
                batch,
            }
        };
        let late_bytes = u128::from(is_before_watermark);
        events[1] = create_batch(0, u128::from(BYTE_COUNT) - 1 + late_bytes, late_bytes);
        let notes = vec!["Late records await a correction.".into()];
        let first = HourReport {
            notes,
            ..create_report(BYTE_COUNT - 1)
        };
        let mut second = HourReport {
            version: 2,
            previous_digest: Some(first.digest.clone()),
            ..create_report(BYTE_COUNT)
        };
        second.batches[0].end_sequence = 2;
        events[5] = create_read(first);
        events.push(create_batch(1, 1 - late_bytes, 1 - late_bytes));
        events.extend([1, 2].map(|node| Event::Acknowledged {
            stream: STREAM,
            node,
            synced_until: 2,
        }));
        events.extend([
            Event::BatchSaved {
                stream: STREAM,
                sequence: 1,
            },
            create_read(second),
        ]);
    })
}

#[test]
fn version_1_may_lack_only_late_bytes_that_follow_the_closing_watermark() {
    // The expectation allows no version 2.
    assert_eq!(check_late_byte(false), [Promise::Publication]);
    assert_eq!(check_late_byte(true), [Promise::Counting, Promise::Publication]);
}

#[test]
fn bytes_of_unnamed_batches_are_found() {
    assert_eq!(
        check_changed_report(|report| report.batches.clear()),
        [Promise::Counting]
    );
}

#[test]
fn wrong_label_or_flow_count_is_found() {
    assert_eq!(
        check_changed_report(|report| report.rows[0].label = "other".into()),
        [Promise::Joining]
    );
    assert_eq!(
        check_changed_report(|report| report.rows[0].flows = 2),
        [Promise::Joining]
    );
}

#[test]
fn early_changed_withdrawn_or_redundant_version_is_found() {
    let expected = [Promise::Publication];
    assert_eq!(list_violated_promises(|events| events.rotate_right(1)), expected);
    let changed = HourReport {
        reason: "edited".into(),
        ..create_report(BYTE_COUNT)
    };
    assert_eq!(
        list_violated_promises(|events| events.push(create_read(changed))),
        expected
    );
    let empty_read = Event::ReportsRead {
        requested_at_ms: 6,
        reports: Vec::new(),
    };
    assert_eq!(list_violated_promises(|events| events.push(empty_read)), expected);
    assert_eq!(check_changed_report(|report| report.version = 2), expected);
}

#[test]
fn shed_bytes_outside_the_overload_row_are_found() {
    assert_eq!(
        check_changed_report(|report| report.taps[0].outcomes.shed_bytes = 1),
        [Promise::Overload]
    );
}
