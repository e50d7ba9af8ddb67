//! Tests of the coverage function. Each router exports one record at the start of every minute, 30 s after it began.

use crate::{BatchContext, Cause, Conditions, Finding, LinkProof, RangeHistory, Rule, parse_profiles, unite_marks};
use splitpath_record::time::{DAY_MS, INTERVAL_MS, MIN_TIME_MS};
use splitpath_record::{
    ALL_TIME_MS, Assumption, Closure, CoverageEvidence, ExportStream, LinkExporters, MessageRange, StatedAssumption,
};
use std::ops::Range;

const MINUTE_MS: u64 = 60_000;
const START_MS: u64 = MIN_TIME_MS + 100 * DAY_MS;
const END_MINUTE: u64 = 120;

fn to_time_ms(minute: u64) -> u64 {
    START_MS + minute * MINUTE_MS
}

#[derive(Clone, Copy)]
struct Router {
    stream: ExportStream,
    /// The number of the message of minute 0.
    first_number: u32,
}

fn create_router(octet: u8, domain: u32, first_number: u32) -> Router {
    let exporter = (octet > 0).then(|| [192, 0, 2, octet].into());
    Router {
        stream: ExportStream {
            exporter,
            version: 10,
            domain,
        },
        first_number,
    }
}

impl Router {
    /// The message of a minute has the record that began in it.
    fn list_ranges(self, minutes: Range<u64>) -> Vec<MessageRange> {
        let ranges = minutes.map(|minute| {
            let number = self.first_number.wrapping_add(minute as u32 * 10);
            let [digest @ .., _, _] = (minute << 32 | u64::from(number) | 1 << 47).to_le_bytes();
            MessageRange {
                record_time_ms: Some(to_time_ms(minute) + 30_000..to_time_ms(minute) + 40_000),
                max_age_ms: 30_000,
                ..MessageRange::from_message(
                    self.stream,
                    number..number.wrapping_add(10),
                    to_time_ms(minute + 1),
                    digest,
                )
            }
        });
        ranges.collect()
    }
}

#[derive(Default)]
struct Link {
    proof: LinkProof,
    history: RangeHistory,
    exporters: LinkExporters,
    withdrawal_count: u64,
    ranges_from_ms: u64,
    disabled_rules: Vec<Rule>,
}

impl Link {
    fn add_evidence(&mut self, evidence: CoverageEvidence) {
        let context = BatchContext {
            withdrawal_count: self.withdrawal_count,
            watermark_ms: to_time_ms(END_MINUTE + 60),
        };
        self.proof.add_evidence(&evidence, context, &mut self.history);
    }

    fn send_ranges(&mut self, ranges: Vec<MessageRange>) {
        self.add_evidence(CoverageEvidence {
            ranges,
            ..<_>::default()
        });
    }

    fn send_minutes(&mut self, router: Router, minutes: Range<u64>) {
        self.send_ranges(router.list_ranges(minutes));
    }

    fn resend_minutes(&mut self, router: Router, minutes: Range<u64>) {
        let ranges = router.list_ranges(minutes).into_iter();
        self.send_ranges(
            ranges
                .map(|range| MessageRange {
                    is_resent: true,
                    has_saved_records: true,
                    ..range
                })
                .collect(),
        );
    }

    fn add_closure(&mut self, closure: Closure) {
        let closures = vec![closure];
        self.add_evidence(CoverageEvidence {
            closures,
            ..<_>::default()
        });
    }

    fn withdraw_minutes(&mut self, minutes: Range<u64>) {
        let time_ms = to_time_ms(minutes.start)..to_time_ms(minutes.end);
        self.proof
            .withdraw_records(self.withdrawal_count, time_ms, &self.history);
        self.withdrawal_count += 1;
    }

    fn declare_profiles(&mut self, text: &str) {
        self.exporters
            .profiles
            .set_value(ALL_TIME_MS, parse_profiles(text).unwrap());
    }

    fn retire_streams(&mut self, pattern: &str, minute: Option<u64>) {
        let retirements =
            self.proof
                .create_retirements(pattern.parse().unwrap(), minute.map(to_time_ms), &self.list_findings());
        self.exporters.retirements.extend(retirements.unwrap());
    }

    fn get_conditions(&self) -> Conditions<'_> {
        Conditions {
            exporters: &self.exporters,
            watermark_ms: to_time_ms(END_MINUTE + 60),
            ranges_from_ms: self.ranges_from_ms,
            disabled_rules: &self.disabled_rules,
        }
    }

    fn list_findings(&self) -> Vec<Finding> {
        self.proof.find_unproven(self.get_conditions())
    }

    fn compact_proof(&mut self, max_run_count: usize) {
        let mut proof = self.proof.clone();
        proof.compact_state(self.get_conditions(), max_run_count);
        self.proof = proof;
    }

    /// Returns the first and the last minute of each marked time before `END_MINUTE`.
    fn list_marks(&self) -> Vec<(u64, u64)> {
        let marks_ms = unite_marks(&self.list_findings()).intersection(&(START_MS..to_time_ms(END_MINUTE)).into());
        let to_minute = |time_ms| (time_ms - START_MS) / MINUTE_MS;
        Vec::from_iter(
            marks_ms
                .ranges()
                .iter()
                .map(|time_ms| (to_minute(time_ms.start), to_minute(time_ms.end))),
        )
    }

    fn close_input(&mut self) -> Vec<(u64, u64)> {
        self.add_closure(Closure::Until);
        self.list_marks()
    }

    /// Asserts `expected`, and that `rule` is the only reason for its first interval.
    #[track_caller]
    fn assert_marks(&mut self, rule: Rule, expected: &[(u64, u64)]) {
        assert_eq!(self.close_input(), expected);
        self.disabled_rules = vec![rule];
        assert!(
            self.list_marks().first().is_none_or(|marks| marks.0 > expected[0].0),
            "{rule:?} has no effect"
        );
        self.disabled_rules.clear();
    }
}

proptest::proptest! {
    #[test]
    fn healthy_files_in_any_order_leave_one_run_and_no_mark(
        indexes in proptest::strategy::Strategy::prop_shuffle(proptest::strategy::Just(Vec::from_iter(0..24u64))),
        first_number in u32::MAX - 2000..=u32::MAX,
    ) {
        let mut link = Link::default();
        for index in indexes {
            link.send_minutes(create_router(0, 1, first_number), index * 5..index * 5 + 5);
        }
        assert_eq!((link.close_input(), link.proof.count_runs()), (vec![], 1));
    }

    #[test]
    fn compaction_removes_no_mark(lost in proptest::collection::btree_set(1..END_MINUTE - 1, 0..30), max_run_count in 1..8usize) {
        let [mut exact, mut bounded] = <[Link; 2]>::default();
        for minute in (0..END_MINUTE).filter(|minute| !lost.contains(minute)) {
            for link in [&mut exact, &mut bounded] {
                link.send_minutes(create_router(1, 1, 500), minute..minute + 1);
            }
            bounded.compact_proof(max_run_count);
            assert!(bounded.proof.count_runs() <= max_run_count);
        }
        assert_eq!(bounded.close_input(), exact.close_input());
    }
}

#[test]
fn gap_marks_from_the_age_of_the_records_until_it_is_filled() {
    let (mut link, router) = (Link::default(), create_router(1, 1, 500));
    link.send_minutes(router, 0..30);
    link.send_minutes(router, 41..END_MINUTE);
    link.assert_marks(Rule::Gap, &[(25, 45)]);
    link.assert_marks(Rule::MaxAge, &[(25, 45)]);
    link.declare_profiles("[exporter.a]\nactive_timeout = '10m'");
    assert_eq!(link.list_marks(), [(15, 45)]);
    link.resend_minutes(create_router(0, 1, 500), 20..50);
    assert_eq!(link.list_marks(), []);
}

#[test]
fn silent_router_marks_until_it_is_retired_even_with_a_shared_domain() {
    for (octets, pattern) in [([1, 2], "192.0.2.2"), ([0, 0], "/1")] {
        let mut link = Link::default();
        link.send_minutes(create_router(octets[0], 1, 500), 0..END_MINUTE);
        link.send_minutes(create_router(octets[1], 1, 503), 0..62);
        link.assert_marks(Rule::OpenEnd, &[(60, END_MINUTE)]);
        link.retire_streams(pattern, Some(90));
        assert_eq!(link.list_marks(), [(60, 90)]);
        link.retire_streams(pattern, None);
        assert_eq!(link.list_marks(), []);
    }
}

#[test]
fn retirement_does_not_cover_the_silence_after_a_return() {
    let (mut link, router) = (Link::default(), create_router(2, 2, 0));
    link.send_minutes(create_router(1, 1, 500), 0..END_MINUTE);
    link.send_minutes(router, 0..12);
    link.retire_streams("192.0.2.2", None);
    link.send_minutes(router, 40..82);
    assert_eq!(link.close_input(), [(80, END_MINUTE)]);
}

#[test]
fn only_a_stream_behind_the_watermark_is_silent_and_until_needs_a_stopped_tap() {
    let mut link = Link::default();
    let ranges = create_router(1, 1, 0).list_ranges(0..62).into_iter();
    link.send_ranges(ranges.map(|range| MessageRange { is_live: true, ..range }).collect());
    let watermark_ms = to_time_ms(62);
    assert_eq!(
        link.proof.find_unproven(Conditions {
            watermark_ms,
            ..link.get_conditions()
        }),
        []
    );
    assert_eq!(link.proof.find_next_change_ms(watermark_ms), watermark_ms + 1);
    assert_eq!(link.close_input(), [(60, END_MINUTE)]);
    link.add_closure(Closure::Stop);
    assert_eq!(link.list_marks(), []);
}

#[test]
fn restart_is_a_gap_unless_each_file_is_numbered_from_zero() {
    let mut link = Link::default();
    link.send_minutes(create_router(0, 1, 0), 0..62);
    link.send_minutes(create_router(0, 1, 620u32.wrapping_neg()), 62..END_MINUTE);
    link.assert_marks(Rule::Gap, &[(60, 65)]);
    link.declare_profiles("[exporter.a]\nnumbering = 'per-file'");
    assert_eq!(link.list_marks(), []);
}

#[test]
fn declared_stream_must_start_with_the_link_and_have_one_numbering() {
    let profiles = "[exporter.a]\naddresses = ['192.0.2.1']\ndomains = [1]\n[exporter.b]\naddresses = ['192.0.2.2']\ndomains = [1]";
    let mut link = Link::default();
    link.send_minutes(create_router(1, 1, 0), 0..END_MINUTE);
    link.send_minutes(create_router(2, 1, 0), 22..END_MINUTE);
    assert_eq!(link.close_input(), []);
    link.declare_profiles(profiles);
    link.assert_marks(Rule::DeclaredStart, &[(0, 25)]);
    link.send_minutes(create_router(2, 1, 0), 0..22);
    link.send_minutes(create_router(2, 1, 70_000), 52..57);
    assert_eq!(link.list_marks(), [(50, 60)]);
    assert_eq!(link.list_findings()[0].cause, Cause::Overlap);
}

#[test]
fn printed_retirement_ends_the_entry_of_a_domain_that_never_sends() {
    let mut link = Link::default();
    link.send_minutes(create_router(1, 1, 0), 0..END_MINUTE);
    assert_eq!(link.close_input(), []);
    link.declare_profiles("[exporter.a]\naddresses = ['192.0.2.1']\ndomains = [1, 2]");
    let explanations = (link.proof).explain_findings("a", &link.exporters, &link.list_findings(), 10);
    assert!(
        explanations[0]
            .command
            .ends_with("192.0.2.1/2 --at 2000-01-01T00:00:00Z")
    );
    let retirements = (link.proof).create_retirements("192.0.2.1/2".parse().unwrap(), Some(MIN_TIME_MS), &[]);
    link.exporters.retirements.extend(retirements.unwrap());
    assert_eq!(link.list_findings(), []);
}

#[test]
fn messages_that_count_twice_are_marked_and_resent_ones_are_not() {
    let (mut link, router) = (Link::default(), create_router(0, 1, 0));
    link.send_minutes(router, 0..END_MINUTE);
    link.resend_minutes(router, 10..50);
    assert_eq!(link.close_input(), []);
    link.send_minutes(router, 30..40);
    link.assert_marks(Rule::Duplicate, &[(30, 40)]);
}

#[test]
fn copy_with_other_numbers_covers_a_gap_and_needs_no_end() {
    let (mut link, router) = (Link::default(), create_router(1, 1, 0));
    link.send_minutes(router, 0..30);
    link.send_minutes(router, 40..END_MINUTE);
    link.resend_minutes(create_router(0, 1, 90_000), 20..50);
    assert_eq!(link.close_input(), []);
}

#[test]
fn withdrawn_intervals_need_all_their_messages_again() {
    let routers = [create_router(0, 1, 0), create_router(0, 2, 0)];
    let mut link = Link::default();
    link.send_minutes(routers[0], 0..END_MINUTE);
    link.send_minutes(routers[1], 0..42);
    link.send_minutes(routers[1], 43..END_MINUTE);
    link.withdraw_minutes(30..60);
    assert_eq!(link.close_input(), [], "text replaces the records");
    link.resend_minutes(routers[0], 30..60);
    link.assert_marks(Rule::Withdrawal, &[(30, 60)]);
    link.resend_minutes(routers[1], 30..42);
    link.resend_minutes(routers[1], 43..60);
    assert_eq!(link.list_marks(), [(40, 45)]);
    link.send_minutes(routers[1], 42..43);
    link.proof.confirm_withdrawal(0);
    link.compact_proof(100);
    assert_eq!((link.list_marks(), link.proof.withdrawals.len()), (vec![], 0));
}

#[test]
fn wholly_withdrawn_router_leaves_no_mark_unless_the_withdrawal_is_cancelled() {
    let mut link = Link::default();
    link.send_minutes(create_router(0, 1, 0), 0..END_MINUTE);
    link.send_minutes(create_router(0, 2, 0), 30..57);
    link.withdraw_minutes(30..60);
    link.resend_minutes(create_router(0, 1, 0), 30..60);
    assert_eq!(link.close_input(), []);
    link.proof.cancel_withdrawal(0);
    assert_eq!(link.list_marks(), [(55, END_MINUTE)]);
}

#[test]
fn withdrawal_of_all_later_messages_keeps_the_marks_before_a_gap_or_restart() {
    for first_number in [0, 0u32.wrapping_sub(600)] {
        let mut link = Link::default();
        link.send_minutes(create_router(0, 1, 0), 0..33);
        link.send_minutes(create_router(0, 1, first_number), 60..END_MINUTE);
        assert_eq!(link.close_input(), [(30, 65)]);
        link.withdraw_minutes(60..END_MINUTE);
        assert_eq!(link.close_input(), [(30, END_MINUTE)], "{first_number}");
    }
}

#[test]
fn permanent_marks_are_lifted_only_by_a_withdrawal_and_a_resend_without_gaps() {
    let (mut link, router) = (Link::default(), create_router(1, 1, 0));
    link.send_minutes(router, 0..42);
    link.send_minutes(router, 43..END_MINUTE);
    link.compact_proof(1);
    link.withdraw_minutes(30..60);
    link.resend_minutes(router, 30..42);
    link.resend_minutes(router, 43..60);
    assert_eq!(link.close_input(), [(40, 45)]);
    link.send_minutes(router, 42..43);
    assert_eq!(link.list_marks(), []);
}

#[test]
fn clock_step_marks_only_the_time_that_has_passed() {
    let (mut link, router) = (Link::default(), create_router(1, 1, 0));
    link.send_minutes(router, 0..12);
    let mut ranges = router.list_ranges(102..END_MINUTE);
    ranges[0].clock_step_silence_ms = Some(MINUTE_MS);
    link.send_ranges(ranges);
    assert_eq!(link.close_input(), [(10, 15), (100, 105)]);
}

#[test]
fn several_clock_steps_without_a_gap_mark_nothing() {
    let (mut link, mut ranges) = (Link::default(), create_router(1, 1, 0).list_ranges(0..END_MINUTE));
    for minute in [40, 80] {
        ranges[minute].clock_step_silence_ms = Some(MINUTE_MS);
    }
    link.send_ranges(ranges);
    assert_eq!(link.close_input(), []);
}

#[test]
fn clock_step_in_a_reordered_message_is_no_reboot() {
    let (mut link, mut ranges) = (Link::default(), create_router(1, 1, 0).list_ranges(0..END_MINUTE));
    ranges[40].export_time_ms = ranges[39].export_time_ms.clone();
    ranges[40].clock_step_silence_ms = Some(MINUTE_MS);
    ranges.swap(39, 40);
    ranges.truncate(41);
    link.send_ranges(ranges);
    link.send_minutes(create_router(1, 1, 0u32.wrapping_sub(190)), 60..END_MINUTE);
    assert_eq!(link.close_input(), []);
}

#[test]
fn reboot_with_the_clock_behind_marks_the_stated_and_the_true_time() {
    // The first router exports until minute 60. The reboot takes 5 minutes, and its clock is 20 minutes behind for 5.
    for (profiles, last_minute, expected) in [
        ("[exporter.router]\ndomains = [1]", 30, (25, 75)),
        ("[exporter]", 30, (25, 75)),
        ("[exporter]", 60, (35, 50)),
    ] {
        let mut link = Link::default();
        link.declare_profiles(profiles);
        link.send_minutes(create_router(1, 1, 5000), 0..last_minute);
        link.send_minutes(create_router(1, 1, 0u32.wrapping_sub(450)), 45..50);
        link.send_minutes(create_router(1, 1, 0u32.wrapping_sub(650)), 70..END_MINUTE);
        let marks = link.close_input();
        assert!(
            marks[0].0 == expected.0 && marks[0].1 >= expected.1,
            "{profiles}: {marks:?}"
        );
    }
}

#[test]
fn new_records_under_resent_numbers_are_marked() {
    let (mut link, router) = (Link::default(), create_router(1, 1, 0));
    link.declare_profiles("[exporter.router]\ndomains = [1]");
    link.send_minutes(router, 0..END_MINUTE);
    link.withdraw_minutes(30..60);
    link.resend_minutes(router, 30..60);
    assert_eq!(link.close_input(), []);
    link.send_ranges(vec![MessageRange {
        digests: [[1; 6]; 2],
        is_resent: true,
        ..router.list_ranges(42..43).remove(0)
    }]);
    assert_eq!(link.list_marks(), [(40, 45)]);
}

#[test]
fn until_closes_no_end_that_a_lost_batch_follows() {
    let mut link = Link::default();
    link.send_minutes(create_router(1, 1, 0), 0..60);
    link.add_closure(Closure::LostBatch);
    assert!(matches!(link.close_input()[..], [(55, END_MINUTE..)]));
}

#[test]
fn end_before_the_upgrade_is_no_gap() {
    let (mut link, router) = (Link::default(), create_router(0, 1, 0));
    link.ranges_from_ms = to_time_ms(60);
    link.send_minutes(router, 10..20);
    link.send_minutes(router, 60..END_MINUTE);
    assert_eq!(link.close_input(), []);
}

#[test]
fn assumption_is_partial_until_the_printed_command_confirms_it() {
    let (mut link, router) = (Link::default(), create_router(1, 1, 0));
    link.send_minutes(router, 0..END_MINUTE);
    let state_assumption = |link: &mut Link, minutes: Range<u64>, value| {
        let assumptions = minutes.map(|minute| StatedAssumption {
            stream: router.stream,
            export_time_ms: to_time_ms(minute)..=to_time_ms(minute),
            record_time_ms: to_time_ms(minute)..to_time_ms(minute) + 1,
            value,
        });
        link.add_evidence(CoverageEvidence {
            assumptions: assumptions.collect(),
            ..<_>::default()
        });
    };
    state_assumption(&mut link, 30..60, Assumption::SamplingInterval(10));
    link.assert_marks(Rule::Assumption, &[(30, 60)]);
    let explanations = link
        .proof
        .explain_findings("a b", &link.exporters, &link.list_findings(), 10);
    assert_eq!(
        explanations[0].command,
        "splitpath exporters set --link 'a b' --exporter 192.0.2.1 --from 2000-04-10T00:30:00Z --to 2000-04-10T01:00:00Z --value sampling_interval=10"
    );
    link.declare_profiles("[exporter.a]\nsampling_interval = 100");
    assert_eq!(link.list_marks(), [(30, 60)]);
    let proposal = link
        .proof
        .propose_profiles(<_>::default(), &link.list_findings())
        .unwrap();
    // The rate has ended, so a file with it would misread later input.
    assert_eq!(proposal.profiles["192.0.2.1"].sampling_interval, None);
    assert!(proposal.comments["192.0.2.1"][0].ends_with("was read with sampling_interval=10."));
    let confirmed = parse_profiles("[exporter.a]\nsampling_interval = 10").unwrap();
    link.exporters.profiles.set_value(0..to_time_ms(50), confirmed);
    assert_eq!(link.list_marks(), [(50, 60)]);
    state_assumption(&mut link, 5..6, Assumption::Cold);
    link.assert_marks(Rule::Cold, &[(5, 10), (50, 60)]);
    link.withdraw_minutes(5..10);
    assert_eq!(link.list_marks(), [(50, 60)]);
}

#[test]
fn size_does_not_grow_with_the_history_of_a_healthy_stream() {
    let (mut link, router) = (Link::default(), create_router(1, 1, 0));
    let day_minutes = DAY_MS / MINUTE_MS;
    for day in 0..30 {
        link.send_minutes(router, day * day_minutes..(day + 1) * day_minutes);
        link.history = RangeHistory::default();
    }
    assert_eq!(link.proof.count_runs(), 1);
    assert!(link.proof.runs[0].max_silence_ms < INTERVAL_MS);
}

#[test]
fn assumptions_with_ever_new_values_keep_their_marks_in_a_bounded_size() {
    let mut link = Link::default();
    for seconds in 0..3000 {
        let time_ms = to_time_ms(u64::from(seconds) / 50);
        let values = [
            Assumption::MinExportDelay { seconds },
            Assumption::SamplingInterval(seconds),
        ];
        let assumptions = values
            .into_iter()
            .zip([0, to_time_ms(60) - START_MS])
            .map(|(value, offset_ms)| StatedAssumption {
                stream: create_router(1, 1, 0).stream,
                export_time_ms: time_ms + offset_ms..=time_ms + offset_ms,
                record_time_ms: time_ms + offset_ms..time_ms + offset_ms + 1,
                value,
            });
        link.add_evidence(CoverageEvidence {
            assumptions: assumptions.collect(),
            ..<_>::default()
        });
    }
    link.compact_proof(100);
    assert!(link.proof.doubts.0.len() <= 1025);
    assert_eq!(link.list_marks(), [(0, END_MINUTE)]);
}

#[test]
fn one_explanation_covers_all_values_of_a_minimum() {
    let mut link = Link::default();
    let assumptions = (1..100).map(|minute| StatedAssumption {
        stream: create_router(1, 1, 0).stream,
        export_time_ms: to_time_ms(minute)..=to_time_ms(minute),
        record_time_ms: to_time_ms(minute)..to_time_ms(minute) + 1,
        value: Assumption::MinExportDelay { seconds: minute as u32 },
    });
    link.add_evidence(CoverageEvidence {
        assumptions: assumptions.collect(),
        ..<_>::default()
    });
    link.compact_proof(100);
    let explanations = link
        .proof
        .explain_findings("a", &link.exporters, &link.list_findings(), 32);
    let [explanation] = &explanations[..] else {
        panic!("expected one explanation, got {explanations:?}");
    };
    assert_eq!(explanation.from.as_deref(), Some("2000-04-10T00:00:00Z"));
    assert!(explanation.command.ends_with("--value export_delay=99s"));
}

#[test]
fn retired_exporter_option_closes_each_end_of_its_stream_and_no_gap() {
    let (mut link, closure) = (
        Link::default(),
        Closure::Retired {
            address: None,
            domain: Some(1),
        },
    );
    for (first_number, minutes) in [(1 << 30, 0..90), (500, 0..60), (500, 70..END_MINUTE)] {
        link.send_minutes(create_router(0, 1, first_number), minutes);
    }
    link.add_closure(closure);
    assert_eq!(link.close_input(), [(55, 75)]);
}

#[test]
fn unnamed_file_that_overlaps_both_sides_of_a_live_gap_fills_it() {
    let ([live, file], mut link) = ([1, 0].map(|octet| create_router(octet, 1, 500)), Link::default());
    link.send_minutes(live, 0..30);
    link.send_minutes(live, 40..END_MINUTE);
    link.resend_minutes(file, 25..30);
    link.send_minutes(file, 30..40);
    link.resend_minutes(file, 40..50);
    assert_eq!(link.close_input(), []);
}

#[test]
fn file_with_all_messages_fills_the_gaps_between_alternate_messages() {
    let (router, mut link) = (create_router(0, 1, 500), Link::default());
    link.send_ranges(router.list_ranges(0..END_MINUTE + 1).into_iter().step_by(2).collect());
    link.resend_minutes(router, 0..END_MINUTE + 1);
    assert_eq!(link.close_input(), []);
}

#[test]
fn record_of_an_unset_clock_does_not_extend_the_mark_of_a_gap() {
    let (router, mut link) = (create_router(1, 1, 500), Link::default());
    let mut ranges = router.list_ranges(0..60);
    ranges[0].max_age_ms = 90 * DAY_MS;
    link.send_ranges(ranges);
    link.send_minutes(router, 70..END_MINUTE);
    assert_eq!(link.close_input(), [(55, 75)]);
}

#[test]
fn numbers_from_another_address_without_records_of_the_link_close_no_end() {
    for profiles in ["[exporter]", "[exporter.router]\ndomains = [1]"] {
        let mut link = Link::default();
        link.declare_profiles(profiles);
        link.send_minutes(create_router(1, 1, 500), 0..60);
        let mut ranges = create_router(2, 1, 500).list_ranges(60..END_MINUTE);
        ranges.iter_mut().for_each(|range| range.record_time_ms = None);
        link.send_ranges(ranges);
        let marks = link.close_input();
        assert!(matches!(marks[..], [(55, END_MINUTE..)]), "{profiles}: {marks:?}");
    }
}

#[test]
fn numbering_that_is_declared_after_a_gap_began_does_not_explain_it() {
    let profiles = parse_profiles("[exporter.a]\nnumbering = 'none'").unwrap();
    for (minutes, expected) in [
        (60..999, &[(20, 45)][..]),
        (30..999, &[(20, 45)]),
        (0..30, &[(20, 45)]),
        (20..45, &[]),
    ] {
        let (mut link, router) = (Link::default(), create_router(1, 1, 0));
        link.send_minutes(router, 0..22);
        link.send_minutes(router, 42..END_MINUTE);
        (link.exporters.profiles).set_value(to_time_ms(minutes.start)..to_time_ms(minutes.end), profiles.clone());
        assert_eq!(link.close_input(), expected, "{minutes:?}");
    }
}

#[test]
fn retirement_explains_only_a_gap_that_has_its_time() {
    for (last_minute, expected) in [(22, &[][..]), (23, &[(20, 45)]), (31, &[(30, 45)])] {
        let (mut link, router) = (Link::default(), create_router(1, 1, 0));
        link.send_minutes(router, 0..22);
        link.retire_streams("192.0.2.1", None);
        link.send_minutes(router, 22..last_minute);
        link.send_minutes(router, 42..END_MINUTE);
        assert_eq!(link.close_input(), expected, "{last_minute}");
    }
}

#[test]
fn until_does_not_close_a_steady_stream_that_has_failed_before_the_others() {
    for (end_minute, expected) in [(59, &[][..]), (53, &[(50, END_MINUTE)])] {
        let mut link = Link::default();
        link.send_minutes(create_router(1, 1, 0), 0..60);
        link.send_minutes(create_router(1, 2, 0), 0..end_minute);
        assert_eq!(link.close_input(), expected, "{end_minute}");
    }
}

#[test]
fn withdrawal_of_the_run_before_a_gap_keeps_its_later_marks_until_it_is_filled() {
    let (mut link, router) = (Link::default(), create_router(0, 1, 5000));
    link.send_minutes(router, 0..26);
    link.send_minutes(router, 42..END_MINUTE);
    link.withdraw_minutes(0..30);
    assert_eq!(link.close_input(), [(30, 45)]);
    link.send_minutes(router, 37..42);
    assert_eq!(link.list_marks(), [(30, 40)]);
    link.send_minutes(router, 0..37);
    assert_eq!(link.list_marks(), []);
}
