//! The tap-counter check, stored versions and the hourly report.

use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{Direction, SourceQuality, StreamId, TapCounters};
use splitpath_report::output::{Format, render_report};
use splitpath_report::testing::{START_MS, add_flow, create_hour};
use splitpath_report::{BatchRange, CheckError, Counters, FlowOutcome, HourContent, ReportVersion, SectionReader};

fn render_hour(content: &HourContent, format: Format) -> String {
    let report = ReportVersion::new(content, "closed", None)
        .unwrap()
        .read_report()
        .unwrap();
    String::from_utf8(render_report(&[report][..], format).unwrap()).unwrap()
}

fn create_labelled_hour(rows: &[(&str, u64)]) -> HourContent {
    let mut content = HourContent::new(START_MS);
    for &(label, bytes) in rows {
        add_flow(&mut content, 0, (0, Direction::In), (label, label), bytes);
    }
    content
}

fn move_bytes(content: &mut HourContent, bytes: i128, offset_ms: u64, label: &str) {
    let delta = Counters {
        bytes,
        ..Counters::default()
    };
    for (time_ms, label, delta) in [(START_MS, "video", -delta), (START_MS + offset_ms, label, delta)] {
        let class = content.totals.intern_class(label, label);
        content.totals.add_traffic(time_ms, 0, Direction::In, class, delta);
    }
}

#[test]
fn check_refuses_each_inconsistency() {
    let check_after = |change: fn(&mut HourContent)| {
        let mut content = create_hour(START_MS, 100);
        change(&mut content);
        ReportVersion::new(&content, "closed", None).err()
    };
    assert_eq!(check_after(|content| move_bytes(content, 100, 0, "web")), None);
    let error = check_after(|content| move_bytes(content, 1, INTERVAL_MS, "video"));
    assert!(matches!(error, Some(CheckError::Mismatch { .. })), "{error:?}");
    let error = check_after(|content| move_bytes(content, 101, 0, "web"));
    assert!(matches!(error, Some(CheckError::NegativeCell { .. })), "{error:?}");
    let error = check_after(|content| add_flow(content, HOUR_MS, (0, Direction::In), ("web", "web"), 1));
    assert!(
        matches!(error, Some(CheckError::IntervalOutsideHour { .. })),
        "{error:?}"
    );
    assert_eq!(
        check_after(|content| content.tap_names.clear()),
        Some(CheckError::UnnamedTap(0))
    );
    let error = check_after(|content| {
        content.add_tap_counters(
            START_MS,
            0,
            TapCounters {
                packets: 1,
                ..TapCounters::default()
            },
        )
    });
    assert_eq!(
        error.unwrap().to_string(),
        "tap \"link0\" counted 100 bytes and 2 packets in the interval at 2027-01-01T00:00:00Z, \
         but the rows hold 100 bytes and 1 packets"
    );
}

#[test]
fn version_counts_gaps_only_in_an_interval_that_the_proof_marks() {
    for is_unproven in [true, false] {
        let mut content = create_hour(START_MS, 100);
        let key = (splitpath_report::Interval::from_time_ms(START_MS), 0);
        let gaps = SourceQuality {
            sequence_gaps: 3,
            lost_records: 60,
            ..SourceQuality::default()
        };
        content.source_quality.insert(key, gaps);
        content.derived_marks.extend(is_unproven.then_some(key));
        let version = ReportVersion::new(&content, "closed", None).unwrap();
        let stated = version.get_header().source_quality;
        assert_eq!(
            (stated.lost_records, stated.loss_marks),
            if is_unproven { (60, 1) } else { (0, 0) }
        );
    }
}

#[test]
fn version_preserves_its_content() {
    let mut content = create_hour(START_MS, 100);
    content.totals.add_outcome(
        START_MS,
        0,
        FlowOutcome::Shed,
        Counters {
            bytes: 100,
            packets: 0,
            flows: 1,
        },
    );
    content.source_quality.insert(
        (splitpath_report::Interval::from_time_ms(content.hour_start_ms), 0),
        SourceQuality {
            sequence_gaps: 3,
            ..SourceQuality::new_mark()
        },
    );
    content.tap_names.insert(1, "idle".to_owned());
    content.batches.push(BatchRange {
        stream: StreamId { tap: 1, epoch: 2 },
        sequences: 3..9,
    });
    content.notes.push("a note".to_owned());
    assert_eq!(
        ReportVersion::new(&content, "closed", Some(1))
            .unwrap()
            .read_content()
            .unwrap(),
        content
    );
}

#[test]
fn table_has_a_label_summary_and_the_source_quality() {
    let rows = [
        ("conferencing", 9),
        ("video-streaming", 85),
        ("unclassified-overload", 2),
        ("unclassified-one-sided", 4),
    ];
    let mut content = create_labelled_hour(&rows);
    content.source_quality.insert(
        (splitpath_report::Interval::from_time_ms(content.hour_start_ms), 0),
        SourceQuality {
            estimated_bytes: 50,
            socket_drops: 7,
            ..Default::default()
        },
    );
    let text = render_hour(&content, Format::Table);
    assert_eq!(
        text.lines().nth(1),
        Some("video-streaming 85%, conferencing 9%, unclassified 6%")
    );
    assert!(
        text.contains("link0: 50 bytes are an ESTIMATE, 7 socket drops."),
        "{text}"
    );
}

#[test]
fn sums_above_64_bits_are_exact_in_every_format() {
    let content = create_labelled_hour(&[("video", i64::MAX as u64); 3]);
    assert!(render_hour(&content, Format::Json).contains("\"total_bytes\": 27670116110564327421,"));
    assert!(render_hour(&content, Format::Csv).contains(",27670116110564327421,"));
    assert!(render_hour(&content, Format::Table).contains("27,670,116,110,564,327,421 bytes"));
}

#[test]
fn labels_stay_text() {
    let content = create_labelled_hour(&[("=SUM(A1,A2)", 1), ("\x1b[2J", 1)]);
    assert!(render_hour(&content, Format::Csv).contains(",\"'=SUM(A1,A2)\","));
    assert!(!render_hour(&content, Format::Table).contains('\x1b'));
}
